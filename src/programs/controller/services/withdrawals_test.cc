#include "programs/controller/services/withdrawals.h"

#include <gtest/gtest.h>

#include "base/files.h"

namespace ferry::controller {
namespace {

TEST(Withdrawals, ARemovalThatIsSeenCountsWhateverItsDate) {
  Latest<Tokens> tokens;
  OwnConcerns concerns;
  HostKeys keys("c0", concerns);
  Withdrawals withdrawals("c0", tokens, keys, concerns);
  const std::string file = testing::TempDir() + "tokens-" + std::to_string(::getpid());
  ASSERT_TRUE(write_file(file, "viewer bob 0123456789abcdef\n", Readers::kOwner));
  ASSERT_TRUE(withdrawals.load_tokens(file));
  std::filesystem::remove(file);

  Leadership leadership{.lease_end = Time::max()};
  Access& others = *leadership.heartbeats["c1"].mutable_access() = withdrawals.news();
  withdrawals.hear(leadership);
  EXPECT_EQ(tokens.get()->begin()->second.missing_at, "");

  others.clear_tokens();
  others.set_tokens_written_at(1);
  withdrawals.hear(leadership);
  EXPECT_EQ(tokens.get()->begin()->second.missing_at, "c1");
}

}  // namespace
}  // namespace ferry::controller
