#include <gtest/gtest.h>

#include "core/migration/testing/pair.h"

namespace ferry::migration {
namespace {

// It is polled only when it has an input or has asked to be, as in the agent.
TEST(DestinationChannel, DialsAgainAtOnceIfABulkLaneNeverConnects) {
  constexpr uint64_t kPages = 8;
  DestinationRecord record{};
  Destination::prepare(record, testing::Pair::order_for(kPages), 1,
                       std::string(wire::kProofBytes, 's'));
  Time now{1000s};
  Destination destination(record, PageSet(kPages), PageSet(kPages), 1, {}, now);
  destination.on_prepared();
  destination.poll(now);
  const LaneId urgent{Epoch(1)};
  destination.on_lane_up(urgent, now);
  wire::Frame welcome{urgent.epoch};
  welcome.message.mutable_welcome()->set_agreed(true);
  ASSERT_FALSE(destination.on_frame(urgent, welcome, now));
  destination.poll(now);

  while (destination.is_current(urgent)) {
    now = destination.deadline();
    destination.on_bytes(urgent, now);
    destination.poll(now);
  }
  EXPECT_EQ(destination.epoch(), Epoch(2));
  EXPECT_NE(destination.deadline(), Time::max());
}

TEST(DestinationChannel, OnALongPathBulkLanesSayHelloOnTheWelcomeAndNotAfterThePageMap) {
  constexpr uint64_t kPages = 8;
  DestinationRecord record{};
  Destination::prepare(record, testing::Pair::order_for(kPages), 1,
                       std::string(wire::kProofBytes, 's'));
  const Time now{1000s};
  Destination destination(record, PageSet(kPages), PageSet(kPages), 1, {}, now);
  const LaneId urgent{Epoch(1)};
  const LaneId bulk{Epoch(1), 1};
  const auto greets_on_bulk = [&] {
    return std::ranges::any_of(destination.poll(now), [&](const Effect& effect) {
      const auto* sent = std::get_if<Send>(&effect);
      return sent != nullptr && sent->lane == bulk && sent->message.has_hello();
    });
  };
  destination.on_prepared();
  destination.poll(now);
  destination.on_lane_connected(urgent, now, 1s);
  destination.on_lane_up(urgent, now);
  destination.on_lane_up(bulk, now);
  EXPECT_FALSE(greets_on_bulk());
  wire::Frame welcome{urgent.epoch};
  welcome.message.mutable_welcome()->set_agreed(false);
  ASSERT_FALSE(destination.on_frame(urgent, welcome, now));
  EXPECT_TRUE(greets_on_bulk());
}

TEST(DestinationChannel, AWelcomeOnALaneThatHasNotSaidHelloIsABadFrame) {
  constexpr uint64_t kPages = 8;
  DestinationRecord record{};
  Destination::prepare(record, testing::Pair::order_for(kPages), 1,
                       std::string(wire::kProofBytes, 's'));
  const Time now{1000s};
  Destination destination(record, PageSet(kPages), PageSet(kPages), 1, {}, now);
  destination.on_prepared();
  destination.poll(now);
  const LaneId bulk{Epoch(1), 1};
  destination.on_lane_connected({bulk.epoch, kUrgentLane}, now, 1s);  // so bulk is dialled early
  destination.on_lane_up(bulk, now);
  wire::Frame welcome{bulk.epoch};
  welcome.message.mutable_welcome();
  ASSERT_FALSE(destination.on_frame(bulk, welcome, now));
  EXPECT_FALSE(destination.is_current(bulk));
}

TEST(DestinationChannel, AnAgentsDeathIsAPauseUnlessThereWasOneAlready) {
  constexpr uint64_t kPages = 8;
  DestinationRecord record{};
  Destination::prepare(record, testing::Pair::order_for(kPages), 1,
                       std::string(wire::kProofBytes, 's'));
  const Time now{1000s};
  std::optional<Destination> destination;
  const auto pauses_after_a_restart = [&] {
    destination.emplace(record, PageSet(kPages), PageSet(kPages), 1, Settings{}, now);
    return destination->report(now).pauses();
  };
  EXPECT_EQ(pauses_after_a_restart(), 0);
  destination->on_prepared();
  destination->poll(now);
  const LaneId urgent{Epoch(1)};
  destination->on_lane_up(urgent, now);
  wire::Frame welcome{urgent.epoch};
  welcome.message.mutable_welcome()->set_agreed(true);
  ASSERT_FALSE(destination->on_frame(urgent, welcome, now));

  EXPECT_EQ(pauses_after_a_restart(), 1);
  EXPECT_EQ(pauses_after_a_restart(), 1);
}

}  // namespace
}  // namespace ferry::migration
