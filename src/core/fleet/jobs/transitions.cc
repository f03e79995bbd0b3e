#include "core/fleet/jobs/transitions.h"

#include "base/check.h"
#include "core/fleet/jobs/guard.h"
#include "core/fleet/jobs/pending.h"
#include "core/fleet/jobs/symptoms.h"
#include "core/fleet/timing/timekeeper.h"

namespace ferry::fleet {
namespace {

using enum Attempt::Stage;
using Stages = uint32_t;

template <typename... Stage>
constexpr Stages any_of(Stage... stages) {
  return ((Stages{1} << stages) | ...);
}
constexpr Stages kAny = ~Stages{0};

// What becomes of all that is known about its patch.
enum Evidence {
  kKept,
  kDropped,
  kBegun,  // from here on it may have the patch, so this takes what it is to be compared with
};

struct Row {
  Turn turn;
  Stages from;
  Attempt::Stage to;
  Evidence evidence = kKept;
};

// A turn takes the first row that fits. That of a failed host also goes by where it failed.
// clang-format off
constexpr Row kRows[] = {
    {Turn::kJoin,            kAny,                                    kWaiting,     kDropped},
    {Turn::kBegin,           any_of(kWaiting),                        kEmptying},
    {Turn::kGiveBack,        any_of(kEmptying),                       kWaiting},
    {Turn::kRefill,          ~any_of(kWaiting, kEmptying),            kEmptying},
    {Turn::kEmptied,         kAny,                                    kEmptied},
    {Turn::kLatch,           any_of(kEmptying),                       kLatching},
    {Turn::kSaidSafe,        any_of(kLatching),                       kPatching,    kBegun},
    {Turn::kFoundPatched,    any_of(kWaiting),                        kWatched,     kBegun},
    {Turn::kFoundUntried,    any_of(kWaiting),                        kSoaking,     kBegun},
    {Turn::kFoundInPatch,    any_of(kWaiting, kEmptying, kLatching),  kChecking,    kBegun},
    {Turn::kRebootedUnasked, any_of(kPatching, kChecking),            kPatching},
    {Turn::kPatchEnded,      any_of(kPatching),                       kChecking},
    {Turn::kOpened,          any_of(kChecking),                       kSoaking},
    {Turn::kSoaked,          any_of(kSoaking),                        kProven},
    {Turn::kSoakedEmpty,     any_of(kSoaking, kWatched),              kSoakedEmpty},
    {Turn::kGaveWay,         any_of(kSoaking),                        kWatched},
    {Turn::kSoakAgain,       any_of(kSoakedEmpty),                    kSoaking},
    {Turn::kFail,            kAny,                                    kFailed},
    {Turn::kRetry,           any_of(kFailed),                         kEmptying,    kDropped},
    {Turn::kRetryAway,       any_of(kFailed),                         kPatching,    kDropped},
    {Turn::kUnskip,          any_of(kFailed),                         kWaiting,     kDropped},
    {Turn::kPardon,          any_of(kFailed, kWatched),               kWatched,     kDropped},
    {Turn::kPardon,          any_of(kFailed, kSoaking, kProven, kSoakedEmpty), kSoaking, kDropped},
};
// clang-format on

const Row& row_for(const Attempt& attempt, Turn turn) {
  const Stages is_in =
      any_of(attempt.stage, turn == Turn::kPardon ? attempt.reached() : attempt.stage);
  const Row* row = std::ranges::find_if(
      kRows, [&](const Row& one) { return one.turn == turn && (one.from & is_in) == is_in; });
  FERRY_CHECK(row != std::end(kRows));
  return *row;
}

Attempt::Baseline baseline_of(const Host& host) {
  const double shown = host.attempt().before.rate;
  return {.hardware = hardware_of(host),
          .abilities = abilities_of(host),
          .pages = host.status->recorded.memory_pages,
          .rate = shown > 0 ? shown : host.report->link_mbit() * 1e6 / 8};
}

void note_for_report(const Host& host, Attempt& attempt, const Row& row) {
  Attempt::ForReport& notes = attempt.for_report;
  notes.was_canary |= attempt.is_canary && attempt.may_have_patch();
  if (row.turn == Turn::kJoin) notes = {};
  const HostFacts& facts = host.status->recorded;
  if (!notes.level && row.to < kPatching && facts.incarnation != 0) notes.level = facts.level;
}

}  // namespace

void transition(Model& model, const Host& host, Turn turn) {
  HostIntent& intent = model.edit(host);
  Attempt& attempt = intent.attempt;
  // A host that has gained the level since it joined was patched at a time that the store has lost.
  if (turn == Turn::kFoundPatched &&
      (has_untried_patch(host) || attempt.first_level != host.report->patch_level())) {
    turn = Turn::kFoundUntried;
  }
  const Row& row = row_for(attempt, turn);

  note_for_report(host, attempt, row);
  if (turn == Turn::kJoin) attempt.before.rate = 0;
  if (row.evidence != kKept) attempt.patch_began_at = 0;
  // A host that was retried while away is still compared with what it was before its first run.
  if (row.evidence == kBegun && !attempt.visit.awaits_room) attempt.before = baseline_of(host);
  if (row.evidence == kBegun && row.to != kWatched) intent.uncleared_by.clear();
  if (turn == Turn::kSaidSafe || row.to == kProven) intent.untried_level.reset();
  if (row.to == kLatching || row.to == kPatching || row.to == kSoaking) {
    intent.turned_at = std::max(model.unix_time(), intent.turned_at + 1e-3);
  }
  if (row.evidence != kKept) {
    host.watch = {};
    host.plan = {};
  }
  if (row.evidence != kKept || row.to <= kPatching) attempt.findings = {};
  if (row.to == kFailed) {
    attempt.failed_in = attempt.reached();
    ++attempt.number;
  }
  if (row.to == kWaiting || row.to == kWatched || row.to == kFailed) attempt.is_canary = false;
  if (row.to == kEmptying) cancel_reopening(intent);

  const bool stays_done =
      attempt.phase() == Phase::DONE && Attempt::phase_of(row.to) == Phase::DONE;
  const bool is_yet_to_run =
      turn == Turn::kRefill || turn == Turn::kLatch || turn == Turn::kRebootedUnasked;
  if (!stays_done) {
    attempt.visit = {
        .boot = host.status->recorded.incarnation,
        .batch = model.batch,
        .since = model.awake(),
        .awaits_room = turn == Turn::kRetryAway || (is_yet_to_run && attempt.visit.awaits_room),
        .vouched = row.to == kChecking ? attempt.visit.vouched : std::nullopt};
  }
  attempt.stage = row.to;
  Timekeeper(model).note_stage(host);
  if (const Job* job = model.job_of(host)) note_level(model, *job, host);
}

void fail_host(Model& model, const Host& host, const std::string& failure, Blame blame) {
  transition(model, host, Turn::kFail);
  HostIntent& intent = model.edit(host);
  intent.attempt.visit.failure = {failure, blame};
  intent.holds.place(Hold::kFailure, model.unix_time(), failure, blame);
  cancel_reopening(intent);
  model.announce("host", "failed", host.name() + " failed: " + failure).set_host(host.name());
}

}  // namespace ferry::fleet
