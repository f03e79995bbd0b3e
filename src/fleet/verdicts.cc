#include "fleet/verdicts.h"

#include <fmt/format.h>

#include "fleet/events.h"
#include "fleet/evidence.h"
#include "fleet/jobs.h"
#include "fleet/progress.h"
#include "fleet/proofs.h"

namespace ferry::fleet {
namespace {

using Guest = wire::GuestReport;
using Verdict = wire::Orders::Verdict;
using View = api::Migration;

void review(Inventory& inventory, Migration& migration, Vm& vm) {
  const uint64_t next = migration.spec().generation() + 1;
  const uint64_t latest = vm.record.generation();
  // An attempt and its retry may well be between the same two hosts.
  const bool by_another = vm.record.host() != migration.spec().destination() ||
                          (!vm.arrived_by.empty() && vm.arrived_by != migration.spec().id());

  if (latest == next && by_another) {
    end_migration(inventory, migration, View::aborted, "another migration moved the guest");
  } else if (latest == next && vm.whole_generation >= next) {
    if (vm.arrived_by.empty() && !migration.committed()) return inventory.erase(migration);
    end_migration(inventory, migration, View::completed, "");
  } else if (latest > next) {  // it has moved on, which it could do only with all of its pages
    const auto& word =
        migration.destination.listed ? migration.destination.listed : migration.source.listed;
    // An old store or disk tells of it, and nobody is left who knows how it ended.
    if (!word) return inventory.erase(migration);
    end_migration(inventory, migration, word->committed() ? View::completed : View::aborted,
                  "the guest has since moved on");
  } else if (latest < next && source_gave_up(migration, vm)) {
    const std::string& reason = migration.abort_reason;
    end_migration(inventory, migration, View::aborted,
                  reason.empty() ? "the source does not have it" : reason);
  } else {
    if (source_gone(migration, &vm)) migration.ticket.clear();
    if (destination_gone(migration, &vm) && !migration.committed()) {
      abort_migration(
          inventory, migration,
          migration.ours() || migration.destination.seen
              ? why_gone(*migration.destination.host, migration.spec().destination_incarnation())
              : "its leader left before the destination was prepared");
    }
    if (!migration.ended()) update_state(inventory, migration);
  }
}

void lose(Inventory& inventory, Vm& vm) {
  const Host& host = *vm.host;
  const std::string reason = vm.death.empty() ? why_gone(host, vm.record.incarnation()) : vm.death;
  // An old record may call a guest new that has long been running.
  if (vm.record.life() == Life::CREATING && vm.migrations.empty() && vm.copies.empty()) {
    return set_life(inventory, vm, Life::FAILED, reason);
  }

  if (vm.record.shut_down()) {
    // Its host ends it only at rest, so a move can have been no more than planned.
    for (const MigrationId& id : std::set(vm.migrations)) {
      end_migration(inventory, inventory.migrations.at(id), View::aborted, reason);
    }
  } else {
    count_loss(inventory, vm);
  }
  if (vm.is_alive()) vm.record.clear_lost_in();  // of a loss that was retracted
  for (const MigrationId& id : std::set(vm.migrations)) {
    vm.record.add_lost_in(id.value);
    inventory.save(vm);  // even if it was lost already
    end_migration(inventory, inventory.migrations.at(id), View::lost, reason);
  }
  if (vm.record.life() != Life::DELETING) set_life(inventory, vm, Life::LOST, reason);
}

std::vector<Migration*> lost_moves(Inventory& inventory, const Vm& vm) {
  std::vector<Migration*> moves;
  for (const std::string& id : vm.record.lost_in()) {
    Migration* migration = find(inventory.migrations, MigrationId(id));
    if (migration && migration->view().state() == View::lost) moves.push_back(migration);
  }
  return moves;
}

void reopen(Inventory& inventory, Migration& migration) {
  View& view = *migration.record.mutable_view();
  view.set_state(View::reconciling);
  view.clear_reason();
  view.clear_ended_at();
  migration.source.ended = migration.destination.ended = false;
  inventory.reopen(migration);
  uncount_move(inventory, migration);
  if (!migration.committed()) abort_migration(inventory, migration, "a host was called dead");
}

// A false declaration or probe is all that can undo a loss. Its move then finds its true end.
void reconsider_loss(Inventory& inventory, Vm& vm) {
  const bool recovers = vm.record.life() == Life::LOST && has_both_halves(vm);
  if (!recovers && vm.record.life() != Life::ALIVE) return;
  for (Migration* migration : lost_moves(inventory, vm)) reopen(inventory, *migration);
  if (recovers) note_alive(inventory, vm);
}

void review_verification(Inventory& inventory, Vm& vm) {
  if (vm.verification_id.empty()) return;
  const Copy* copy = vm.copy_on(*vm.host, vm.record.generation());
  if (copy == nullptr || copy->state != Guest::RUNNING) {
    end_verification(inventory, vm, api::Verification::unverified, "it is no longer running there");
  }
}

Verdict verdict(const Migration& migration, Verdict::Kind kind, std::string reason) {
  Verdict verdict;
  verdict.set_migration(migration.spec().id());
  verdict.set_kind(kind);
  verdict.set_reason(std::move(reason));
  return verdict;
}

}  // namespace

void note_started(Inventory& inventory, Vm& vm, Host& host, uint64_t incarnation,
                  uint64_t generation, const std::string& arrived_by) {
  if (generation > vm.record.generation()) {
    vm.death.clear();
    inventory.place(vm, host, incarnation, generation);
  }
  if (generation == vm.record.generation() && !arrived_by.empty()) vm.arrived_by = arrived_by;
}

void note_alive(Inventory& inventory, Vm& vm) {
  const bool was_lost = vm.record.life() == Life::LOST;
  if (was_lost) uncount_loss(inventory, vm);
  vm.death.clear();
  vm.record.clear_shut_down();
  set_life(inventory, vm, Life::ALIVE,
           was_lost ? "its loss is retracted: a host that was called dead is not" : "");
}

void note_whole(Vm& vm, uint64_t generation) {
  vm.whole_generation = std::max(vm.whole_generation, generation);
}

void review(Inventory& inventory, Vm& vm) {
  reconsider_loss(inventory, vm);
  for (const MigrationId& unfinished : std::set(vm.migrations)) {
    Migration& migration = inventory.migrations.at(unfinished);
    for (const Migration::Side* side : {&migration.source, &migration.destination}) {
      inventory.review_orders(*side->host);
    }
    review(inventory, migration, vm);
  }
  review_verification(inventory, vm);

  if (vm.record.life() == Life::DELETING) {
    // We may have heard of a migration only after the deletion was asked for.
    if (!vm.migrations.empty() && is_beyond_hope(inventory, vm)) lose(inventory, vm);
    if (vm.copies.empty() && vm.migrations.empty() && host_has_answered(vm)) {
      api::Event& event = inventory.announce("vm", "deleted", vm.label() + ": deleted");
      event.set_vm(vm.label());
      event.set_vm_uid(vm.id().value);
      return inventory.erase(vm);
    }
    // The record may be older than the guest of that name, so it is no licence to destroy.
    if (vm.asked_here || vm.copies.empty()) return;
    set_life(inventory, vm, lost_moves(inventory, vm).empty() ? Life::ALIVE : Life::LOST,
             "a change of leader interrupted its deletion");
  }
  if (!vm.is_settled() && is_beyond_hope(inventory, vm)) lose(inventory, vm);
}

std::optional<Verdict> verdict_for(const Inventory& inventory, const Migration& migration,
                                   wire::Role role) {
  const wire::MigrationSpec& spec = migration.spec();
  const Vm* vm = find(inventory.vms, migration.vm());
  const Migration::Side& side = role == wire::SOURCE ? migration.source : migration.destination;
  if (!side.listed) return std::nullopt;

  if (role == wire::DESTINATION && source_gone(migration, vm)) {
    return verdict(migration, Verdict::SOURCE_DEAD,
                   why_gone(*migration.source.host, spec.source_incarnation()));
  }
  if (!side.listed->committed()) {
    if (migration.ended()) return verdict(migration, Verdict::ABORT, migration.view().reason());
    if (migration.abort_reason.empty()) return std::nullopt;
    return verdict(migration, Verdict::ABORT, migration.abort_reason);
  }
  if (role == wire::DESTINATION || vm == nullptr) return std::nullopt;

  if (destination_gone(migration, vm) && is_accounted_for(inventory, *vm) &&
      !is_proven_complete(*vm, migration)) {
    return verdict(migration, Verdict::DESTINATION_DEAD,
                   why_gone(*migration.destination.host, spec.destination_incarnation()));
  }
  return std::nullopt;
}

void abort_migration(Inventory& inventory, Migration& migration, std::string reason) {
  if (migration.ended() || !migration.abort_reason.empty()) return;
  migration.abort_reason = std::move(reason);
  migration.ticket.clear();
  inventory.review_orders(*migration.source.host);
  inventory.review_orders(*migration.destination.host);
  // One that we never let go can't commit, so it needn't hold a slot until a silent source agrees.
  if (migration.ours() && !migration.released) {
    end_migration(inventory, migration, View::aborted, migration.abort_reason);
  }
}

void end_migration(Inventory& inventory, Migration& migration, View::State state,
                   const std::string& reason) {
  View& view = *migration.record.mutable_view();
  view.set_state(state);
  view.set_reason(reason);
  view.set_ended_at(inventory.unix_time());
  view.set_paused_for_s(0);
  view.set_blocked_vcpus(0);
  if (state != View::lost) {
    view.clear_page_map();
    view.set_pages_missing(0);
  } else if (view.missing_ranges().empty()) {
    view.clear_pages_missing();
  }
  if (state == View::completed) view.set_bytes_done(view.bytes_total());
  migration.ended_at = inventory.now;
  migration.ticket.clear();
  inventory.retire(migration);
  inventory.review_orders(*migration.source.host);
  inventory.review_orders(*migration.destination.host);
  count_move(inventory, migration);
  announce(inventory, migration);
}

void end_verification(Inventory& inventory, Vm& vm, api::Verification::Result result,
                      const std::string& reason) {
  vm.verification_id.clear();
  vm.verification->set_result(result);
  vm.verification->set_reason(reason);
  inventory.changed = true;
  announce(inventory, vm,
           fmt::format("{}{}{}", api::Verification::Result_Name(result), reason.empty() ? "" : ": ",
                       reason));
}

void set_life(Inventory& inventory, Vm& vm, Life::Life life, const std::string& reason) {
  if (vm.record.life() == life) return;
  if (vm.record.life() == Life::CREATING) vm.born_batch = inventory.batch;
  vm.record.set_life(life);
  vm.record.set_reason(life == Life::ALIVE ? "" : reason);
  vm.workload.clear();
  inventory.save(vm);
  announce(inventory, vm, reason);
}

}  // namespace ferry::fleet
