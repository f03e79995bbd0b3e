#include "core/fleet/model/decisions.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <array>
#include <set>

#include "base/files.h"

namespace ferry::fleet {
namespace {

// In the order of their enums.
constexpr std::array kLives{"alive",    "creating", "failed", "lost",
                            "deleting", "conflict", "deleted"};
constexpr std::array kFacts{"deletion asked", "contested",     "runs",        "nothing left",
                            "cannot run",     "accounted for", "both halves", "start asked"};

struct Case {
  const char* story;
  Life::Life was;
  Facts facts;
  Life::Life becomes;
};

constexpr Facts kNoTrace = kNothingLeft | kCannotRun | kAccountedFor;

constexpr Case kCases[] = {
    {"its deletion is done", Life::DELETING, kDeletionAsked | kNoTrace, Life::DELETED},
    {"it may run on a silent host", Life::DELETING, kDeletionAsked | kNothingLeft, Life::DELETING},
    {"it left nothing to wait for", Life::FAILED, kDeletionAsked, Life::DELETED},
    {"a liar can't stop a deletion", Life::DELETING, kDeletionAsked | kContested, Life::DELETING},
    {"neither claim is taken as true", Life::LOST, kContested | kRuns, Life::CONFLICT},
    {"nor is either host's loss of it", Life::CONFLICT, kContested | kNoTrace, Life::CONFLICT},
    {"a stored deletion destroys nothing that runs", Life::DELETING, kRuns, Life::ALIVE},
    {"a host was wrongly called dead", Life::LOST, kRuns, Life::ALIVE},
    {"a kept image is yet to be freed", Life::DELETING, kCannotRun | kAccountedFor, Life::DELETING},
    {"its owner starts it again", Life::LOST, kStartAsked, Life::CREATING},
    {"it never ran", Life::CREATING, kNoTrace, Life::FAILED},
    {"a failed creation is not a loss", Life::FAILED, kNoTrace, Life::FAILED},
    {"it ran, since it left an image", Life::CREATING, kCannotRun | kAccountedFor, Life::LOST},
    {"it is settled, and its host is silent", Life::CONFLICT, 0, Life::ALIVE},
    {"it may have moved to a silent host", Life::ALIVE, kNothingLeft | kCannotRun, Life::ALIVE},
    {"its halves only wait to hear each other", Life::LOST, kHasBothHalves, Life::ALIVE},
    {"one half is not enough", Life::LOST, kAccountedFor, Life::LOST},
};

TEST(Decisions, EachCaseGetsItsAnswer) {
  for (const Case& one : kCases) EXPECT_EQ(next_life(one.was, one.facts), one.becomes) << one.story;
}

TEST(Decisions, EachRowDecidesSomeCase) {
  std::set<const Rule*> deciding;
  for (const Case& one : kCases) {
    const auto first = std::ranges::find_if(rules(), [&](const Rule& rule) {
      return rule.was.value_or(one.was) == one.was && (one.facts & rule.all_of) == rule.all_of;
    });
    if (first != rules().end()) deciding.insert(&*first);
  }
  EXPECT_EQ(deciding.size(), rules().size());
}

// Promise 5's half in the controller, over every combination of the facts.
TEST(Decisions, AGuestIsNewlyLostOnlyOnProof) {
  for (int was = 0; was <= Life::Life_MAX; ++was) {
    for (Facts facts = 0; facts < 1U << kFacts.size(); ++facts) {
      if (was == Life::LOST || next_life(Life::Life(was), facts) != Life::LOST) continue;
      ASSERT_EQ(facts & ~kNothingLeft, kCannotRun | kAccountedFor);
    }
  }
}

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
    table += fmt::format("| {} | {} | {} |\n", rule.was ? kLives.at(*rule.was) : "",
                         words_for(rule.all_of), kLives.at(rule.becomes));
  }
  EXPECT_TRUE(read_file(FERRY_DOCS "/internals/fleet.md").value().find(table) != std::string::npos)
      << table;
}

// The compiler lets anybody read a status, but what is observed must not depend on one.
TEST(Decisions, TheObserverReadsNoStatus) {
  for (const std::string file : {"observer.cc", "observer_claims.cc", "observer_moves.cc"}) {
    const std::string code = read_file(FERRY_DOCS "/../src/core/fleet/observe/" + file).value();
    EXPECT_EQ(code.find("status"), std::string::npos) << file;
  }
}

}  // namespace
}  // namespace ferry::fleet
