#include "core/transport/rations.h"

#include <gtest/gtest.h>

namespace ferry::transport {
namespace {

class RationsTest : public ::testing::Test {
 protected:
  // Every 10 ms, each path answers a fetch. The bad one sends half of its bytes twice.
  void run(Duration duration) {
    for (const Time end = now + duration; now < end; now += 10ms) {
      rations.on_sample("bad", {.delivered_bytes = kPageBytes, .lost_bytes = kPageBytes}, 2, now);
      const double rate = rations.of("good", now).ration.rate(now).value_or(100e6);
      const auto bytes = std::max(static_cast<uint64_t>(rate / 100), kPageBytes);
      rations.on_sample("good", {.delivered_bytes = bytes}, 2, now);
    }
  }

  bool is_rationed(const std::string& path) {
    return rations.of(path, now).ration.rate(now).has_value();
  }

  Time now{1000s};
  Rations rations;
};

TEST_F(RationsTest, PathsThatResumeTogetherShareOneLimit) {
  rations.on_resumed("good", now);
  rations.on_resumed("bad", now);
  EXPECT_EQ(&rations.of("good", now), &rations.of("bad", now));
}

TEST_F(RationsTest, OnePathsLossesDoNotRationAnother) {
  for (int step = 0; step < 100; ++step) {
    run(10ms);
    EXPECT_FALSE(is_rationed("good"));
  }
  EXPECT_TRUE(is_rationed("bad"));
}

TEST_F(RationsTest, AHealthyPathSoonLeavesThePool) {
  run(1s);
  rations.on_resumed("good", now);
  EXPECT_TRUE(is_rationed("good"));
  run(200ms);
  EXPECT_FALSE(is_rationed("good"));
  EXPECT_TRUE(is_rationed("bad"));
}

TEST_F(RationsTest, ALossEndsATrial) {
  run(1s);
  rations.on_resumed("good", now);
  run(40ms);
  ASSERT_NE(&rations.of("good", now), &rations.of("bad", now));
  rations.on_sample("good", {.lost_bytes = 1}, 1, now);
  EXPECT_EQ(&rations.of("good", now), &rations.of("bad", now));
}

}  // namespace
}  // namespace ferry::transport
