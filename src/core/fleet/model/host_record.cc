#include "core/fleet/model/host_record.h"

namespace ferry::fleet {
namespace {

using Record = records::Host;

constexpr char kCordonOfNoReason[] = "an operator cordoned it";

// A record has a stage as its phase and its trial.
constexpr std::pair<Attempt::Stage, Record::Trial> kTrials[] = {
    {Attempt::kEmptied, Record::UNPATCHED},        {Attempt::kPatching, Record::FLASHED},
    {Attempt::kChecking, Record::FLASHED},         {Attempt::kWatched, Record::WATCHED},
    {Attempt::kSoaking, Record::SOAKING},          {Attempt::kProven, Record::PROVEN},
    {Attempt::kSoakedEmpty, Record::SOAKED_EMPTY},
};

Record::Trial trial_in(Attempt::Stage stage) {
  const auto* row = std::ranges::find(kTrials, stage, [](const auto& one) { return one.first; });
  return row == std::end(kTrials) ? Record::UNPATCHED : row->second;
}

Attempt::Stage stage_in(const Record& record) {
  for (int index = Attempt::kWaiting; index < Attempt::kFailed; ++index) {
    const auto stage = static_cast<Attempt::Stage>(index);
    if (Attempt::phase_of(stage) != record.phase()) continue;
    if (record.phase() != Record::DONE || trial_in(stage) == record.trial()) return stage;
  }
  return record.phase() == Record::DONE ? Attempt::kSoaking : Attempt::kFailed;
}

Attempt::Stage stage_of_failure_in(const Record& record) {
  const auto* row =
      std::ranges::find(kTrials, record.trial(), [](const auto& one) { return one.second; });
  return row == std::end(kTrials) ? Attempt::kPatching : row->first;
}

// A record may keep this mark through a later failure, which is then counted.
Blame blame_in(const Record& record) {
  const bool is_blameless =
      record.has_blameless_attempt() && record.blameless_attempt() == record.times_failed();
  return is_blameless ? Blame::kSomethingElse : Blame::kPatch;
}

// `cordoned` stands for an operator or for a failure, and a cordon of 0.2 has no reason. The
// failure of a host that is not cordoned has been lifted, unless its phase shows a retry.
Holds holds_in(const Record& record) {
  const std::string& failure = record.patch_failure();
  const std::string& reason = record.cordon_reason();
  Hold cordon{.stamp = record.changed_at().cordon()};
  if (record.cordoned() && (!reason.empty() || failure.empty())) {
    cordon = {true, cordon.stamp, reason.empty() ? kCordonOfNoReason : reason};
  }
  Hold failed{.stamp = record.changed_at().patch_failure()};
  if (!failure.empty() && (record.cordoned() || record.phase() != Record::FAILED)) {
    failed = {true, failed.stamp, failure, blame_in(record)};
  }
  Holds holds;
  holds.take(Hold::kOperator, cordon);
  holds.take(Hold::kEvacuation, {record.evacuated(), record.changed_at().evacuated()});
  holds.take(Hold::kFailure, failed);
  return holds;
}

void write_holds(const Holds& holds, const Attempt& attempt, Record& record) {
  const Hold& failed = holds[Hold::kFailure];
  // Meanwhile `cordoned` stands only for an operator: see holds_in().
  const bool is_patched_again = attempt.stage == Attempt::kLatching ||
                                attempt.stage == Attempt::kPatching ||
                                attempt.stage == Attempt::kChecking;
  record.set_cordoned(holds.has(Hold::kOperator) || (failed.is_set && !is_patched_again));
  record.set_cordon_reason(holds[Hold::kOperator].reason);
  record.set_evacuated(holds.has(Hold::kEvacuation));

  const Failure failure =
      failed.is_set ? Failure{failed.reason, failed.blame} : attempt.visit.failure;
  record.set_patch_failure(failure.reason);
  record.clear_blameless_attempt();
  if (failure.blame != Blame::kPatch) record.set_blameless_attempt(attempt.number);

  Record::ChangedAt& stamps = *record.mutable_changed_at();
  stamps.set_cordon(std::max(holds[Hold::kOperator].stamp, failed.stamp));
  stamps.set_evacuated(holds[Hold::kEvacuation].stamp);
  stamps.set_patch_failure(failed.stamp);
}

Attempt attempt_in(const Record& record) {
  Attempt attempt{.number = record.times_failed(),
                  .job = record.job(),
                  .first_level = record.patch_level(),
                  .stage = stage_in(record),
                  .is_canary = record.canary(),
                  .patch_began_at = record.patch_began_at(),
                  .visit = {.boot = record.phase_incarnation(),
                            .awaits_room = record.awaits_room(),
                            .is_skipped = record.skipped()},
                  .before = {record.hardware(), record.abilities_before(), record.pages_before(),
                             record.rate_before()},
                  .findings = {.had_level = record.had_level(),
                               .is_slow = record.slow(),
                               .had_mishap = record.had_mishap(),
                               .fell_silent_alone = record.fell_silent_alone(),
                               .is_silent_alone = record.is_silent_alone(),
                               .is_silent_unexplained = record.is_silent_unexplained(),
                               .is_away_with_rack = record.is_away_with_rack(),
                               .is_set_aside = record.is_set_aside(),
                               .guests_hung_together = record.guests_hung_together(),
                               .hung_guest = record.hung_guest(),
                               .reboots = {record.reboots().begin(), record.reboots().end()}}};
  attempt.visit.repeats = record.patch_repeats();
  attempt.before.rate_is_of_peers = record.rate_is_of_peers();
  Attempt::Findings& findings = attempt.findings;
  findings.failed_arrivals = {record.failed_arrivals().begin(), record.failed_arrivals().end()};
  findings.best_rate = record.rate_since();
  findings.untimed_pages = record.untimed_pages();
  findings.slow_moves = {.peers = {record.slow_peers().begin(), record.slow_peers().end()},
                         .rate = record.slow_rate(),
                         .shares = record.slow_shares()};
  attempt.for_report = {std::nullopt, record.was_canary(), record.pardoned_failure()};
  if (record.has_level_for_report()) attempt.for_report.level = record.level_for_report();
  if (record.has_vouched()) attempt.visit.vouched = record.vouched();
  if (attempt.stage == Attempt::kFailed) {
    attempt.failed_in = stage_of_failure_in(record);
    attempt.visit.failure = {record.patch_failure(), blame_in(record)};
  }
  return attempt;
}

void write_attempt(const Attempt& attempt, Record& record) {
  record.set_times_failed(attempt.number);
  record.set_job(attempt.job);
  record.set_patch_level(attempt.first_level);
  record.set_phase(attempt.phase());
  record.set_trial(trial_in(attempt.reached()));
  record.set_canary(attempt.is_canary);
  record.set_patch_began_at(attempt.patch_began_at);

  record.set_phase_incarnation(attempt.visit.boot);
  record.set_awaits_room(attempt.visit.awaits_room);
  record.set_skipped(attempt.visit.is_skipped);
  record.set_patch_repeats(attempt.visit.repeats);
  record.clear_vouched();
  if (attempt.visit.vouched) *record.mutable_vouched() = *attempt.visit.vouched;

  record.clear_level_for_report();
  if (attempt.for_report.level) record.set_level_for_report(*attempt.for_report.level);
  record.set_was_canary(attempt.for_report.was_canary);
  record.set_pardoned_failure(attempt.for_report.pardoned_failure);

  record.set_hardware(attempt.before.hardware);
  record.set_abilities_before(attempt.before.abilities);
  record.set_pages_before(attempt.before.pages);
  record.set_rate_before(attempt.before.rate);
  record.set_rate_is_of_peers(attempt.before.rate_is_of_peers);

  const Attempt::Findings& findings = attempt.findings;
  record.set_had_level(findings.had_level);
  record.set_slow(findings.is_slow);
  record.set_had_mishap(findings.had_mishap);
  record.set_fell_silent_alone(findings.fell_silent_alone);
  record.set_is_silent_alone(findings.is_silent_alone);
  record.set_is_silent_unexplained(findings.is_silent_unexplained);
  record.set_is_away_with_rack(findings.is_away_with_rack);
  record.set_is_set_aside(findings.is_set_aside);
  record.set_guests_hung_together(findings.guests_hung_together);
  record.set_hung_guest(findings.hung_guest);
  *record.mutable_reboots() = {findings.reboots.begin(), findings.reboots.end()};
  *record.mutable_failed_arrivals() = {findings.failed_arrivals.begin(),
                                       findings.failed_arrivals.end()};
  record.set_rate_since(findings.best_rate);
  record.set_untimed_pages(findings.untimed_pages);
  const Attempt::Findings::SlowMoves& slow = findings.slow_moves;
  *record.mutable_slow_peers() = {slow.peers.begin(), slow.peers.end()};
  record.set_slow_rate(slow.rate);
  record.set_slow_shares(slow.shares);
}

// These two are observed and not intended, but are settled like holds.
void take_over_verdicts(const Record& from, Record& to) {
  const Record::ChangedAt& theirs = from.changed_at();
  Record::ChangedAt& ours = *to.mutable_changed_at();
  if (Hold{from.quarantined(), theirs.quarantined()}.outranks(ours.quarantined())) {
    to.set_quarantined(from.quarantined());
    ours.set_quarantined(theirs.quarantined());
  }
  if (Hold{from.declared_dead(), theirs.declared_dead()}.outranks(ours.declared_dead())) {
    to.set_declared_dead(from.declared_dead());
    ours.set_declared_dead(theirs.declared_dead());
  }
}

bool has_cordon_unseen_by(const Record& record, const Record& other) {
  return std::ranges::any_of(record.cordons_seen(), [&](const auto& placed) {
    const auto seen = other.cordons_seen().find(placed.first);
    return seen == other.cordons_seen().end() || seen->second < placed.second;
  });
}

}  // namespace

HostIntent read_intent(const Record& record) {
  HostIntent intent{.name = record.name(),
                    .holds = holds_in(record),
                    .attempt = attempt_in(record),
                    .closed_at = record.closed_at(),
                    .awaits_date = record.awaits_date(),
                    .uncleared_by = record.uncleared_by()};
  intent.turned_at = record.turned_at();
  if (record.has_untried_level()) intent.untried_level = record.untried_level();
  if (record.has_reopening()) intent.reopening = record.reopening();
  if (record.has_doomed_boot()) intent.doomed_boot = record.doomed_boot();
  return intent;
}

void write_intent(const HostIntent& intent, Record& record) {
  record.set_name(intent.name);
  write_holds(intent.holds, intent.attempt, record);
  write_attempt(intent.attempt, record);
  record.set_closed_at(intent.closed_at);
  record.set_awaits_date(intent.awaits_date);
  record.set_uncleared_by(intent.uncleared_by);
  record.set_turned_at(intent.turned_at);
  record.clear_untried_level();
  if (intent.untried_level) record.set_untried_level(*intent.untried_level);
  record.clear_reopening();
  if (intent.reopening) *record.mutable_reopening() = *intent.reopening;
  if (intent.doomed_boot) record.set_doomed_boot(*intent.doomed_boot);
}

void take_over_holds(const Record& from, Record& to) {
  const HostIntent theirs = read_intent(from);
  HostIntent ours = read_intent(to);
  bool is_ours_later = to.changed_at().quarantined() > from.changed_at().quarantined() ||
                       to.changed_at().declared_dead() > from.changed_at().declared_dead();
  take_over_verdicts(from, to);
  // Two cells' clocks may differ, so an uncordon lifts only the cordons that its cell had seen.
  Hold unseen = has_cordon_unseen_by(from, to) ? theirs.holds[Hold::kOperator] : Hold();
  if (!unseen.is_set && has_cordon_unseen_by(to, from)) unseen = ours.holds[Hold::kOperator];
  for (const auto& [cell, stamp] : from.cordons_seen()) {
    double& seen = (*to.mutable_cordons_seen())[cell];
    seen = std::max(seen, stamp);
  }
  for (const Hold::Owner owner : Holds::kOwners) {
    is_ours_later |= ours.holds[owner].stamp > theirs.holds[owner].stamp;
    if (!ours.holds.take(owner, theirs.holds[owner]) || owner != Hold::kFailure) continue;
    ours.attempt.visit.failure = {};  // the hold tells of it, if it is set
    if (ours.holds.has(owner) && theirs.attempt.stage == Attempt::kFailed) {
      // So that it is not called safe to reboot here either.
      ours.attempt.failed_in = ours.attempt.reached();
      ours.attempt.stage = Attempt::kFailed;
    }
  }
  if (unseen.is_set && !ours.holds.has(Hold::kOperator)) {
    ours.holds.place(Hold::kOperator, unseen.stamp, unseen.reason);
  }
  ours.closed_at = std::max(ours.closed_at, theirs.closed_at);
  if (ours.holds.any() || to.quarantined() || to.declared_dead()) {
    ours.reopening.reset();
  } else if (theirs.reopening && !is_ours_later) {
    // Each cell counts its own terms, so this can't open a host that was called safe.
    ours.reopening = theirs.reopening;
    ours.reopening->clear_term();
    ours.reopening->clear_sequence();
  }
  write_intent(ours, to);
}

}  // namespace ferry::fleet
