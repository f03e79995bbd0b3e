#include "core/fleet/decisions.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <array>

#include "base/files.h"

namespace ferry::fleet {
namespace {

using enum Answer;
using enum Question;

struct Case {
  const char* story;
  Question question;
  Facts facts;
  Answer answer;
};

constexpr Facts kNoTrace = kHostAnswered | kTrailEnded;

// One for each row of the table, in its order.
constexpr Case kCases[] = {
    {"its deletion is done", kLife, kUnwanted | kDeletionAsked | kNoTrace, kGone},
    {"it runs until it is deleted", kLife, kUnwanted | kDeletionAsked | kRunsWhole, kDeleting},
    {"the store says so, and its host is silent", kLife, kUnwanted, kDeleting},
    {"a stored deletion destroys nothing", kLife, kUnwanted | kHasImage | kRunsWhole, kLives},
    {"a host was wrongly called dead", kLife, kWasLost | kHasImage | kHasBothHalves, kLives},
    {"one half is not enough", kLife, kWasLost | kHasImage | kMoving, kLost},
    {"a failed creation is not a loss", kLife, kWasFailed | kNoTrace | kAccountedFor, kFailed},
    {"it never ran", kLife, kWasCreating | kNoTrace | kAccountedFor, kFailed},
    {"it ran, since it left an image", kLife, kWasCreating | kHasImage | kNoTrace | kAccountedFor,
     kLost},
    {"an old record, and a move", kLife, kWasFailed | kMoving, kFailed},
    {"its host has not answered", kLife, kWasCreating | kAccountedFor, kCreating},
    {"it may have moved to a silent host", kLife, kNoTrace | kHostOverdue, kLives},

    {"it is lost already", kSuspicion, kSettled | kNoTrace | kResyncOver, kNoSuspicion},
    {"no host that answers has it", kSuspicion, kAlive | kNoTrace | kResyncOver, kVanished},
    {"its host has long been silent", kSuspicion, kAlive | kAccountedFor | kHostOverdue, kOverdue},
    {"some hosts have yet to answer", kSuspicion, kAlive | kNoTrace, kNoSuspicion},

    {"an abort came too late", kEnding, kSaidCompleted | kAborting, kCompleted},
    {"the guest runs on at its source", kEnding, kSourceAborted | kMayCommit, kAborted},
    {"its retry moved the guest", kEnding, kOvertaken | kListed | kMayCommit, kAborted},
    {"its outcomes were lost", kEnding, kArrivedWhole | kKnownAsCause, kCompleted},
    {"it may have been its retry", kEnding, kArrivedWhole, kDropped},
    {"its source was cut off", kEnding, kGuestMovedOn | kListed | kListedCommitted, kCompleted},
    {"its destination still waits", kEnding, kGuestMovedOn | kListed, kAborted},
    {"only an old store tells of it", kEnding, kGuestMovedOn, kDropped},
    {"the order never arrived", kEnding, kSourceGaveUp | kMayCommit, kAborted},
    {"it was never let go", kEnding, kAborting | kListed, kAborted},
    {"an abort may come too late", kEnding, kAborting | kMayCommit | kListed, kInFlight},

    {"it was evacuated", kReboot, kInTouch | kSaysSafe, kSafe},
    {"its turn has come", kReboot, kInTouch | kSaysSafe | kInRoll | kTurnRecorded, kSafe},
    {"an uncordon is on its way", kReboot, kInTouch | kSaysSafe | kTurnRecorded | kMayReopen,
     kNotSafe},
};

TEST(Decisions, EachRowDecidesItsOwnCase) {
  ASSERT_EQ(std::size(kCases), rules().size());
  for (size_t row = 0; const Case& one : kCases) {
    const Rule& rule = decide(one.question, one.facts);
    EXPECT_EQ(&rule, &rules()[row++]) << one.story;
    EXPECT_EQ(rule.answer, one.answer) << one.story;
  }
}

// Promise 5's half in the controller, over every combination of the facts about a guest.
TEST(Decisions, AGuestIsNewlyLostOnlyOnProofAndNeverOnSilence) {
  for (Facts facts = 0; facts < kAlive; ++facts) {
    const Answer answer = decide(kLife, facts).answer;
    ASSERT_EQ(answer, decide(kLife, facts ^ kHostOverdue).answer);
    ASSERT_EQ(answer, decide(kLife, facts ^ kResyncOver).answer);
    if (answer != kLost || (facts & kWasLost) != 0) continue;
    ASSERT_EQ(facts & (kTrailEnded | kAccountedFor | kCouldThaw | kRunsWhole),
              kTrailEnded | kAccountedFor);
  }
}

// In the order of their enums.
constexpr std::array kQuestions{"life", "suspicion", "ending", "reboot"};
constexpr std::array kAnswers{"gone",
                              "deleting",
                              "alive",
                              "**lost**",
                              "failed",
                              "creating",
                              "none",
                              "**presumed lost**: vanished",
                              "**presumed lost**: overdue",
                              "**completed**",
                              "aborted",
                              "dropped",
                              "in flight",
                              "**safe**",
                              "not safe"};
constexpr std::array kFacts{"deletion asked",
                            "unwanted",
                            "was creating",
                            "was failed",
                            "was lost",
                            "has an image",
                            "moving",
                            "runs whole",
                            "has both halves",
                            "host answered",
                            "trail ended",
                            "could thaw",
                            "accounted for",
                            "resync over",
                            "host overdue",
                            "alive",
                            "settled",
                            "said completed",
                            "source aborted",
                            "overtaken",
                            "arrived whole",
                            "known as the cause",
                            "guest moved on",
                            "listed",
                            "listed as committed",
                            "source gave up",
                            "aborting",
                            "may commit",
                            "in touch",
                            "says safe",
                            "may reopen",
                            "in a roll",
                            "turn recorded"};

std::string words_for(Facts facts) {
  std::vector<const char*> words;
  for (size_t bit = 0; facts >> bit != 0; ++bit) {
    if ((facts >> bit & 1) != 0) words.push_back(kFacts.at(bit));
  }
  return fmt::format("{}", fmt::join(words, ", "));
}

TEST(Decisions, TheDocumentsShowThisTable) {
  std::string table;
  for (const Rule& rule : rules()) {
    table += fmt::format("| {} | {} | {} | {} |\n",
                         kQuestions.at(static_cast<size_t>(rule.question)), words_for(rule.all_of),
                         words_for(rule.none_of), kAnswers.at(static_cast<size_t>(rule.answer)));
  }
  EXPECT_TRUE(read_file(FERRY_DOCS "/internals/fleet.md").value().find(table) != std::string::npos)
      << table;
}

}  // namespace
}  // namespace ferry::fleet
