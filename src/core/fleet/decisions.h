// The rules for lost, presumed lost, completed and safe to reboot, as one table. It knows nothing
// of hosts or reports: judge_guests.cc and judge_hosts.cc say when each fact holds.
// docs/internals/fleet.md shows the table and explains the facts, and a test keeps the two tables
// the same.
#pragma once

#include <cstdint>
#include <span>

namespace ferry::fleet {

using Facts = uint64_t;

enum Fact : Facts {
  // A guest.
  kDeletionAsked = 1ULL << 0,  // this leader was asked to delete it
  kUnwanted = 1ULL << 1,       // the same, or the store says that it is being deleted
  kWasCreating = 1ULL << 2,
  kWasFailed = 1ULL << 3,
  kWasLost = 1ULL << 4,
  kHasImage = 1ULL << 5,
  kMoving = 1ULL << 6,
  kRunsWhole = 1ULL << 7,
  kHasBothHalves = 1ULL << 8,  // it runs with pages missing, and its source still has them
  kHostAnswered = 1ULL << 9,   // its host has reported since it got there, or is proven dead
  // Host answered, and no image but a frozen one exists or is expected.
  kTrailEnded = 1ULL << 10,
  kCouldThaw = 1ULL << 11,     // a frozen image may yet be told to run
  kAccountedFor = 1ULL << 12,  // it can't have gone anywhere that we don't know of
  kResyncOver = 1ULL << 13,    // every host has answered, or the wait for them has run out
  kHostOverdue = 1ULL << 14,   // a host that it depends on has long been silent
  kAlive = 1ULL << 15,         // the answer to kLife was kLives
  kSettled = 1ULL << 16,

  // A migration.
  kSaidCompleted = 1ULL << 17,  // by either side
  kSourceAborted = 1ULL << 18,
  kOvertaken = 1ULL << 19,  // another migration started the guest's next generation
  kArrivedWhole = 1ULL << 20,
  kKnownAsCause = 1ULL << 21,  // the image names this migration, or we saw it commit
  kGuestMovedOn = 1ULL << 22,  // the guest has since made a further move
  kListed = 1ULL << 23,        // by either side
  kListedCommitted = 1ULL << 24,
  kSourceGaveUp = 1ULL << 25,  // the guest runs on there, and the source knows nothing of it
  kAborting = 1ULL << 26,
  kMayCommit = 1ULL << 27,  // we released it to commit, or an earlier leader may have

  // A host.
  kInTouch = 1ULL << 28,
  kSaysSafe = 1ULL << 29,
  kMayReopen = 1ULL << 30,  // an order to lift its cordon may be on its way
  kInRoll = 1ULL << 31,
  kTurnRecorded = 1ULL << 32,  // the store records that its turn to be patched has come
};

constexpr Facts when(bool holds, Fact fact) { return holds ? fact : Facts{0}; }

enum class Question { kLife, kSuspicion, kEnding, kReboot };

enum class Answer {
  // kLife
  kGone,
  kDeleting,
  kLives,
  kLost,
  kFailed,
  kCreating,
  // kSuspicion: the last two are shown as presumed lost
  kNoSuspicion,
  kVanished,
  kOverdue,
  // kEnding. A migration that stays in flight is lost with its guest, if is_beyond_hope().
  kCompleted,
  kAborted,
  kDropped,  // an old store or disk tells of it, and nobody is left who knows how it ended
  kInFlight,
  // kReboot
  kSafe,
  kNotSafe,
};

struct Rule {
  Question question;
  Facts all_of;
  Facts none_of;
  Answer answer;
};

std::span<const Rule> rules();

// The first of the question's rules that fits. Each question's last rule always fits.
const Rule& decide(Question question, Facts facts);

// No image of the guest runs, or ever can. This is the rule for `lost`.
bool is_beyond_hope(Facts guest);

}  // namespace ferry::fleet
