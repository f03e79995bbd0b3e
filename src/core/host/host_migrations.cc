// How the Host starts and ends migrations. Everything in between is in core/migration.
#include "core/host/host.h"
#include "core/migration/destination.h"
#include "core/migration/orders.h"
#include "core/migration/source.h"

namespace ferry::host {
namespace {

std::string draw_secret(Machine& machine) {
  std::string secret;
  while (secret.size() < wire::kProofBytes) {
    const uint64_t bits = machine.random_name();
    for (int shift = 0; shift < 64; shift += 8) secret.push_back(static_cast<char>(bits >> shift));
  }
  return secret;
}

}  // namespace

void Host::migrate(const wire::Orders::Migrate& order, double leaders_date) {
  const wire::MigrationSpec& spec = order.spec();
  const bool is_source = spec.source() == state_.name();
  if (!is_source && spec.destination() != state_.name()) {
    return refuse_order("a migration between other hosts");
  }
  // An order without a ticket can only update a migration that has begun; it can't start one.
  const bool known = migrations_.contains(MigrationId(spec.id())) || outcomes_.knows(spec.id());
  if (!known && !order.ticket().empty()) {
    const Result<> valid = migration::check_order(order);
    if (!valid) return refuse_order(valid.error());
    is_source ? offer(order) : prepare(order);
  }

  const GuestPtr guest = is_source ? find_guest(spec.vm().vm(), spec.generation()) : nullptr;
  if (!guest || !guest->outbound() || guest->outbound()->spec().id() != spec.id()) return;
  HandoverWindow& window = guest->outbound()->handover_window();
  window.set(order.not_after(), leaders_date, machine_.now());
  const bool waits = order.wait() || window.has_closed(machine_.now());
  guest->outbound_record().handover_allowed = waits ? 0 : window.to_record();
  guest->outbound()->hand_over_by(window.end(), order.urgent());
  guest->outbound()->set_precedence(order.precedence());
  guest->outbound()->hold_handover(waits);
  if (!waits) guest->outbound()->allow_handover();
}

wire::Attempt<> Host::check_movable(const GuestPtr& guest, const wire::MigrationSpec& spec) {
  if (!guest) return fail(wire::GUEST_ABSENT);
  if (!guest->is_at_rest()) return fail(wire::GUEST_BUSY);
  const wire::GuestCondition condition = guest->condition();
  if (!condition.unmovable().empty()) return fail(wire::GUEST_UNMOVABLE, condition.unmovable());
  if (spec.mode() == wire::HYBRID && !condition.no_hybrid().empty()) {
    return fail(wire::WRITES_UNTRACKED, condition.no_hybrid());
  }
  // Never run a migration id twice. The destination may still hold provisional copies from the
  // first run, and a fresh record would not know to invalidate them.
  if (guest->outbound_record().spec().id() == spec.id())
    return fail(wire::ORDER_OUTDATED, "it has ended here before");
  wire::VmSpec ours = guest->spec();
  *ours.mutable_labels() = spec.vm().labels();  // the leader may have changed them
  if (ours.SerializeAsString() != spec.vm().SerializeAsString()) {
    return fail(wire::ORDER_OUTDATED, "the order describes another guest");
  }
  // A leader of an earlier release names none.
  if (!wire::are_same_files(condition.disks(), spec.disks())) {
    return fail(wire::ORDER_OUTDATED, "the order does not name the local disks that it has now");
  }
  return {};
}

void Host::offer(const wire::Orders::Migrate& order) {
  const wire::MigrationSpec& spec = order.spec();
  const GuestPtr guest = find_guest(spec.vm().vm(), spec.generation());
  // An adopted guest's control block may already hold this migration. Wait until the guest answers;
  // the leader repeats the order.
  if (guest && guest->stage() == Stage::kFound) return;

  if (const wire::Attempt<> movable = check_movable(guest, spec); !movable) {
    wire::Outcome outcome;
    outcome.set_id(spec.id());
    outcome.set_result(wire::Outcome::ABORTED);
    outcome.set_vm(spec.vm().vm());
    outcome.set_generation(spec.generation());
    *outcome.mutable_migration() = spec;
    wire::set_reason(outcome, movable.error());
    return add_outcome(outcome);
  }

  guest->clear_copied();
  migration::Source::offer(guest->outbound_record(), order, guest->inbound_record().proofs());
  begin_outbound(*guest);
  machine_.note(Level::kInfo, "offered", guest->outbound()->log_fields());
}

void Host::begin_outbound(Guest& guest) {
  const MigrationPtr& outbound = guest.begin_outbound();
  migrations_[MigrationId(outbound->spec().id())] = outbound;
  set_tombstone(guest, outbound);
  if (!guest.has_process()) outbound->on_process_ended();
  switchboard_.add(outbound);
  outbound->begin();
  // Promise 4: a move that an earlier agent began goes on under the last order that it had.
  const migration::SourceRecord& record = guest.outbound_record();
  if (record.phase == migration::SourcePhase::kOffered && record.data_pages > 0) {
    HandoverWindow& window = outbound->handover_window();
    window.from_record(record.handover_allowed);
    outbound->hand_over_by(window.end(), /*is_urgent=*/false);
    outbound->hold_handover(!record.handover_allowed || window.has_closed(machine_.now()));
    outbound->allow_handover();
  }
  report_soon();
}

void Host::apply_verdict(const wire::Orders::Verdict& verdict) {
  if (!verdict.proof().empty()) disk_copies_.note_proof(verdict.proof());
  for (const auto& [key, guest] : guests_) {
    if (guest->stage() == Stage::kKept &&
        wire::opens(verdict.proof(), guest->outbound_record().lock.view())) {
      reopen(*guest);
    }
  }
  const auto found = migrations_.find(MigrationId(verdict.migration()));
  if (found != migrations_.end()) found->second->on_verdict(verdict);
}

void Host::keep(const GuestPtr& guest) {
  guest->enter(Stage::kKept);
  switchboard_.keep_image_for(guest->outbound_record().receiver,
                              [this, weak = std::weak_ptr(guest)] {
                                machine_.after(0s, [this, weak] {
                                  if (const GuestPtr kept = weak.lock()) reopen(*kept);
                                });
                              });
}

// Resumes the migration of a kept image. The destination has connected, or its proof of completion
// has arrived, so the migration can now reach its real outcome.
void Host::reopen(Guest& guest) {
  if (guest.stage() != Stage::kKept || guest.state() != wire::GuestReport::KEPT) return;
  guest.enter(Stage::kAttached);
  migration::SourceRecord& record = guest.outbound_record();
  migration::Source::reopen(record);
  begin_outbound(guest);
  switchboard_.drop_image_for(record.receiver);
  machine_.note(Level::kInfo, "reopened", guest.outbound()->log_fields());
}

void Host::prepare(const wire::Orders::Migrate& order) {
  const wire::VmSpec& spec = order.spec().vm();
  const Generation generation(order.spec().generation() + 1);
  // This generation is already here: an earlier attempt is still ending, or this attempt's guest
  // was adopted and has not answered yet.
  if (find_guest(spec.vm(), generation.value)) return;

  wire::Attempt<GuestPtr> reserved = fail(wire::REFUSED, wire::kNeedsSmallerPages);
  if (order.spec().allows_smaller_pages() || !wire::asks_for_giant_pages(spec)) {
    reserved = reserve(spec, generation);
  }
  const Result<GuestPtr> made = reserved ? *reserved : machine_.make_stand_in(spec, generation);
  if (!made) return refuse_order(made.error());
  const GuestPtr& guest = *made;
  migration::Destination::prepare(guest->inbound_record(), order, machine_.random_name(),
                                  draw_secret(machine_));
  begin_inbound(*guest);
  if (!reserved) return guest->inbound()->refuse(reserved.error());
  if (spec.has_machine()) guest->set_workload(order.domain());
  add_guest(guest, Stage::kAdmitted);
  launch(guest);
}

void Host::begin_inbound(Guest& guest) {
  const MigrationPtr& inbound = guest.begin_inbound();
  migrations_[MigrationId(inbound->spec().id())] = inbound;
  report_soon();
}

// Each new agent gets this call again, in case the last one crashed before saving the outcome.
void Host::on_orphaned(const wire::Outcome& outcome) {
  if (!outcomes_.unacknowledged().contains(outcome.id())) add_outcome(outcome);
}

void Host::on_end(const wire::Outcome& outcome) {
  const MigrationPtr migration = migrations_.extract(MigrationId(outcome.id())).mapped();
  const bool is_source = outcome.role() == wire::SOURCE;
  const bool completed = outcome.result() == wire::Outcome::COMPLETED;
  add_outcome(outcome);

  const GuestPtr guest = find_guest(outcome.vm(), outcome.generation());
  if (guest && guest->end_migration(migration)) {
    const bool copy_is_obsolete = is_source == completed;
    if (copy_is_obsolete) {
      destroy(guest, outcome);
    } else if (outcome.result() == wire::Outcome::LOST) {
      keep(guest);
    } else {
      // The guest runs here. The outcome is saved, so clear the phase: a later agent need not
      // report it again.
      if (is_source) guest->outbound_record().phase = migration::SourcePhase::kNone;
      if (!is_source) guest->inbound_record().phase = migration::DestinationPhase::kNone;
      set_tombstone(*guest, guest->outbound());
      // A refusal has given back a guest whose process had ended.
      if (is_source && !guest->has_process()) on_exit(guest, guest->cause_of_exit());
    }
  }
  is_source ? switchboard_.remove(MigrationId(outcome.id())) : migration->retire();
}

}  // namespace ferry::host
