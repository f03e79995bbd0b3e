// The facts about a guest and its migrations, and what decisions.h makes of them.
#include "core/fleet/judge.h"

namespace ferry::fleet {
namespace {

using Guest = wire::GuestReport;
using View = api::Migration;
using wire::Outcome;

bool is_reachable(const HostObserved& host) {
  return is<Heard>(host.liveness) && host.silence < Silence::kUnreachable;
}

bool is_in_flight(const std::pair<const Migration*, MigrationStatus>& entry) {
  return entry.second.in_flight();
}

Life::Life life_of(Answer answer) {
  if (answer == Answer::kLives) return Life::ALIVE;
  if (answer == Answer::kLost) return Life::LOST;
  if (answer == Answer::kFailed) return Life::FAILED;
  return answer == Answer::kCreating ? Life::CREATING : Life::DELETING;
}

api::Vm::State state_with(wire::GuestCondition::Trouble trouble) {
  if (trouble == wire::GuestCondition::STOPPED) return api::Vm::stopped;
  if (trouble == wire::GuestCondition::UNRESPONSIVE) return api::Vm::unresponsive;
  return trouble == wire::GuestCondition::SHUT_DOWN ? api::Vm::shut_down : api::Vm::running;
}

// A verdict that has already been given keeps its time and its reason.
void end(MigrationStatus& status, const MigrationStatus& before, View::State state,
         const std::string& reason, double now) {
  const bool is_new = before.state != state;
  status.state = state;
  status.reason = is_new ? reason : before.reason;
  status.ended_at = is_new ? now : before.ended_at;
  status.needs_room = status.one_sided = status.source_gone = status.destination_gone = false;
}

VmStatus::Verification verification_of(const Vm& vm, const std::optional<Outcome>& outcome,
                                       bool is_there) {
  const std::string& id = vm.intent->verification;
  if (id == vm.status->verification.id && !vm.status->verification.pending()) {
    return vm.status->verification;
  }
  if (outcome && outcome->id() == id) {
    const auto result = outcome->result() == Outcome::VERIFIED  ? api::Verification::verified
                        : outcome->result() == Outcome::CORRUPT ? api::Verification::corrupt
                                                                : api::Verification::unverified;
    return {id, result, outcome->reason()};
  }
  if (is_there) return {id};
  return {id, api::Verification::unverified, "it is no longer running there"};
}

}  // namespace

bool Judge::was_ordered(const Migration& migration) {
  return migration.intent->ours() || observed(migration).ordered_before;
}

bool Judge::is_only_stored(const Migration& migration) {
  const MigrationObserved& seen = observed(migration);
  return seen.in_store && !seen.source.seen && !seen.destination.seen;
}

bool Judge::boot_is_over(const Host& host, uint64_t incarnation) {
  const HostObserved& seen = observed(host);
  return is<PoweredOff, DeclaredDead>(seen.liveness) ||
         (is<Heard>(seen.liveness) && seen.incarnation != incarnation);
}

std::string Judge::why_gone(const Host& host, uint64_t incarnation) {
  const Liveness& liveness = observed(host).liveness;
  if (is<DeclaredDead>(liveness)) return host.name() + " was declared dead";
  if (is<PoweredOff>(liveness)) return host.name() + " has no power";
  if (boot_is_over(host, incarnation)) return host.name() + " has rebooted";
  return host.name() + " no longer has the image";
}

// The source had the image before the migration existed, so any report that we believe is new
// enough.
bool Judge::source_gone(const Migration& migration, const Vm* vm) {
  const Host& host = *migration.source;
  if (boot_is_over(host, migration.spec.source_incarnation())) return true;
  return is<Heard>(observed(host).liveness) && !migration.progress->source &&
         !(vm && observed(*vm).copy_on(&host, migration.spec.generation()));
}

bool Judge::destination_gone(const Migration& migration, const Vm* vm) {
  const Host& host = *migration.destination;
  if (boot_is_over(host, migration.spec.destination_incarnation())) return true;
  const Copy* copy = vm ? observed(*vm).copy_on(&host, migration.spec.generation() + 1) : nullptr;
  // An orphaned image resumes as soon as it reaches its source, so it counts until the source is
  // gone.
  const bool given_up = copy && copy->state == Guest::ORPHANED && source_gone(migration, vm);
  if (migration.progress->destination || (copy && !given_up)) return false;
  const MigrationIntent& intent = *migration.intent;
  // The destination has not been told to prepare.
  if (intent.ours() && intent.destination_ordered_at == 0) {
    return migration.status->ended() || !migration.status->abort_reason.empty() ||
           source_gone(migration, vm);
  }
  const Stamp asked = std::max(intent.destination_ordered_at, observed(migration).committed_at);
  return is<Heard>(observed(host).liveness) && observed(host).as_of >= asked;
}

// Whether the guest can't have moved to a host that we don't know of. For a guest that is being
// deleted or is already lost, that no longer matters.
bool Judge::is_accounted_for(const Vm& vm) const {
  const VmObserved& seen = observed(vm);
  // If only its host's own report places it there, a host that is yet to answer may dispute that.
  const bool may_be_disputed =
      !seen.is_corroborated && !seen.in_store && model_.cell->hosts_are_listed;
  return (is<Tracked>(seen.whereabouts) && !may_be_disputed) || vm.intent->deletes() ||
         vm.status->recorded.life == Life::LOST ||
         (model_.cell->resynced && model_.cell->hosts_are_listed);
}

const Host* Judge::overdue_host(const Vm& vm, const Verdict& verdict) {
  const auto overdue = [](const Host* host) {
    return observed(*host).silence == Silence::kOverdue;
  };
  for (const auto& [migration, status] : verdict.migrations) {
    if (!status.in_flight()) continue;
    if (overdue(migration->source)) return migration->source;
    const bool may_be_there = status.committed || status.source_gone;
    if (may_be_there && overdue(migration->destination)) return migration->destination;
  }
  return overdue(observed(vm).place.host) ? observed(vm).place.host : nullptr;
}

Facts Judge::facts_of(const Vm& vm, const Verdict& verdict) const {
  const VmObserved& seen = observed(vm);
  const Life::Life was = vm.status->recorded.life;
  const Copy* latest = seen.latest_copy();
  // A tracked guest leaves its host only by a move that this host lists. So another host can't
  // hide its loss by claiming to wait for it.
  const auto is_elsewhere = [&](const Host* host) {
    return is<Tracked>(seen.whereabouts) && host != seen.place.host;
  };
  bool held = false, frozen = false, predecessor = false;
  for (const Copy& copy : seen.copies) {
    const bool waits = copy.state == Guest::INCOMING || copy.state == Guest::BOOTING;
    const bool could_run = !is_kept(copy.state) && copy.generation >= seen.place.generation &&
                           !(waits && is_elsewhere(copy.host));
    (copy.state == Guest::FROZEN ? frozen : held) |= could_run;
    held |= copy.is_live;
    predecessor |= copy.generation + 1 == seen.place.generation &&
                   (copy.state == Guest::FROZEN || copy.state == Guest::KEPT);
  }
  // A frozen image runs again as soon as its orphaned receiver has delivered its refusal.
  held |= frozen && std::ranges::count(seen.copies, Guest::ORPHANED, &Copy::state) > 0;
  bool moving = false, expected = false, lost_a_move = false;
  for (const auto& [migration, status] : verdict.migrations) {
    moving |= status.in_flight();
    const bool is_denied = status.one_sided && is_elsewhere(migration->destination);
    expected |= status.in_flight() && !status.destination_gone && !is_denied;
    // When the destination refuses, the source resumes the guest, so wait for the source's report.
    const HostObserved& source = observed(*migration->source);
    expected |= status.in_flight() && is<Heard>(source.liveness) &&
                source.as_of < observed(*migration).refused_at;
    lost_a_move |= status.state == View::lost;
  }
  const HostObserved& host = observed(*seen.place.host);
  // A guest that could not be created has nothing on its host to wait for.
  const bool answered = is<PoweredOff, DeclaredDead>(host.liveness) ||
                        (is<Heard>(host.liveness) && host.as_of >= seen.place.learned_at) ||
                        (was == Life::FAILED && vm.intent->deletes());

  return when(vm.intent->deletes(), kDeletionAsked) |
         when(vm.intent->deletes() || was == Life::DELETING, kUnwanted) |
         when(was == Life::CREATING, kWasCreating) | when(was == Life::FAILED, kWasFailed) |
         when(was == Life::LOST || (was == Life::DELETING && lost_a_move), kWasLost) |
         when(!seen.copies.empty(), kHasImage) | when(moving, kMoving) |
         when(latest && latest->state == Guest::RUNNING, kRunsWhole) |
         when(latest && latest->state == Guest::SPLIT && predecessor, kHasBothHalves) |
         when(answered, kHostAnswered) | when(answered && !held && !expected, kTrailEnded) |
         when(frozen, kCouldThaw) | when(is_accounted_for(vm), kAccountedFor) |
         when(model_.cell->resynced || model_.cell->resync_overdue, kResyncOver) |
         when(overdue_host(vm, verdict) != nullptr, kHostOverdue);
}

Facts Judge::facts_of(const Migration& migration, const Vm& vm) {
  const MigrationObserved& seen = observed(migration);
  const VmObserved& guest = observed(vm);
  const Place& place = guest.place;
  const Progress& sides = *migration.progress;
  const uint64_t next = migration.spec.generation() + 1;
  // An attempt and its retry may well be between the same two hosts.
  const bool by_another = place.host != migration.destination ||
                          (!place.arrived_by.empty() && place.arrived_by != migration.id);
  const wire::MigrationReport* listed = sides.destination ? sides.destination : sides.source;
  const Copy* origin = guest.copy_on(migration.source, migration.spec.generation());
  const bool gave_up = origin && origin->state == Guest::RUNNING && !sides.source &&
                       observed(*migration.source).as_of >= migration.intent->source_ordered_at;
  // Only a liar can have told of a move whose guest runs elsewhere, and which neither end has.
  const bool is_void = guest.latest_copy() && guest.latest_copy()->is_live &&
                       source_gone(migration, &vm) && destination_gone(migration, &vm);
  // A host that the store's record leads to may yet show that the guest has not moved on.
  const Unproven* unproven = std::get_if<Unproven>(&guest.whereabouts);
  const bool may_object =
      sides.destination ? sides.destination->state() != wire::FINISHING
                        : is<Unheard, RememberedDead>(observed(*migration.destination).liveness);
  const bool in_doubt =
      may_object && unproven && contains(unproven->overruled, migration.destination);

  return when(seen.source.result == Outcome::COMPLETED ||
                  seen.destination.result == Outcome::COMPLETED,
              kSaidCompleted) |
         when(seen.source.result == Outcome::ABORTED, kSourceAborted) |
         when(place.generation == next && by_another && !in_doubt, kOvertaken) |
         when(place.generation == next && !by_another && guest.whole_generation >= next,
              kArrivedWhole) |
         when(!place.arrived_by.empty() || seen.committed_at > 0, kKnownAsCause) |
         when(place.generation > next && !in_doubt, kGuestMovedOn) |
         when(listed != nullptr, kListed) | when(listed && listed->committed(), kListedCommitted) |
         when(place.generation < next && (gave_up || is_void), kSourceGaveUp) |
         when(!migration.intent->ours() || migration.intent->released, kMayCommit);
}

MigrationStatus Judge::status_of(const Migration& migration) const {
  MigrationStatus status = *migration.status;
  status.listed = true;
  status.committed = observed(migration).committed_at > 0;
  status.stall_s = migration.progress->figures.stall_s();
  status.ranges_missing = migration.progress->figures.missing_ranges_size();
  return status;
}

MigrationStatus Judge::status_of(const Migration& migration, const Vm& vm) const {
  const MigrationObserved& seen = observed(migration);
  const MigrationIntent& intent = *migration.intent;
  const MigrationStatus& before = *migration.status;
  MigrationStatus status = status_of(migration);
  status.source_gone = source_gone(migration, &vm);
  status.destination_gone = destination_gone(migration, &vm);
  // Its own record is written only as it starts and ends, but its guest's shows the handover.
  status.committed |= is_only_stored(migration) &&
                      is<Unheard, RememberedDead>(observed(*migration.destination).liveness) &&
                      observed(vm).place.generation > migration.spec.generation();

  std::string& abort = status.abort_reason;
  if (abort.empty()) abort = intent.abort_reason;
  if (abort.empty() && seen.destination.result == Outcome::ABORTED) {
    abort = "the destination refused: " + seen.destination.reason;
  }
  if (abort.empty() && !status.committed && before.state == View::lost) {
    abort = "a host was called dead";
  }
  if (abort.empty() && !status.committed && status.destination_gone) {
    abort = intent.ours() || seen.destination.seen
                ? why_gone(*migration.destination, migration.spec.destination_incarnation())
                : "its leader left before the destination was prepared";
  }

  const Rule& rule =
      decide(Question::kEnding, facts_of(migration, vm) | when(!abort.empty(), kAborting));
  if (rule.answer == Answer::kInFlight) {
    status.state = state_in_flight(migration, status.committed);
    status.reason.clear();
    status.ended_at = 0;
    status.needs_room = !seen.destination.seen && !status.destination_gone;
    status.one_sided =
        !was_ordered(migration) && ((status.source_gone && !seen.source.seen) ||
                                    (status.destination_gone && !seen.destination.seen));
  } else if (rule.answer == Answer::kDropped) {
    status.listed = false;
  } else {
    const bool aborted = rule.answer == Answer::kAborted;
    const bool is_doubtful = (rule.all_of & kGuestMovedOn) != 0 || seen.reported_late;
    status.unconfirmed = is_doubtful && !before.listed && !seen.in_store;
    const std::string reason = rule.all_of & kSourceAborted  ? seen.source.reason
                               : rule.all_of & kOvertaken    ? "another migration moved the guest"
                               : rule.all_of & kGuestMovedOn ? "the guest has since moved on"
                               : !aborted                    ? ""
                               : abort.empty()               ? "the source does not have it"
                                                             : abort;
    end(status, before, aborted ? View::aborted : View::completed, reason, model_.unix_time());
  }
  return status;
}

View::State Judge::state_in_flight(const Migration& migration, bool committed) {
  const MigrationObserved& seen = observed(migration);
  const View::State before =
      migration.status->ended() ? View::reconciling : migration.status->state;
  if (!committed) {
    return seen.source.seen || seen.destination.seen ? View::preparing : before;
  }
  const HostObserved& source = observed(*migration.source);
  const HostObserved& destination = observed(*migration.destination);
  // Most likely they share a switch, and it is down.
  if (std::min(source.silence, destination.silence) >= Silence::kUnreachable) return View::paused;
  // Go by the destination's report, unless it has not started the guest or can't be heard.
  const Progress& sides = *migration.progress;
  const bool started = sides.destination && sides.destination->committed();
  const bool source_heard = sides.source && is_reachable(source);
  const wire::MigrationReport* witness =
      started && (is_reachable(destination) || !source_heard) ? sides.destination : sides.source;
  if (witness == nullptr) return std::max(before, View::handover);
  if (witness->state() == wire::PAUSED) return View::paused;
  if (witness->state() == wire::RECONCILING) return View::reconciling;
  return started || witness->state() == wire::TRANSFERRING ? View::postcopy : View::handover;
}

// A lost migration is judged afresh once its guest proves to be alive, which retracts the loss.
// Only a false declare-dead or power probe can cause that.
Judge::Verdict Judge::status_of(const Vm& vm) const {
  Verdict verdict = status_of(vm, /*reopen=*/false);
  const auto is_lost = [](const auto& entry) { return entry.second.state == View::lost; };
  const bool lives = verdict.vm.recorded.life == Life::ALIVE;
  if (lives && std::ranges::any_of(verdict.migrations, is_lost)) verdict = status_of(vm, true);
  return verdict;
}

Judge::Verdict Judge::status_of(const Vm& vm, bool reopen) const {
  const VmObserved& seen = observed(vm);
  const VmStatus::Recorded& was = vm.status->recorded;
  Verdict verdict;
  for (const Migration* migration : *vm.migrations) {
    const bool stays_lost = migration->status->ended() && !reopen;
    verdict.migrations.emplace_back(migration,
                                    stays_lost ? status_of(*migration) : status_of(*migration, vm));
  }
  const Facts facts = facts_of(vm, verdict);
  const Answer answer = decide(Question::kLife, facts).answer;
  const auto cause = [&] {
    return seen.death.empty() ? why_gone(*seen.place.host, seen.place.incarnation) : seen.death;
  };
  for (auto& [migration, status] : verdict.migrations) {
    if (!status.in_flight() || !is_beyond_hope(facts)) continue;
    // A host removes a guest that has shut down only while it is not moving. So a later move of it
    // was only planned, and is aborted rather than lost.
    const bool was_planned =
        seen.shut_down && migration->spec.generation() >= seen.place.generation;
    end(status, *migration->status, was_planned ? View::aborted : View::lost, cause(),
        model_.unix_time());
  }

  VmStatus::Recorded& now = verdict.vm.recorded;
  now = {life_of(answer), "", seen.place.host, seen.place.incarnation, seen.place.generation};
  now.contended = seen.contender == seen.place.host;
  if (now.life == Life::LOST || now.life == Life::FAILED) {
    now.reason = now.life == was.life ? was.reason : cause();
    now.shut_down = now.life == was.life ? was.shut_down : seen.shut_down;
  }
  if (now.life == Life::LOST || now.life == Life::DELETING) {
    const bool is_loss =
        (now.life == Life::LOST && !now.shut_down) || vm.intent->wish == VmIntent::Wish::kGiveUp;
    now.lost_by = was.life == Life::ALIVE && is_loss ? jobs_concerned(vm) : was.lost_by;
  }
  describe(vm, facts, verdict);
  if (answer == Answer::kGone) verdict.vm.state.reset();
  return verdict;
}

// The jobs that were moving the guest, or had yet to move it.
std::vector<std::string> Judge::jobs_concerned(const Vm& vm) const {
  const Host& host = *observed(vm).place.host;
  std::vector<std::string> concerned;
  for (const auto& [id, job] : model_.jobs()) {
    const bool waits = job.is(api::JobRequest::migrate)
                           ? job.active() && job.record->vm() == vm.id
                           : model_.job_of(host) == &job && host.phase() <= Phase::LATCHING;
    const auto moves_it = [&, &job = job](const Migration* migration) {
      return !migration->status->ended() && model_.job_of(*migration) == &job;
    };
    if (waits || std::ranges::any_of(*vm.migrations, moves_it)) concerned.push_back(id);
  }
  return concerned;
}

// Fills in what is shown of a guest whose life has been decided.
void Judge::describe(const Vm& vm, Facts facts, Verdict& verdict) const {
  const VmObserved& seen = observed(vm);
  const HostObserved& host = observed(*seen.place.host);
  VmStatus& status = verdict.vm;
  const Life::Life life = status.recorded.life;
  status.moving = std::ranges::any_of(verdict.migrations, is_in_flight);
  status.has_image = (facts & kHasImage) != 0;
  status.runs_whole = (facts & kRunsWhole) != 0;
  for (const Copy& copy : seen.copies) {
    if (copy.host != seen.place.host) status.other_images.push_back(copy.host);
  }
  // The source's report that a move has completed can arrive before the destination's.
  const Copy* copy = seen.latest_copy();
  const bool just_arrived = copy && seen.whole_generation >= seen.place.generation &&
                            (copy->state == Guest::SPLIT || copy->state == Guest::INCOMING);
  status.verification = verification_of(vm, seen.verification, status.runs_whole || just_arrived);
  // The order to create is repeated only until the host has answered, since a guest that has died
  // since must not be created again. It goes only to the boot that was chosen, since a later boot
  // may answer orders that did not include it.
  status.awaits_creation = life == Life::CREATING && vm.intent->wish == VmIntent::Wish::kCreate &&
                           host.as_of < seen.place.learned_at &&
                           host.incarnation == seen.place.incarnation;
  const bool is_born = vm.status->recorded.life == Life::CREATING && life != Life::CREATING;
  status.born_batch = is_born ? model_.batch : vm.status->born_batch;

  const bool is_dealt_with = status.is_settled() || (life == Life::DELETING && !status.moving);
  const Answer suspicion = decide(Question::kSuspicion, facts | when(life == Life::ALIVE, kAlive) |
                                                            when(is_dealt_with, kSettled))
                               .answer;
  status.vanished = suspicion == Answer::kVanished;
  if (status.vanished) {
    status.suspicion = "no host that answers has it, but " +
                       (model_.cell->hosts_are_listed ? model_.cell->awaited
                                                      : "without a hosts file there may be others");
  } else if (suspicion == Answer::kOverdue) {
    const Host& silent = *overdue_host(vm, verdict);
    status.suspicion = describe_silence(silent.id, observed(silent).liveness) +
                       "; the guest will carry on if it returns";
  }

  // Show it as creating until the store records that it has run: until then the next leader could
  // say that it was never created.
  const bool unborn = life == Life::CREATING || model_.recorded_batch < status.born_batch;
  // The store may be old, so its word alone doesn't show that the guest is still being moved.
  const bool is_seen_moving = std::ranges::any_of(verdict.migrations, [](const auto& entry) {
    return is_in_flight(entry) && !is_only_stored(*entry.first);
  });
  status.state =
      !status.suspicion.empty() ? api::Vm::presumed_lost
      : life == Life::FAILED    ? api::Vm::failed
      : life == Life::LOST      ? (status.recorded.shut_down ? api::Vm::shut_down : api::Vm::lost)
      : life == Life::DELETING  ? api::Vm::deleting
      : unborn                  ? api::Vm::creating
      : is_seen_moving          ? api::Vm::migrating
      : is_reachable(host) && (status.runs_whole || just_arrived) ? state_with(copy->trouble)
                                                                  : api::Vm::unknown;
}

}  // namespace ferry::fleet
