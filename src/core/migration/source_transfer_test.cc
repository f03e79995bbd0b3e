#include <gtest/gtest.h>

#include "core/migration/testing/pair.h"

namespace ferry::migration {
namespace {

// A source whose bulk lane has a backlog, so that only heartbeats come on it.
class BackloggedLane : public ::testing::Test {
 protected:
  // Gives the pace that the last of a few fetches brought.
  std::optional<Pace> serve(const transport::LaneSample& sample) {
    const auto is_bulk_fetch = [](const testing::Packet& packet) {
      return packet.lane.index != kUrgentLane && packet.message.has_fetch();
    };
    EXPECT_TRUE(pair.run_until(is_bulk_fetch));
    lane = pair.packets.front().lane;
    wire::Frame fetch{lane.epoch, pair.packets.front().message};
    std::optional<Pace> pace;
    for (int i = 0; i < 4; ++i) {
      fetch.message.mutable_fetch()->set_id(fetch.message.fetch().id() + 1);
      pair.now += 10ms;
      pair.source->on_frame(lane, fetch, pair.now, sample);
      pace = new_pace();
    }
    return pace;
  }

  std::optional<Pace> after_a_heartbeat(Duration least) {
    pair.now += 250ms;
    wire::Frame heartbeat{lane.epoch};
    heartbeat.message.mutable_heartbeat();
    pair.source->on_frame({lane.epoch, kUrgentLane}, heartbeat, pair.now);
    pair.source->on_least_round_trip(lane, least, pair.now);
    pair.source->on_frame(lane, heartbeat, pair.now);
    return new_pace();
  }

  std::optional<Pace> new_pace() {
    std::optional<Pace> pace;
    for (const Effect& effect : pair.source->poll(pair.now)) {
      const auto* sent = std::get_if<Send>(&effect);
      if (sent != nullptr && sent->lane == lane && sent->pace) pace = sent->pace;
    }
    return pace;
  }

  testing::Pair pair{testing::Pair::order_for(4096)};
  LaneId lane;
};

TEST_F(BackloggedLane, LeavesBbrOnceItsPathProvesNear) {
  ASSERT_TRUE(serve({8 * kPageBytes, 0, 700ms, 700ms}).value().uses_bbr());
  for (int i = 0; i < 20; ++i) ASSERT_FALSE(after_a_heartbeat(700ms));
  EXPECT_FALSE(after_a_heartbeat(1ms).value().uses_bbr());
  EXPECT_FALSE(after_a_heartbeat(1ms));
}

TEST_F(BackloggedLane, LeavesBbrOnceItsLossesAreForgotten) {
  ASSERT_TRUE(serve({8 * kPageBytes, kPageBytes, 100us, 100us}).value().uses_bbr());
  for (int i = 0; i < 11; ++i) ASSERT_FALSE(after_a_heartbeat(100us));
  EXPECT_FALSE(after_a_heartbeat(100us).value().uses_bbr());
}

}  // namespace
}  // namespace ferry::migration
