#include "programs/controller/services/withdrawals.h"

#include <gtest/gtest.h>

#include "base/files.h"

namespace ferry::controller {
namespace {

constexpr std::chrono::sys_seconds kDate{1h};
const std::string kWithBob = "viewer bob 0123456789abcdef\n", kWithoutBob = "# nobody\n";

struct Controller {
  Controller(std::string called, const std::string& list) : name(std::move(called)) {
    install(list);
  }
  ~Controller() { std::filesystem::remove(file); }

  // Each has the same date, so that none prevails by it.
  void install(const std::string& list) {
    ASSERT_TRUE(write_file(file, list, Readers::kOwner));
    std::filesystem::last_write_time(file, std::chrono::file_clock::from_sys(kDate));
    ASSERT_TRUE(withdrawals.load_tokens(file));
  }

  bool takes_bob_beside(const Controller& other, bool is_alive = true) {
    Leadership leadership;
    auto& heartbeats = is_alive ? leadership.heartbeats : leadership.last_heartbeats;
    *heartbeats[other.name].mutable_access() = other.withdrawals.news();
    withdrawals.hear(leadership);
    return !tokens.get()->empty();
  }

  const std::string name;
  const std::string file = testing::TempDir() + name + "-tokens-" + std::to_string(::getpid());
  Latest<Tokens> tokens;
  OwnConcerns concerns;
  HostKeys keys{name, concerns};
  Withdrawals withdrawals{name, tokens, keys, concerns};
};

TEST(Withdrawals, ANewTokenNeedsOnlyOneListAndARemovedOneNeedsAll) {
  Controller c0("c0", kWithBob), c1("c1", kWithoutBob);
  EXPECT_TRUE(c0.takes_bob_beside(c1));
  c1.install(kWithBob);
  c1.install(kWithoutBob);
  c0.install(kWithBob);
  EXPECT_FALSE(c0.takes_bob_beside(c1));
  c1.install(kWithBob);
  EXPECT_TRUE(c0.takes_bob_beside(c1));
}

TEST(Withdrawals, ATokenThatWasRemovedBetweenTwoRunsIsWithdrawn) {
  Controller c0("c0", kWithBob), c1("c1", kWithoutBob);
  c1.withdrawals.recall(c0.withdrawals.news());
  EXPECT_FALSE(c0.takes_bob_beside(c1));
}

TEST(Withdrawals, AnOlderFileWithdrawsNothing) {
  Controller c0("c0", kWithBob), c1("c1", kWithoutBob);
  Access earlier_run = c0.withdrawals.news();
  earlier_run.set_tokens_written_at(earlier_run.tokens_written_at() + 1);
  c1.withdrawals.recall(earlier_run);
  EXPECT_TRUE(c0.takes_bob_beside(c1));
}

TEST(Withdrawals, ADeadControllersListCountsUntilOursIsInstalledAgain) {
  Controller c0("c0", kWithBob), c1("c1", kWithBob);
  c1.install(kWithoutBob);
  ASSERT_TRUE(c0.withdrawals.load_tokens(c0.file));
  EXPECT_FALSE(c0.takes_bob_beside(c1, /*is_alive=*/false));
  EXPECT_EQ(c0.concerns.news().own().concerns_size(), 1);
  c0.install(kWithBob);
  EXPECT_TRUE(c0.takes_bob_beside(c1, /*is_alive=*/false));
  EXPECT_EQ(c0.concerns.news().own().concerns_size(), 0);
}

}  // namespace
}  // namespace ferry::controller
