#include "core/fleet/decisions.h"

#include "base/check.h"

namespace ferry::fleet {
namespace {

using enum Question;
using enum Answer;

constexpr Rule kLoss{kLife, kTrailEnded | kAccountedFor, kCouldThaw, kLost};

// Silence proves nothing, so no rule that ends in kLost, kFailed, kCompleted or kSafe uses it.
// clang-format off
constexpr Rule kRules[] = {
  // question   if all of these hold              and none of these                  answer
  {kLife,       kUnwanted | kHostAnswered,        kHasImage | kMoving,               kGone},
  {kLife,       kDeletionAsked,                   0,                                 kDeleting},
  {kLife,       kUnwanted,                        kHasImage,                         kDeleting},
  {kLife,       kRunsWhole,                       0,                                 kLives},
  {kLife,       kWasLost | kHasBothHalves,        0,                                 kLives},
  {kLife,       kWasLost,                         0,                                 kLost},
  {kLife,       kWasFailed,                       kMoving,                           kFailed},
  {kLife,       kWasCreating | kLoss.all_of,      kHasImage | kMoving,               kFailed},
  kLoss,
  {kLife,       kWasFailed,                       0,                                 kFailed},
  {kLife,       kWasCreating,                     0,                                 kCreating},
  {kLife,       0,                                0,                                 kLives},

  {kSuspicion,  kSettled,                         0,                                 kNoSuspicion},
  {kSuspicion,  kTrailEnded | kResyncOver,        kAccountedFor,                     kVanished},
  {kSuspicion,  kAlive | kHostOverdue,            0,                                 kOverdue},
  {kSuspicion,  0,                                0,                                 kNoSuspicion},

  {kEnding,     kSaidCompleted,                   0,                                 kCompleted},
  {kEnding,     kSourceAborted,                   0,                                 kAborted},
  {kEnding,     kOvertaken,                       0,                                 kAborted},
  {kEnding,     kArrivedWhole | kKnownAsCause,    0,                                 kCompleted},
  {kEnding,     kArrivedWhole,                    0,                                 kDropped},
  {kEnding,     kGuestMovedOn | kListedCommitted, 0,                                 kCompleted},
  {kEnding,     kGuestMovedOn | kListed,          0,                                 kAborted},
  {kEnding,     kGuestMovedOn,                    0,                                 kDropped},
  {kEnding,     kSourceGaveUp,                    0,                                 kAborted},
  {kEnding,     kAborting,                        kMayCommit,                        kAborted},
  {kEnding,     0,                                0,                                 kInFlight},

  {kReboot,     kInTouch | kSaysSafe,             kMayReopen | kInRoll,              kSafe},
  {kReboot,     kInTouch | kSaysSafe | kTurnRecorded, kMayReopen,                    kSafe},
  {kReboot,     0,                                0,                                 kNotSafe},
};
// clang-format on

bool fits(const Rule& rule, Facts facts) {
  return (facts & rule.all_of) == rule.all_of && (facts & rule.none_of) == 0;
}

}  // namespace

std::span<const Rule> rules() { return kRules; }

const Rule& decide(Question question, Facts facts) {
  for (const Rule& rule : kRules) {
    if (rule.question == question && fits(rule, facts)) return rule;
  }
  check_failed("every question has a rule that always fits", __FILE__, __LINE__);
}

bool is_beyond_hope(Facts guest) { return fits(kLoss, guest); }

}  // namespace ferry::fleet
