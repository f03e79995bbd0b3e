// What a host's report says of migrations, and whether that host is to be believed.
#include "core/fleet/observer.h"

namespace ferry::fleet {
namespace {

using wire::Outcome;

constexpr Duration kSampleTime = 200ms;

bool is_sound_side(const wire::MigrationSpec& spec, wire::Role role, const Host& host) {
  return is_valid_name(spec.id()) && is_sound(spec.vm()) && is_valid_name(spec.source()) &&
         is_valid_name(spec.destination()) && spec.source() != spec.destination() &&
         (role == wire::SOURCE ? spec.source() : spec.destination()) == host.id;
}

bool is_same_move(const wire::MigrationSpec& a, const wire::MigrationSpec& b) {
  return a.vm().vm() == b.vm().vm() && a.generation() == b.generation() &&
         a.source() == b.source() && a.source_incarnation() == b.source_incarnation() &&
         a.destination() == b.destination() &&
         a.destination_incarnation() == b.destination_incarnation();
}

// A move that this leader ordered has started the guest, so two hosts agree on where it was.
void corroborate(VmObserved& guest) {
  guest.is_corroborated = true;
  guest.contender = nullptr;
  guest.whereabouts = Tracked{};
}

Place arrival_by(const Migration& migration) {
  const wire::MigrationSpec& spec = migration.spec;
  return {migration.destination, spec.destination_incarnation(), spec.generation() + 1, 0,
          spec.id()};
}

}  // namespace

// A move that is not believed is not recorded at all, but its host still gets a verdict on it.
bool Observer::admit(const Host& host, const wire::MigrationSpec& spec, wire::Role role,
                     bool started) {
  if (!is_sound_side(spec, role, host)) return false;
  const Migration* known = find_migration(host, spec.id());
  if (known) {
    if (!is_same_move(known->spec, spec)) return refuse(host, spec.vm());
    if (known->status->ended() || known->intent->ours()) return true;
  }
  const Vm* vm = find(model_.vms(), spec.vm().vm());
  if (vm == nullptr) return admit_unknown(host, spec.vm());
  const VmObserved& seen = observed(*vm);
  // A contender ran the guest and listed no move of it away, so only we can have ordered one since.
  if (seen.contender == &host && !known) return false;
  const uint64_t latest = seen.place.generation;
  const bool is_past = spec.generation() < latest && (!started || spec.generation() + 1 < latest);
  // A destination that was merely prepared claims only that the source had every page.
  const bool is_prepared = role == wire::DESTINATION && !started && spec.generation() == latest &&
                           latest <= seen.whole_generation && spec.source() == seen.place.host->id;
  const bool brought_it = spec.id() == seen.place.arrived_by && spec.generation() + 1 == latest;
  if (!is_past && !is_prepared && !brought_it) return admit(host, *vm);
  // A move that we have never heard of is an earlier leader's, or an invention.
  return known || is_party(host, *vm) ||
         (!seen.is_seen_running() && observed(host).inherited.contains(spec.vm().vm()));
}

const Migration& Observer::adopt(const Host& host, const wire::MigrationSpec& spec) {
  const Migration* known = find_migration(host, spec.id());
  const Migration& migration = known ? *known : add_migration(spec, /*has_guest=*/true);
  if (!known) observed(migration).reported_late = host.status->as_of > 0;
  // It was lost with a guest that was then deleted, and a host that was called dead runs it still.
  if (!*migration.vm && migration.status->state == api::Migration::lost) {
    const Vm* vm = find(model_.vms(), spec.vm().vm());
    if (vm && is<Tracked>(observed(*vm).whereabouts)) model_.attach(migration, vm);
  }
  model_.touch(migration);
  if (const Vm* vm = *migration.vm) {
    // Only a guest with all of its pages is moved.
    note_started(*vm, {migration.source, spec.source_incarnation(), spec.generation()});
    observed(*vm).whole_generation = std::max(observed(*vm).whole_generation, spec.generation());
  }
  return migration;
}

void Observer::absorb(const Host& host, const wire::MigrationReport& report) {
  const bool at_source = report.role() == wire::SOURCE;
  const bool is_believed = admit(host, report.spec(), report.role(), report.committed());
  const bool may_be_old = observed(host).inherited.contains(report.spec().vm().vm()) &&
                          is_sound_side(report.spec(), report.role(), host);
  if (!is_believed && !may_be_old) return;
  // The verdict on this move may wait for the other host, even if we know nothing else of that one.
  const Host& other = host_named(at_source ? report.spec().destination() : report.spec().source());
  if (auto* dead = std::get_if<RememberedDead>(&observed(other).liveness)) {
    dead->is_named = true;
    model_.touch(other);
  }
  if (!is_believed) return;
  const Migration& migration = adopt(host, report.spec());
  MigrationObserved& seen = observed(migration);
  (at_source ? seen.source : seen.destination).seen = true;
  (at_source ? migration.progress.value_.source : migration.progress.value_.destination) = &report;
  if (report.committed() && seen.committed_at == 0) {
    seen.committed_at = model_.ask(*migration.destination);
  }
  if (*migration.vm == nullptr) return;

  VmObserved& guest = observed(**migration.vm);
  if (auto* unproven = std::get_if<Unproven>(&guest.whereabouts);
      unproven && at_source && contains(unproven->overruled, &host) &&
      !contains(unproven->overruled, &other)) {
    unproven->overruled.push_back(&other);
  }
  if (!at_source && report.committed()) {
    if (migration.intent->ours()) corroborate(guest);
    note_started(**migration.vm, arrival_by(migration));
    if (report.state() == wire::FINISHING) {
      guest.whole_generation = std::max(guest.whole_generation, migration.spec.generation() + 1);
    }
  }
  note_figures(migration, report);
}

void Observer::absorb_end(const Host& host, const Outcome& outcome) {
  const wire::MigrationSpec& spec = outcome.migration();
  // An old disk repeats outcomes from long ago, perhaps of a guest that has since been deleted.
  const Vm* vm = find(model_.vms(), spec.vm().vm());
  const bool outdated = vm ? is<Tracked>(observed(*vm).whereabouts) && !vm->status->moving &&
                                 spec.generation() < observed(*vm).place.generation
                           : observed(host).in_store;
  if (outdated && !model_.migrations().contains(spec.id())) return;
  if (!admit(host, spec, outcome.role(), outcome.result() != Outcome::ABORTED)) return;

  const Migration& migration = adopt(host, spec);
  const bool at_source = outcome.role() == wire::SOURCE;
  auto& side = at_source ? observed(migration).source : observed(migration).destination;
  if (std::exchange(side.result, outcome.result()) == outcome.result()) return;
  side.reason = outcome.reason();
  if (!at_source && outcome.result() == Outcome::ABORTED && migration.status->committed) {
    observed(migration).refused_at = model_.ask(*migration.source);
  }
  if (outcome.has_last_report()) note_figures(migration, outcome.last_report());
  if (outcome.result() == Outcome::LOST && !at_source) {
    api::Migration& figures = migration.progress.value_.figures;
    figures.set_pages_missing(outcome.pages_missing());
    figures.mutable_missing_ranges()->Assign(outcome.missing_ranges().begin(),
                                             outcome.missing_ranges().end());
  }
  vm = *migration.vm;
  if (vm == nullptr) return;

  VmObserved& guest = observed(*vm);
  const uint64_t next = spec.generation() + 1;
  const bool completed = outcome.result() == Outcome::COMPLETED;
  const bool stopped =
      !at_source && (outcome.result() == Outcome::LOST ||
                     (outcome.result() == Outcome::DIED && outcome.last_report().committed()));
  if (completed && migration.intent->ours()) corroborate(guest);
  if (completed || stopped) note_started(*vm, arrival_by(migration));
  // The orphan has reached its source after all, so its host's last report is out of date.
  const Copy* latest = guest.latest_copy();
  if (completed && latest && latest->state == wire::GuestReport::ORPHANED) {
    guest.place.learned_at = model_.ask(*guest.place.host);
  }
  if (completed) guest.whole_generation = std::max(guest.whole_generation, next);
  if (stopped && guest.place.generation == next) confirm(*vm);
  if (!completed && outcome.result() != Outcome::ABORTED) {
    guest.death = host.name() + " says: " + outcome.reason();
  }
}

void Observer::note_figures(const Migration& migration, const wire::MigrationReport& report) {
  Progress& progress = migration.progress.value_;
  api::Migration& figures = progress.figures;
  figures.set_epoch(std::max<uint32_t>(figures.epoch(), report.epoch()));
  figures.set_pauses(std::max(figures.pauses(), report.pauses()));
  figures.set_stale_frames(std::max<uint32_t>(figures.stale_frames(), report.stale_frames()));
  // Only the destination knows the stall, and may report it after the source has ended the move.
  figures.set_stall_s(std::max(figures.stall_s(), static_cast<double>(report.stall_us()) / 1e6));
  if (migration.status->ended()) return;

  const bool from_destination = report.role() == wire::DESTINATION;
  if (from_destination || !migration.destination->status->reachable) {
    figures.set_paused_for_s(static_cast<double>(report.paused_for_ms()) / 1e3);
  }
  if (report.data_pages() > 0) figures.set_bytes_total(to_bytes(report.data_pages()));
  if (!from_destination) return;

  const double bytes = to_bytes(report.data_pages_arrived());
  if (bytes != figures.bytes_done()) progress.advanced_at = model_.now();
  const Duration elapsed = model_.now() - progress.sampled_at;
  if (progress.sampled_bytes == 0 || elapsed >= kSampleTime) {
    if (progress.sampled_bytes > 0) {
      progress.bytes_per_s = std::max(0.0, bytes - progress.sampled_bytes) / to_seconds(elapsed);
    }
    progress.sampled_at = model_.now();
    progress.sampled_bytes = bytes;
  }
  figures.set_bytes_done(bytes);
  figures.set_pages_missing(report.pages_missing());
  figures.set_blocked_vcpus(report.blocked_vcpus());
  figures.clear_page_map();
  for (const char held : report.page_map()) figures.add_page_map(static_cast<uint8_t>(held));
}

}  // namespace ferry::fleet
