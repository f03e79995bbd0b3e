#include "core/migration/transcripts/transcript.h"

namespace ferry::migration {
namespace {

using Channel = Transcript;

TEST_F(Channel, OnlyTheDestinationNotices) {
  skip_to_the_middle();
  pair.destination->on_lane_failed({Epoch(1)}, "reset", pair.now);
  EXPECT_EQ(rest(), R"(
destination: paused
<- 2 hello, started
source: paused
-> 2 welcome
destination: finished
<- 2 finished
source: completed
-> 2 source_gone
destination: completed
)");
  EXPECT_GT(pair.destination_record.stale_frames, 0);
}

TEST_F(Channel, AFencedLanesFrameIsCountedAsStaleWhateverEpochItNames) {
  skip_to_the_middle();
  pair.destination->on_lane_failed({Epoch(1)}, "reset", pair.now);
  const uint64_t before = pair.destination_record.stale_frames;
  wire::Frame frame;
  frame.epoch = Epoch(7);
  EXPECT_FALSE(pair.destination->on_frame({Epoch(1)}, frame, pair.now));
  EXPECT_EQ(pair.destination_record.stale_frames, before + 1);
}

TEST_F(Channel, OnlyTheSourceNotices) {
  skip_to_the_middle();
  pair.source->on_lane_failed({Epoch(1)}, "reset", pair.now);
  EXPECT_EQ(rest(), R"(
source: paused
destination: paused
<- 2 hello, started
-> 2 welcome
destination: finished
<- 2 finished
source: completed
-> 2 source_gone
destination: completed
)");
}

TEST_F(Channel, OneLaneHangs) {
  skip_to_the_middle();
  pair.loses = [](const Packet& packet) { return packet.lane == LaneId{Epoch(1), 1}; };
  EXPECT_EQ(rest(), R"(
source: paused
destination: paused
<- 2 hello, started
-> 2 welcome
destination: finished
<- 2 finished
source: completed
-> 2 source_gone
destination: completed
)");
}

TEST_F(Channel, AnOldHelloAndAnOldLanesEndLeaveTheNewChannelAlone) {
  skip_to_the_middle();
  pair.destination->on_lane_failed({Epoch(1)}, "reset", pair.now);
  skip_to(is(Message::kHello));
  const Packet late = pair.packets.front();
  lose_the_channel();
  skip_to(is(Message::kPages));
  pair.receive(late.lane, SOURCE, late.encode());
  pair.source->on_lane_failed(late.lane, "closed", pair.now);
  pair.destination->on_lane_failed(late.lane, "closed", pair.now);
  EXPECT_EQ(rest(), R"(
<- 2 hello, started
destination: finished
<- 3 finished
source: completed
-> 3 source_gone
destination: completed
)");
}

TEST_F(Channel, AnIdleOneIsKeptAlive) {
  skip_to(is(Message::kReady));
  pair.guests_answer = false;
  EXPECT_EQ(rest(), R"(
<- 1 ready
source: guest stops
)");
}

TEST_F(Channel, ACutDuringRecovery) {
  skip_to_the_middle();
  lose_the_channel();
  skip_to(is(Message::kWelcome));
  lose_the_channel();
  EXPECT_EQ(rest(), R"(
source: paused
<- 3 hello, started
-> 3 welcome
destination: finished
<- 3 finished
source: completed
-> 3 source_gone
destination: completed
)");
}

TEST_F(Channel, AFaultThatIsLostInTheCutComesBackWithTheWelcome) {
  skip_to_the_middle();
  pair.touch(kPages - 1);
  lose_the_channel();
  ASSERT_TRUE(pair.run_until(is(Message::kPages)));
  EXPECT_EQ(pair.packets.front().lane, (LaneId{Epoch(2), kUrgentLane}));
  EXPECT_EQ(rest(), R"(
source: paused
destination: paused
<- 2 hello, started, with a fault
-> 2 welcome
destination: finished
<- 2 finished
source: completed
-> 2 source_gone
destination: completed
)");
}

TEST_F(Channel, ARationedSourceSendsAFaultBeforeBulk) {
  skip_to_the_middle();
  lose_the_channel();
  ASSERT_TRUE(pair.run_until(is(Message::kReceipt)));
  pair.touch(kPages - 1);
  ASSERT_TRUE(pair.run_until(is(Message::kPages)));
  EXPECT_EQ(pair.packets.front().lane, (LaneId{Epoch(2), kUrgentLane}));
  EXPECT_NE(pair.packets.front().message.pages().ration_bytes_per_s(), 0);
}

TEST_F(Channel, TwoVcpusFaultOnOnePage) {
  skip_to_the_middle();
  pair.packets.clear();
  pair.touch(kPages - 1);
  pair.touch(kPages - 1);
  EXPECT_EQ(pair.destination->report(pair.now).blocked_vcpus(), 2);
  ASSERT_EQ(pair.packets.size(), 1);
  pair.deliver();
  pair.deliver();
  EXPECT_EQ(pair.destination->report(pair.now).blocked_vcpus(), 0);
}

TEST_F(Channel, ASourceThatCrashedIsSentTheWholeMap) {
  skip_to_the_middle();
  pair.restart(SOURCE);
  EXPECT_EQ(rest(), R"(
source: restarted
destination: paused
<- 2 hello, started
-> 2 welcome, no match
<- 2 map
destination: finished
<- 2 finished
source: completed
-> 2 source_gone
destination: completed
)");
}

TEST_F(Channel, TheOperatorsCapOutlivesAResume) {
  wire::Orders::Migrate order = Pair::order_for(kPages);
  order.mutable_spec()->set_bandwidth_mbit(1);
  Pair capped(order);
  capped.run(1s);
  capped.restart(DESTINATION);
  capped.run(2s);
  EXPECT_EQ(capped.destination->epoch(), Epoch(2));
  EXPECT_LT(capped.destination_record.data_pages_arrived * kPageBytes * 8, 4'000'000);
}

}  // namespace
}  // namespace ferry::migration
