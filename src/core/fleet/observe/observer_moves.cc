// What a host's report says of migrations.
#include "core/fleet/observe/observer.h"
#include "wire/disks.h"

namespace ferry::fleet {
namespace {

using wire::Outcome;

constexpr Duration kSampleTime = 200ms;
constexpr uint64_t kOldNewsMs = 2000;  // an end that is told of sooner is dated as it is heard
constexpr size_t kSecondRunsAnnounced = 100;  // for each host, in one term
constexpr double kLargestCount = 0x1p46;      // so that no sum of them is too large for a record

bool is_sound_side(const wire::MigrationSpec& spec, wire::Role role, const Host& host) {
  return is_valid_name(spec.id()) && is_sound(spec.vm()) && is_valid_name(spec.source()) &&
         is_valid_name(spec.destination()) && (spec.job().empty() || is_valid_name(spec.job())) &&
         spec.ByteSizeLong() <= kLongestSpec && spec.source() != spec.destination() &&
         (role == wire::SOURCE ? spec.source() : spec.destination()) == host.id;
}

bool is_same_move(const wire::MigrationSpec& a, const wire::MigrationSpec& b) {
  return a.vm().vm() == b.vm().vm() && a.generation() == b.generation() &&
         a.source() == b.source() && a.source_incarnation() == b.source_incarnation() &&
         a.destination() == b.destination() &&
         a.destination_incarnation() == b.destination_incarnation();
}

// Each end counts the frames that it has rejected.
void note_stale_frames(Progress& progress, const wire::MigrationReport& report) {
  uint32_t at_destination = progress.figures.stale_frames() - progress.sources_stale_frames;
  uint32_t& own = report.role() == wire::SOURCE ? progress.sources_stale_frames : at_destination;
  own = std::max<uint32_t>(own, std::min<uint64_t>(report.stale_frames(), INT32_MAX));
  progress.figures.set_stale_frames(progress.sources_stale_frames + at_destination);
}

// A new leader starts from the record, which is behind the source unless that has restarted since.
void note_sources_counts(Progress& progress, const wire::MigrationReport& report) {
  if (report.role() != wire::SOURCE || !report.has_pages_sent()) return;
  const Progress::Counted counted{.bytes = to_bytes(report.pages_sent()),
                                  .copying_s = static_cast<double>(report.copying_ms()) / 1e3,
                                  .later_passes = std::max(report.passes() - 1.0, 0.0)};
  const Progress::Counted last = std::exchange(progress.counted, counted);
  Progress::Counted& earlier = progress.counted_earlier;
  if (counted.bytes < last.bytes || counted.copying_s < last.copying_s) {
    earlier = {earlier.bytes + last.bytes, earlier.copying_s + last.copying_s,
               earlier.later_passes + last.later_passes};
  }
  const auto plausible = [](double amount) { return std::min(amount, kLargestCount); };
  api::Migration& figures = progress.figures;
  figures.set_bytes_sent(std::max(figures.bytes_sent(), plausible(earlier.bytes + counted.bytes)));
  figures.set_copying_s(
      std::max(figures.copying_s(), plausible(earlier.copying_s + counted.copying_s)));
  const double passes = (report.passes() > 0 ? 1 : 0) + earlier.later_passes + counted.later_passes;
  figures.set_passes(std::max(figures.passes(), saturated<uint32_t>(passes)));
  if (report.writes_slowed_ms() > 0) {
    const double slowed_s = plausible(static_cast<double>(report.writes_slowed_ms()) / 1e3);
    figures.set_writes_slowed_s(std::max(figures.writes_slowed_s(), slowed_s));
  }
  if (report.has_written_pages_per_s()) {
    figures.set_written_bytes_per_s(plausible(to_bytes(report.written_pages_per_s())));
  }
}

// Only the source counts the pages of later passes. They may be going nowhere, as into a path that
// connects but drops large packets, and then the destination says that it is stuck.
void note_pages_sent(Progress& progress, const wire::MigrationReport& report, Time now) {
  const uint64_t before = std::exchange(progress.pages_sent, report.pages_sent());
  const bool do_arrive = progress.destination && progress.destination->stuck_for_ms() == 0;
  // A new leader's first count says nothing of when those pages went.
  if (before > 0 && before != progress.pages_sent && do_arrive) progress.resent_at = now;
}

// The source's mean rests on a handful of samples at first. Later it falls if the guest's writes
// are uneven, since a page that is written twice between two copies counts once.
void note_writes(Progress& progress, const wire::MigrationReport& report) {
  constexpr double kShareToTell = 0.25;  // of the first pass
  const api::Migration& figures = progress.figures;
  const bool is_early =
      wire::moves_disks(report.spec())  // which the figures count too
          ? to_bytes(report.pages_sent()) <= kShareToTell * to_bytes(report.data_pages())
          : figures.bytes_done() <= kShareToTell * figures.bytes_total();
  if (!report.has_written_pages_per_s() || is_early) return;
  progress.written_bytes_per_s =
      std::max({progress.written_bytes_per_s, to_bytes(report.written_pages_per_s()), 1.0});
}

// What is left of a lost guest goes on waiting and calling its source until it is deleted. That is
// no part of its move.
bool is_cleared_away(const Migration& migration, const MigrationObserved& seen,
                     const Outcome& outcome) {
  const Vm* vm = *migration.vm;
  return seen.is_orphaned && outcome.result() != Outcome::COMPLETED &&
         (vm == nullptr || vm->intent->deletes());
}

}  // namespace

const Migration* Observer::find_migration(const Host& host, std::string_view id) const {
  const Migration* own = host.migrations->find(id);
  return own ? own : find(model_.migrations(), id);
}

// Whether to believe one end of a move. If not, it still gets a verdict on that move.
bool Observer::admit(const Host& host, const wire::MigrationSpec& spec, wire::Role role,
                     bool has_started) {
  if (!is_sound_side(spec, role, host)) return false;
  const Migration* known = find_migration(host, spec.id());
  if (known && !is_same_move(known->spec, spec)) return refuse(host, spec.vm());
  const Vm* vm = known ? *known->vm : find(model_.vms(), spec.vm().vm());
  if (vm == nullptr) return known != nullptr;
  if (believes(host, *vm)) return true;
  // An honest host may still tell of a past move, or of an attempt that came to nothing.
  const VmObserved& seen = observed(*vm);
  const bool may_be_true = !seen.is_tracked || spec.generation() < seen.place.generation ||
                           (!has_started && spec.generation() <= seen.whole_generation);
  return may_be_true ? false : refuse(host, spec.vm());
}

// Puts an earlier leader's move on record, unless its guest has left it behind.
const Migration* Observer::adopt(const Host& host, const wire::MigrationSpec& spec) {
  if (const Migration* known = find_migration(host, spec.id())) return known;
  const Vm& vm = model_.vms().at(spec.vm().vm());
  const Place& place = observed(vm).place;
  const bool brought_it =
      spec.id() == place.arrived_by && spec.generation() + 1 == place.generation;
  if (spec.generation() < place.generation && !brought_it) return nullptr;
  if (!is_party(host, vm)) observed(vm).is_vouched_for = false;
  return &add_migration(spec, /*has_guest=*/true);
}

void Observer::note_departure(const Migration& migration) {
  const wire::MigrationSpec& spec = migration.spec;
  note_started(**migration.vm, {migration.source, spec.source_incarnation(), spec.generation()});
  observed(**migration.vm).note_whole(spec.generation());  // only a whole guest is moved
}

void Observer::note_arrival(const Migration& migration, bool is_whole) {
  const wire::MigrationSpec& spec = migration.spec;
  const Vm& vm = **migration.vm;
  note_started(vm, {migration.destination, spec.destination_incarnation(), spec.generation() + 1, 0,
                    spec.id()});
  if (is_whole) observed(vm).note_whole(spec.generation() + 1);
  observed(vm).is_vouched_for |= migration.intent->ours();
  note_claims(vm);
}

void Observer::absorb(const Host& host, const wire::MigrationReport& report) {
  const wire::MigrationSpec& spec = report.spec();
  const bool at_source = report.role() == wire::SOURCE;
  const Migration* migration =
      admit(host, spec, report.role(), report.committed()) ? adopt(host, spec) : nullptr;
  // The verdict on this move may wait for the other host, whether or not the move is on record.
  const Host* other = !migration
                          ? find(model_.hosts(), at_source ? spec.destination() : spec.source())
                      : at_source ? migration->destination
                                  : migration->source;
  if (auto* dead = other ? std::get_if<RememberedDead>(&observed(*other).liveness) : nullptr) {
    dead->is_named = true;
    model_.touch(*other);
  }
  if (migration == nullptr) return;

  model_.touch(*migration);
  MigrationObserved& seen = observed(*migration);
  Progress& progress = migration->progress.value_;
  (at_source ? seen.source : seen.destination).seen = true;
  (at_source ? progress.source : progress.destination) = &report;
  seen.was_finishing |= !at_source && report.state() == wire::FINISHING;
  if (report.committed() && seen.committed_at == 0) {
    seen.committed_at = model_.ask(*migration->destination);
  }
  if (*migration->vm != nullptr || seen.was_finishing) note_figures(*migration, report);
  seen.is_orphaned &= at_source;
  if (*migration->vm == nullptr) return;
  note_departure(*migration);
  if (!at_source && report.committed()) note_arrival(*migration, report.state() == wire::FINISHING);
  note_claims(**migration->vm);
}

// If its loss has been retracted, an orphan's move is in flight, and its guest goes on waiting.
void Observer::absorb_orphan(const Host& host, const wire::MigrationReport& side) {
  const Migration* move = host.migrations->find(side.spec().id());
  if (move && move->destination == &host && side.role() == wire::DESTINATION &&
      is_same_move(move->spec, side.spec())) {
    note_figures(*move, side);
  }
}

// Every outcome is acknowledged, so one that tells of a loss must put its guest on record first,
// however much the store has forgotten. Any other may be the last trace of a loss too, but only if
// it is in the first report of a forgotten host. Otherwise it is an old disk's, from long ago.
void Observer::note_last_trace(const Host& host, const Outcome& outcome, bool is_first) {
  const bool is_loss = outcome.result() == Outcome::LOST || outcome.result() == Outcome::DIED;
  if (!is_loss && (!is_first || observed(host).in_store)) return;
  const wire::MigrationSpec& spec = outcome.migration();
  const bool was_moving = outcome.has_migration();
  const wire::VmSpec& guest = was_moving ? spec.vm() : outcome.spec();
  const bool is_sound_trace =
      was_moving
          ? is_sound_side(spec, outcome.role(), host) && !find_migration(host, spec.id())
          : outcome.result() == Outcome::DIED && is_sound(guest) && guest.vm() == outcome.vm();
  if (!is_sound_trace || model_.deletions->contains(guest.vm())) return;
  if (const Vm* known = find(model_.vms(), guest.vm())) {
    if (is_loss) note_death(*known, host, outcome.generation());
    // It may have come to this host since the backup. If it lives, this decides nothing.
    VmObserved& seen = observed(*known);
    if (is_loss && seen.is_from_backup && !seen.is_tracked &&
        outcome.generation() >= seen.place.generation) {
      seen.death = host.name() + " says: " + outcome.reason();
      model_.touch(*known);
    }
    // Its orphan is on record, but only the move says which pages were lost.
    const bool is_its_end = outcome.result() == Outcome::LOST && was_moving &&
                            seen.place.host == &host && seen.copy_on(&host, outcome.generation()) &&
                            !seen.is_tracked;
    // So too if there is no orphan, and the backup is older than the move.
    const bool is_newer = outcome.result() == Outcome::LOST && was_moving && is_first &&
                          outcome.role() == wire::DESTINATION && seen.is_from_backup &&
                          !seen.is_tracked && spec.generation() >= seen.place.generation;
    if (const Migration* move = is_its_end || is_newer ? adopt(host, spec) : nullptr) {
      note_departure(*move);
      if (is_newer) observed(host).may_have.insert(guest.vm());
    }
    return;
  }
  const Vm* vm = introduce(host, guest);
  if (vm == nullptr) return;
  if (was_moving) {
    note_departure(add_migration(spec, /*has_guest=*/true));
  } else {
    note_started(*vm, {&host, observed(host).incarnation, outcome.generation()});
  }
  observed(host).may_have.insert(guest.vm());
}

// A guest that was deleted as lost is listed again if it still runs, and so gets its move back.
void Observer::revive(const Host& host, const wire::MigrationReport& side) {
  const Migration* move = find_migration(host, side.spec().id());
  if (move == nullptr || *move->vm != nullptr || !observed(*move).outlived_its_guest ||
      !is_sound_side(side.spec(), side.role(), host) || !is_same_move(move->spec, side.spec())) {
    return;
  }
  const Vm* vm = find(model_.vms(), move->spec.vm().vm());
  if (vm == nullptr) return;
  observed(*move).outlived_its_guest = false;
  model_.attach(*move, vm);
  model_.touch(*vm);
}

// So too a move that ended while its hosts were unheard, and that neither of them lists any more.
void Observer::revive_moves(const Host& host, const Vm& vm) {
  for (const auto& [id, move] : model_.migrations()) {
    if (!observed(move).outlived_its_guest || *move.vm != nullptr || move.spec.vm().vm() != vm.id ||
        (move.source != &host && move.destination != &host)) {
      continue;
    }
    observed(move).outlived_its_guest = false;
    model_.attach(move, &vm);
  }
}

// The move may have ended long ago, on its destination's word, and nothing else would tell the
// operator.
void Observer::note_second_run(const Host& host, const wire::MigrationSpec& spec) {
  std::set<std::string>& announced = observed(host).ran_twice;
  if (!is_sound_side(spec, wire::SOURCE, host) || announced.size() >= kSecondRunsAnnounced ||
      !announced.insert(spec.id()).second) {
    return;
  }
  const std::string name = wire::name_of(spec.vm());
  api::Event& event = model_.announce(
      "vm", "ran_twice",
      name + " ran on " + host.name() + " after it had been handed over to " + spec.destination() +
          ". Its memory had all arrived by then, but check its disks");
  event.set_host(host.name());
  event.set_vm(name);
  event.set_vm_uid(spec.vm().vm());
  event.set_migration(spec.id());
}

// The destination may have lost power before it could end the move, or have told an earlier leader.
bool Observer::has_all_arrived(const Migration& migration) {
  const MigrationObserved& seen = observed(migration);
  return seen.was_finishing || seen.destination.result == Outcome::COMPLETED ||
         migration.progress->figures.state() == api::Migration::completed;
}

void Observer::absorb_end(const Host& host, const Outcome& outcome) {
  const wire::MigrationSpec& spec = outcome.migration();
  const Outcome::Result result = outcome.result();
  // A source gives a reason for a completed move only if somebody resumed the guest there.
  if (outcome.role() == wire::SOURCE && result == Outcome::COMPLETED && !outcome.reason().empty()) {
    note_second_run(host, spec);
  }
  const bool has_started = result == Outcome::COMPLETED || result == Outcome::LOST;
  const Migration* migration = find_migration(host, spec.id());
  if (!admit(host, spec, outcome.role(), has_started) || migration == nullptr) return;
  model_.touch(*migration);
  MigrationObserved& seen = observed(*migration);
  const bool at_source = outcome.role() == wire::SOURCE;
  auto& side = at_source ? seen.source : seen.destination;
  // A move whose loss was taken back can be lost again, with fewer pages missing or another cause.
  const bool is_another_loss =
      result == Outcome::LOST &&
      (at_source ? wire::reason_in(outcome) != side.reason
                 : !std::ranges::equal(outcome.missing_ranges(),
                                       migration->progress->figures.missing_ranges()));
  if (std::exchange(side.result, result) == result && !is_another_loss) return;
  side.reason = wire::reason_in(outcome);
  migration->progress.value_.source_has_ended |= at_source;
  if (seen.source.reason.cause == wire::RAN_AFTER_COMMIT && has_all_arrived(*migration)) {
    note_second_run(*migration->source, migration->spec);
  }
  if (!at_source && result == Outcome::ABORTED && seen.committed_at > 0) {
    seen.refused_at = model_.ask(*migration->source);
  }
  const bool has_no_figures =
      !at_source && result == Outcome::DIED && outcome.last_report().stall_us() == 0;
  seen.lost_its_figures |= has_no_figures;
  if (outcome.has_last_report() && !has_no_figures && !is_cleared_away(*migration, seen, outcome)) {
    note_figures(*migration, outcome.last_report());
  }
  seen.is_orphaned |= !at_source && result == Outcome::LOST;
  const uint64_t date_ms = host.report->date_ms();
  const uint64_t age_ms = date_ms - std::min(date_ms, outcome.ended_at_ms());
  const bool ends_it = result == Outcome::COMPLETED || (at_source && result == Outcome::ABORTED);
  if (ends_it && outcome.ended_at_ms() > 0 && age_ms > kOldNewsMs) {
    seen.ended_at = std::max(model_.unix_time() - static_cast<double>(age_ms) / 1e3,
                             migration->progress->figures.started_at());
  }
  if (result == Outcome::LOST && !at_source) {
    api::Migration& figures = migration->progress.value_.figures;
    figures.set_pages_missing(outcome.pages_missing());
    figures.mutable_missing_ranges()->Assign(outcome.missing_ranges().begin(),
                                             outcome.missing_ranges().end());
  }
  if (*migration->vm == nullptr || result == Outcome::ABORTED) return;

  VmObserved& guest = observed(**migration->vm);
  if (result == Outcome::COMPLETED) {
    note_arrival(*migration, /*is_whole=*/true);
    // The orphan has reached its source after all, so its host's last report is out of date.
    const Copy* latest = guest.latest_copy();
    if (latest && latest->state == wire::GuestReport::ORPHANED) {
      guest.place.learned_at = model_.ask(*guest.place.host);
    }
    return;
  }
  if (!at_source && (result == Outcome::LOST || outcome.last_report().committed())) {
    note_arrival(*migration, /*is_whole=*/false);
    // An orphan may have run again and moved on, but a guest that died has not.
    guest.is_tracked |= result == Outcome::DIED && guest.place.arrived_by == migration->id;
  }
  guest.death = host.name() + " says: " + outcome.reason();
}

void Observer::note_figures(const Migration& migration, const wire::MigrationReport& report) {
  Progress& progress = migration.progress.value_;
  api::Migration& figures = progress.figures;
  figures.set_epoch(std::max<uint32_t>(figures.epoch(), report.epoch()));
  figures.set_whole(figures.whole() || report.whole());
  figures.set_pauses(std::max(figures.pauses(), report.pauses()));
  note_stale_frames(progress, report);
  note_sources_counts(progress, report);
  // Once the guest has started only the destination knows the stall, and it may report that after
  // the source has ended the move. Its latest figure is its best.
  const double stall_s = static_cast<double>(report.stall_us()) / 1e6;
  const bool knows_best = report.role() == wire::DESTINATION && report.committed();
  figures.set_stall_s(knows_best ? stall_s : std::max(figures.stall_s(), stall_s));
  if (knows_best) observed(migration).measured_at = model_.unix_time();
  if (*migration.vm == nullptr) return;

  const bool from_destination = report.role() == wire::DESTINATION;
  if (from_destination || !observed(*migration.destination).is_reachable()) {
    figures.set_paused_for_s(static_cast<double>(report.paused_for_ms()) / 1e3);
  }
  // Only a destination knows of the disks. All their rounds count, so that their work shows.
  const double disk_bytes = to_bytes(report.disks().data_blocks());
  if (!wire::moves_disks(migration.spec)) {
    if (report.data_pages() > 0) figures.set_bytes_total(to_bytes(report.data_pages()));
  } else if (from_destination) {
    const uint64_t pages =
        report.data_pages() > 0 ? report.data_pages() : migration.spec.vm().pages();
    figures.set_bytes_total(to_bytes(pages) + disk_bytes + to_bytes(report.disk_blocks_left()));
  }
  if (!from_destination) {
    note_writes(progress, report);
    return note_pages_sent(progress, report, model_.now());
  }

  const double bytes = to_bytes(report.data_pages_arrived()) + disk_bytes;
  // A new leader's first report of a move says nothing of when those pages came.
  const bool has_baseline = migration.intent->ours() || progress.sampled_bytes > 0;
  if (migration.intent->ours() && bytes > 0 && figures.copy_began_at() == 0 &&
      observed(migration).committed_at == 0) {
    figures.set_copy_began_at(model_.unix_time());
  }
  if (has_baseline && bytes != figures.bytes_done()) progress.advanced_at = model_.now();
  const Duration elapsed = model_.now() - progress.sampled_at;
  if (progress.sampled_bytes == 0 || elapsed >= kSampleTime) {
    if (progress.sampled_bytes > 0) {
      progress.bytes_per_s = std::max(0.0, bytes - progress.sampled_bytes) / to_seconds(elapsed);
    }
    constexpr double kZerosThatKeepUp = 8;  // with each page of data
    const double zeros = to_bytes(report.zero_pages_arrived());
    if (zeros - progress.sampled_zeros > kZerosThatKeepUp * (bytes - progress.sampled_bytes)) {
      progress.passed_zeros_at = model_.now();
    }
    progress.sampled_zeros = zeros;
    progress.sampled_at = model_.now();
    progress.sampled_bytes = bytes;
  }
  figures.set_bytes_done(bytes);
  if (!migration.spec.vm().huge_pages())
    progress.touched_zeros = to_bytes(report.zero_pages_arrived());
  figures.set_pages_missing(report.pages_missing());
  figures.set_blocked_vcpus(report.blocked_vcpus());
  figures.clear_page_map();
  for (const char held : report.page_map()) figures.add_page_map(static_cast<uint8_t>(held));
}

}  // namespace ferry::fleet
