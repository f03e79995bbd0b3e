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

// A destination with a made-up source, on a host whose budget it shares.
struct Arrival {
  Arrival(const transport::Budget& budget, uint64_t pages, Duration round_trip) {
    Destination::prepare(record, testing::Pair::order_for(pages, wire::HYBRID), 1,
                         std::string(wire::kProofBytes, 's'));
    destination.emplace(record, PageSet(pages), PageSet(pages), 2, Settings{}, now, nullptr,
                        &budget);
    destination->on_prepared();
    destination->poll(now);
    destination->on_lane_connected({Epoch(1)}, now, round_trip);
    destination->on_lane_up({Epoch(1)}, now);
    wire::LaneMessage welcome;
    welcome.mutable_welcome()->set_agreed(true);
    for (const Effect& effect : hear(welcome)) {
      const auto* dial = std::get_if<Dial>(&effect);
      if (dial == nullptr) continue;
      destination->on_lane_up(dial->lane, now);
      ++bulk_lanes;
    }
  }

  Effects hear(const wire::LaneMessage& message) {
    EXPECT_FALSE(destination->on_frame({Epoch(1)}, {Epoch(1), message}, now));
    return destination->poll(now);
  }

  const Time now{1000s};
  DestinationRecord record{};
  std::optional<Destination> destination;
  uint32_t bulk_lanes = 0;
};

TEST(DestinationChannel, DialsTheLanesThatItTakesToFillAFarPath) {
  const auto lanes = [](uint32_t link_mbit, uint64_t mib, Duration round_trip) {
    const transport::Budget budget(link_mbit);
    return Arrival(budget, mib * kMiB / kPageBytes, round_trip).bulk_lanes;
  };
  EXPECT_EQ(lanes(1000, 2048, 1ms), 2);
  EXPECT_EQ(lanes(1000, 2048, 60ms), 4);
  EXPECT_EQ(lanes(1000, 2048, 150ms), 8);
  EXPECT_EQ(lanes(100, 2048, 150ms), 2);
  EXPECT_EQ(lanes(1000, 64, 150ms), 2) << "so small a guest is not worth more handshakes";
}

TEST(DestinationChannel, BothEndsWaitLongerWhileEitherIsOverworked) {
  for (const wire::Role role : {wire::SOURCE, wire::DESTINATION}) {
    testing::Pair pair(testing::Pair::order_for(4096));
    ASSERT_TRUE(pair.run_until([&](const testing::Packet&) { return pair.runs_on_destination; }));
    Side& side = role == wire::SOURCE ? static_cast<Side&>(*pair.source) : *pair.destination;
    side.on_overworked(pair.now);
    pair.poll();
    ASSERT_TRUE(pair.run_until(
        [](const testing::Packet& packet) { return packet.message.heartbeat().overworked(); }));
    pair.deliver();
    pair.dials_connect = false;
    pair.wait(4s);
    EXPECT_EQ(pair.source_record.pauses + pair.destination_record.pauses, 0U);
    pair.wait(3s);
    EXPECT_EQ(pair.source_record.pauses + pair.destination_record.pauses, 2U);
  }
}

TEST(DestinationChannel, AHostWhoseEveryTimerIsLateStillGivesUpASilentChannel) {
  testing::Pair pair(testing::Pair::order_for(4096));
  ASSERT_TRUE(pair.run_until([&](const testing::Packet&) { return pair.runs_on_destination; }));
  for (Duration waited{}; waited < 8s; waited += 600ms) {
    pair.source->on_overworked(pair.now + waited);
    pair.source->poll(pair.now + waited);
    EXPECT_TRUE(waited >= 6s || pair.source_record.pauses == 0);
  }
  EXPECT_EQ(pair.source_record.pauses, 1U);
}

TEST(DestinationChannel, AnOverworkedMoveThatWaitsForItsTurnPingsOnceHeartbeatsCease) {
  testing::Pair pair(testing::Pair::order_for(4096));
  pair.source->hold_handover(true);
  pair.run(1s);
  pair.source->on_overworked(pair.now);
  pair.destination->on_overworked(pair.now);
  pair.run(1s);
  const auto has_pinged = [&] {
    return std::ranges::any_of(pair.packets, [](const testing::Packet& packet) {
      return packet.to == wire::SOURCE && packet.message.has_ping();
    });
  };
  pair.wait(500ms);
  EXPECT_FALSE(has_pinged());
  pair.wait(2s);
  EXPECT_TRUE(has_pinged());
}

TEST(DestinationChannel, AHostThatWasStoppedGetsTimeToReadAfterEachStop) {
  testing::Pair pair(testing::Pair::order_for(4096));
  ASSERT_TRUE(pair.run_until([&](const testing::Packet&) { return pair.runs_on_destination; }));
  for (const Duration stop : {60s, 120s}) {
    pair.source->poll(pair.now + stop);
    pair.source->poll(pair.now + stop + 400ms);
    for (uint32_t lane = 0; lane < kMaxLanes; ++lane) {
      pair.source->on_bytes({pair.source->epoch(), lane}, pair.now + stop + 400ms);
    }
  }
  EXPECT_EQ(pair.source_record.pauses, 0U);
}

TEST(DestinationChannel, AnOverworkedHostKeepsADialThatMayBeWaitingForItsTurn) {
  constexpr uint64_t kPages = 8;
  for (const bool overworked : {false, true}) {
    DestinationRecord record{};
    Destination::prepare(record, testing::Pair::order_for(kPages), 1,
                         std::string(wire::kProofBytes, 's'));
    const Time start{1000s};
    Destination destination(record, PageSet(kPages), PageSet(kPages), 1, {}, start);
    destination.on_prepared();
    if (overworked) destination.on_overworked(start);
    destination.poll(start);
    destination.poll(start + 4s);
    EXPECT_EQ(destination.epoch(), Epoch(overworked ? 1 : 2));
  }
}

TEST(DestinationChannel, ADialWaitsForItsLateThreadButNotForEver) {
  constexpr uint64_t kPages = 8;
  DestinationRecord record{};
  Destination::prepare(record, testing::Pair::order_for(kPages), 1,
                       std::string(wire::kProofBytes, 's'));
  const Time start{1000s};
  Destination destination(record, PageSet(kPages), PageSet(kPages), 1, {}, start);
  destination.on_prepared();
  for (Time now = start; now <= start + 5s; now += 1s) {
    destination.on_dialer_late(now);
    destination.poll(now);
    EXPECT_EQ(destination.epoch(), Epoch(now < start + 5s ? 1 : 2));
  }
}

TEST(DestinationChannel, APrecopyResumesOnItsUrgentLaneAndIsHandedOverWithAllOfThem) {
  testing::Pair pair(testing::Pair::order_for(256, wire::HYBRID));
  const auto is_answer = [](const testing::Packet& packet) { return !packet.pages.empty(); };
  ASSERT_TRUE(pair.run_until(is_answer));
  pair.dials_connect = false;
  pair.wait(3s);
  pair.packets.clear();
  pair.dials_connect = true;

  ASSERT_TRUE(pair.run_until([&](const testing::Packet& packet) {
    EXPECT_EQ(packet.lane.index, kUrgentLane);
    EXPECT_TRUE(packet.message.ping().padding().empty());
    return is_answer(packet);
  }));
  for (uint64_t page = 0; page < 256; ++page) pair.touch(page, 7);
  bool proved = false;
  ASSERT_TRUE(pair.run_until([&](const testing::Packet& packet) {
    proved |= packet.to == wire::DESTINATION && !packet.message.pong().padding().empty();
    return packet.message.has_ready();
  }));
  EXPECT_TRUE(proved);
  EXPECT_TRUE(pair.is_connected({pair.destination->epoch(), 1}));
  pair.run();
  EXPECT_TRUE(pair.runs_on_destination && pair.destination_has_it_all());
}

void cut_for_a_while(testing::Pair& pair) {
  ASSERT_TRUE(pair.run_until([](const testing::Packet& packet) { return !packet.pages.empty(); }));
  pair.dials_connect = false;
  pair.wait(3s);
  pair.packets.clear();
  pair.dials_connect = true;
}

TEST(DestinationChannel, AResumesFirstPageNeedsNoFetchButTheHello) {
  for (const wire::Mode mode : {wire::POSTCOPY, wire::HYBRID}) {
    testing::Pair pair(testing::Pair::order_for(256, mode));
    cut_for_a_while(pair);
    if (mode == wire::POSTCOPY) pair.destination->on_overworked(pair.now);
    ASSERT_TRUE(pair.run_until([](const testing::Packet& packet) {
      EXPECT_FALSE(packet.message.has_fetch());
      return packet.pages.size() == 1;
    }));
    if (mode == wire::HYBRID) {
      for (uint64_t page = 0; page < 256; ++page) pair.touch(page, 7);
    }
    pair.run();
    EXPECT_TRUE(pair.runs_on_destination && pair.destination_has_it_all());
  }
}

// As a source of 0.4 does.
TEST(DestinationChannel, APrecopyGoesOnIfItsSourceIgnoresTheHellosFetch) {
  testing::Pair pair(testing::Pair::order_for(256, wire::HYBRID));
  cut_for_a_while(pair);
  ASSERT_TRUE(pair.run_until(
      [](const testing::Packet& packet) { return packet.message.hello().has_first_copy(); }));
  pair.packets.front().message.mutable_hello()->clear_first_copy();
  const uint64_t epoch = pair.destination_record.epoch;
  pair.run();
  EXPECT_TRUE(pair.runs_on_destination && pair.destination_has_it_all());
  EXPECT_EQ(pair.destination_record.epoch, epoch);
}

// Each new channel brings a few pages, so only the source's report lets the leader give the move
// up.
TEST(DestinationChannel, APrecopyWhoseBulkLanesNeverComeBackIsNotReportedReady) {
  testing::Pair pair(testing::Pair::order_for(4096, wire::HYBRID));
  ASSERT_TRUE(pair.run_until([](const testing::Packet& packet) { return !packet.pages.empty(); }));
  const Epoch first = pair.source->epoch();
  pair.loses = [](const testing::Packet& packet) { return packet.lane.index != kUrgentLane; };
  size_t pages = 0;
  EXPECT_FALSE(pair.run_until([&](const testing::Packet& packet) {
    if (pair.source->epoch() == first) return false;
    pages += packet.pages.size();
    return pair.source->report(pair.now).ready();
  }));
  EXPECT_GT(pages, 0U);
}

TEST(DestinationChannel, ABulkFetchSaysWhetherItsMoveHasACap) {
  for (const uint32_t mbit : {0U, 100U}) {
    wire::Orders::Migrate order = testing::Pair::order_for(4096);
    order.mutable_spec()->set_bandwidth_mbit(mbit);
    testing::Pair pair(order);
    bool capped = false;
    ASSERT_TRUE(pair.run_until([&](const testing::Packet& packet) {
      capped = packet.message.fetch().capped();
      return packet.message.has_fetch() && packet.lane.index != kUrgentLane;
    }));
    EXPECT_EQ(capped, mbit != 0);
  }
}

TEST(DestinationChannel, AnOverworkedMoveLeavesRoomForHandshakesButNeverStops) {
  for (const bool overworked : {false, true}) {
    testing::Pair pair(testing::Pair::order_for(16384));
    const Time start = pair.now;
    if (overworked) pair.destination->on_overworked(start);
    pair.destination->hold_bulk_back(start + 1h);
    const auto has_arrived = [&](uint64_t pages) {
      return pair.run_until([&](const testing::Packet&) {
        return pair.destination_record.data_pages_arrived >= pages;
      });
    };
    ASSERT_TRUE(has_arrived(1));
    EXPECT_LT(pair.now - start, 1s);
    ASSERT_TRUE(has_arrived(pair.destination_record.data_pages / 2));
    EXPECT_EQ(pair.now - start > 2s, overworked);
  }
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

// What may go wrong just before a peer speaks out of turn.
const std::vector<std::function<void(testing::Pair&)>> kMishaps = {
    [](testing::Pair&) {}, [](testing::Pair& pair) { pair.guests_answer = false; },
    [](testing::Pair& pair) { pair.guests_say = GuestAnswer::Kind::kRefused; },
    [](testing::Pair& pair) { pair.installs_fail = true; },
    [](testing::Pair& pair) {
      pair.dials_connect = false;
      pair.restart(wire::DESTINATION);
    }};

// The fuzzer of lanes can reach these states too, but only by luck. The test is that nothing
// aborts.
TEST(OutOfTurn, NoMessageFailsACheckAtAnyStepOfAMove) {
  const auto* kinds = wire::LaneMessage::descriptor()->FindOneofByName("body");
  // False once the move is over before that step.
  const auto try_one = [&](wire::Mode mode, int step, const auto& mishap, int kind, int way) {
    testing::Pair pair(testing::Pair::order_for(4, mode));
    if (!pair.run_until([&](const testing::Packet&) { return step-- == 0; }, 1s)) return false;
    mishap(pair);
    if (!pair.packets.empty()) pair.deliver();
    testing::Packet packet{{Epoch(pair.destination_record.epoch), way % 2 == 0 ? 0U : 1U},
                           way < 2 ? wire::SOURCE : wire::DESTINATION};
    if (kinds->field(kind)->number() == wire::LaneMessage::kDiskRoundFieldNumber) {
      packet.message.set_disk_round(0);
    } else {
      packet.message.GetReflection()->MutableMessage(&packet.message, kinds->field(kind));
    }
    pair.receive(packet.lane, packet.to, packet.encode());
    pair.wait(50ms);
    return true;
  };
  for (const wire::Mode mode : {wire::POSTCOPY, wire::HYBRID}) {
    int step = 0;
    for (bool goes_on = true; goes_on; ++step) {
      for (const auto& mishap : kMishaps) {
        for (int kind = 0; kind < kinds->field_count(); ++kind) {
          for (int way = 0; way < 4; ++way) goes_on = try_one(mode, step, mishap, kind, way);
        }
      }
    }
    EXPECT_GT(step, 10);
  }
}

}  // namespace
}  // namespace ferry::migration
