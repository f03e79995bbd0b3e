#include "core/fleet/dispatch/move_intents.h"

#include <fmt/format.h>

#include "core/fleet/jobs/approvals.h"
#include "core/fleet/jobs/guard.h"
#include "core/fleet/jobs/health.h"
#include "core/fleet/jobs/jobs.h"
#include "core/fleet/jobs/speed.h"
#include "core/fleet/jobs/symptoms.h"
#include "core/fleet/jobs/unmovable.h"
#include "core/fleet/model/grants.h"
#include "core/fleet/observe/observer.h"
#include "core/fleet/status/reconciler.h"
#include "core/fleet/status/routes.h"
#include "core/fleet/status/views.h"
#include "wire/disks.h"

namespace ferry::fleet {
namespace {

constexpr size_t kTicketWords = 4;

std::string id_of_move(Model& model, const Vm& vm, const Host& destination) {
  if (vm.intent->grant_key == 0) {
    // A guest that was deleted as lost may come back, and a store that goes back has its old key.
    const records::Deletion* deletion = find(*model.deletions, vm.spec->vm());
    const uint64_t old_key = deletion ? deletion->grant_key() : 0;
    model.edit(vm).grant_key = old_key != 0 ? old_key : model.leadership.random() | 1;
    model.save(vm);
  }
  const Grant grant{vm.intent->grant_key, vm.status->recorded.generation + 1, destination.id};
  std::string id;
  while (id.empty() || model.migrations().contains(id)) id = grant.seal(model.random_id("m"));
  return id;
}

// The rules hold until the handover, and may have changed since the move was planned. Returns why
// they now stop it; empty if they don't. One that has copied nothing is simply planned again.
std::string why_against_rules(const Model& model, const Migration& migration) {
  const Treatment& treatment = *(*migration.vm)->treatment;
  if (std::string why = treatment.why_forbidden(); !why.empty()) return why;
  if (treatment.has_limit() && (migration.spec.never_split() != treatment.policy.never_split() ||
                                migration.spec.max_lost_ms() != treatment.policy.max_lost_ms())) {
    return "the policy " + treatment.policy.name() + " has given it another limit";
  }
  const wire::Report& destination = *migration.destination->report;
  const MigrationIntent& intent = *migration.intent;
  const Job* job = model.job_of(migration);
  const bool is_unselected = !destination.host().empty() &&
                             !wire::selects(treatment.policy.hosts(), labelled(destination));
  const bool is_avoided = treatment.policy.never_canary() && !(job && job->request().urgent()) &&
                          has_untried_patch(*migration.destination);
  const std::string& rack = migration.destination->rack();
  const bool gathers = treatment.policy.keep_spread() && rack != migration.source->rack() &&
                       rack == (*migration.vm)->intent->gathered_in &&
                       intent.planned_under != treatment.digest();
  if (is_unselected || is_avoided || gathers) {
    return "the policy " + treatment.policy.name() + " does not let it go to that host";
  }
  const bool is_its_own = job && job->id == migration.spec.job();
  const std::string selector = treatment.host_selector(
      *(*migration.vm)->spec, is_its_own ? job->request().destination_selector() : "");
  if (!destination.host().empty() && !wire::selects(selector, labelled(destination))) {
    return "its destination no longer matches " + selector;
  }
  const bool is_outdated = (intent.ours() || intent.outlasts_leader) && is_parked(migration) &&
                           intent.planned_under != treatment.digest();
  return is_outdated ? "the rules for its guest changed while it waited" : "";
}

// A move of a job that is held waits for as long as the hold lasts. It holds a place under every
// ceiling and budget. A prepared one also holds room, and a pre-copy its guest.
bool blocks_a_rescue(const Model& model, const Migration& migration, bool any_rescue,
                     const std::set<std::string>& wanted_groups) {
  const Job* job = model.job_of(migration);
  const bool waits = !may_receive(model, *migration.destination, job) ||
                     (job && !job->may_start_moves() && is_parked(migration));
  const auto is_wanted = [&](const Treatment::Group& group) {
    return wanted_groups.contains(group.name);
  };
  const uint32_t ceiling = model.settings.max_in_flight;
  const bool fills_cell = any_rescue && ceiling > 0 && model.totals->in_flight.size() >= ceiling;
  if (waits && (fills_cell || std::ranges::any_of((*migration.vm)->treatment->groups, is_wanted))) {
    return true;
  }
  if (!any_rescue || (job && job->may_start_moves())) return false;
  if (job && is_parked(migration)) return true;
  const Job* rescue = migration.source->status->job;
  return rescue && rescue != job && rescue->request().urgent() && rescue->may_start_moves() &&
         is_suspect(model, *migration.destination);
}

}  // namespace

void start_move(Model& model, const Job& job, const Vm& vm, const Host& source,
                const Host& destination, bool parked, const ForwarderChooser& forwarders) {
  wire::MigrationSpec spec;
  spec.set_id(id_of_move(model, vm, destination));
  *spec.mutable_vm() = *vm.spec;
  spec.set_generation(vm.status->recorded.generation);
  spec.set_source(source.name());
  spec.set_source_incarnation(source.status->recorded.incarnation);
  set_addresses(spec, *source.report, *destination.report);
  spec.set_start_over_fallback(job.request().over_fallback());
  spec.set_destination(destination.name());
  spec.set_destination_incarnation(destination.status->recorded.incarnation);
  spec.set_mode(vm.treatment->mode(job.request()).value_or(model.settings.default_mode));
  // A guest whose job names hybrid is not planned on such a host, so this overrules only a default.
  if (spec.mode() == wire::HYBRID)
    spec.set_why_not_hybrid(why_not_hybrid(*source.report, *vm.spec));
  if (!spec.why_not_hybrid().empty()) spec.set_mode(wire::POSTCOPY);
  spec.set_bandwidth_mbit(vm.treatment->bandwidth_mbit(job.request()));
  spec.set_whole_handover_ms(
      vm.treatment->whole_handover_ms(job.request(), model.settings.whole_handover_ms));
  spec.set_never_split(vm.treatment->policy.never_split());
  spec.set_max_lost_ms(vm.treatment->policy.max_lost_ms());
  spec.set_allows_smaller_pages(vm.treatment->policy.allow_smaller_pages());
  if (const wire::LocalDisks& disks = local_disks_of(vm); wire::has_files(disks)) {
    *spec.mutable_disks() = disks;
    spec.set_may_slow_writes(vm.treatment->policy.slow_disk_writes());
  }
  spec.set_job(std::string(job.id));
  forwarders.name_in(spec);
  if (is_suspect(model, destination)) {
    model.edit(job).set_remark(fmt::format(
        "only hosts whose patch is in doubt had room for some guests, such as {} for {}",
        destination.name(), vm.name()));
  }

  const Migration& migration = Observer(model).expect_migration(spec);
  excuse_earlier_reboots(model, migration);
  MigrationIntent& intent = model.edit(migration);
  for (size_t i = 0; i < kTicketWords; ++i) {
    const uint64_t word = model.leadership.random();
    intent.ticket.append(reinterpret_cast<const char*>(&word), sizeof word);
  }
  intent.planned_under = vm.treatment->digest();
  intent.awaits_approval = model.settings.before_move_command;
  if (intent.awaits_approval && !spec.vm().has_machine()) {
    model.outbox.approvals.push_back({MigrationId(spec.id())});
  }
  seek_orchestrators_approval(model, migration);
  intent.released = !parked && !intent.awaits_approval;
  intent.outlasts_leader = parked && !intent.awaits_approval;  // no record has an approval
  if (intent.released) migration.released_at = model.now();
  intent.source_ordered_at = model.ask(source);
}

void release_move(Model& model, const Migration& migration) {
  const MigrationIntent& intent = *migration.intent;
  const Progress& sides = *migration.progress;
  if (intent.awaits_approval) return;
  // One adopted from another leader goes on only if both of its sides are there.
  if (intent.released || (!intent.ours() && !(sides.source && sides.destination))) return;
  if (!intent.abort_reason.empty() && !migration.status->committed) return;
  const bool was_held =
      intent.ours() || (!sides.source->released() && !migration.status->committed &&
                        sides.figures.bytes_done() == 0);
  // Any other may have been called aborted, in a write that the store has lost.
  const bool may_take_over = intent.outlasts_leader && !model.settings.before_move_command;
  if (was_held && !intent.ours() && !may_take_over) {
    return abort_migration(model, migration,
                           because(wire::WITHDRAWN, "its leader left before letting it go"));
  }
  model.edit(migration).released = true;
  if (was_held) migration.released_at = model.now();
}

void set_precedence(Model& model, const Migration& migration, Layout::Flow::Precedence precedence) {
  if (migration.intent->precedence == precedence) return;
  model.edit(migration).precedence = precedence;
  migration.was_held_back = true;
}

void withdraw_unwanted_moves(Model& model) {
  const bool any_rescue = std::ranges::any_of(model.jobs(), [](const auto& entry) {
    return entry.second.request().urgent() && entry.second.may_start_moves();
  });
  const std::set<std::string> wanted_groups = model.budget_claims.take_urgent_groups();
  for (const Migration* migration : model.totals->in_flight) {
    if (migration->status->committed || migration->status->one_sided) continue;
    if (const std::string why = why_against_rules(model, *migration); !why.empty()) {
      withdraw_migration(model, *migration, why);
    } else if (blocks_a_rescue(model, *migration, any_rescue, wanted_groups)) {
      withdraw_migration(model, *migration, "it waited in the way of an urgent job");
    } else if (keeps_guest_from_test(model, *migration)) {
      withdraw_migration(model, *migration, "its guest is to show whether its source is slow");
    }
  }
  reconcile(model);
}

// While the destination is only in doubt, the source waits with what it has copied (orders.cc).
void withdraw_if_destination_is_closed(Model& model, const Migration& migration) {
  const Host& destination = *migration.destination;
  const Job* roll = destination.status->job;
  if (!migration.status->committed && !may_receive(model, destination, model.job_of(migration)) &&
      (!destination.status->takes_guests || (roll && has_halted_for_harm(*roll)))) {
    withdraw_migration(model, migration, "its destination was taken out of service");
  }
}

}  // namespace ferry::fleet
