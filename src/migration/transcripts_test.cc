// The traps of docs/design.md, each as the exchange that it leads to. "<- 2 hello" is a frame of
// epoch 2 reaching the source, and "->" one reaching the destination. Pages are left out.
#include <gtest/gtest.h>

#include "migration/testing/pair.h"

namespace ferry::migration {
namespace {

using testing::Packet;
using testing::Pair;
using wire::DESTINATION;
using wire::SOURCE;
using Message = wire::LaneMessage;
using Verdict = wire::Orders::Verdict;

constexpr uint64_t kPages = 333;  // not a multiple of 64

auto is(Message::BodyCase body) {
  return [body](const Packet& packet) { return packet.message.body_case() == body; };
}

bool says_finished(const Packet& packet) {
  return packet.message.word().stance() == wire::STANCE_FINISHED;
}

Verdict verdict(Verdict::Kind kind) {
  Verdict made;
  made.set_kind(kind);
  return made;
}

class Transcript : public ::testing::Test {
 protected:
  explicit Transcript(wire::Mode mode = wire::POSTCOPY) : pair(Pair::order_for(kPages, mode)) {}

  // Runs until such a packet is next to arrive. The transcript starts there.
  void skip_to(const std::function<bool(const Packet&)>& wanted) {
    ASSERT_TRUE(pair.run_until(wanted));
    pair.take_transcript();
  }

  void skip_to_the_middle() {
    skip_to([answers = 0](const Packet& packet) mutable {
      return packet.message.has_pages() && ++answers == 3;
    });
  }

  // Whatever is on its way is lost, and so is the rest of this epoch.
  void lose_the_channel() {
    pair.packets.clear();
    pair.loses = [epoch = pair.destination->epoch()](const Packet& packet) {
      return packet.lane.epoch <= epoch;
    };
  }

  // Runs to the end.
  std::string rest() {
    pair.run();
    EXPECT_FALSE(pair.ran_on_both);
    EXPECT_FALSE(pair.saw_a_wrong_page);
    if (pair.destination_record.phase == DestinationPhase::kCompleted) {
      EXPECT_TRUE(pair.destination_has_it_all());
    }
    return "\n" + pair.take_transcript();
  }

  Pair pair;
};

using Handover = Transcript;
using Channel = Transcript;
using TheEnd = Transcript;

class WarmMode : public Transcript {
 protected:
  WarmMode() : Transcript(wire::WARM) {}
};

TEST_F(Handover, WithNothingWrong) {
  EXPECT_EQ(rest(), R"(
<- 1 hello, prepared
-> 1 welcome
-> 1 proceed
<- 1 ready
source: guest stops
source: committed
-> 1 start
destination: guest runs
<- 1 started
destination: finished
<- 1 finished
source: completed
-> 1 farewell
destination: completed
)");
}

TEST_F(Handover, TheStartIsLost) {
  skip_to(is(Message::kStart));
  lose_the_channel();
  EXPECT_EQ(rest(), R"(
source: paused
destination: paused
<- 2 hello, prepared
-> 2 welcome
-> 2 start
destination: guest runs
<- 2 started
destination: finished
<- 2 finished
source: completed
-> 2 farewell
destination: completed
)");
}

TEST_F(Handover, TheStartsAcknowledgementIsLostAndAnAbortChangesNothing) {
  skip_to(is(Message::kWord));
  lose_the_channel();
  pair.source->on_verdict(verdict(Verdict::ABORT));
  pair.destination->on_verdict(verdict(Verdict::ABORT));
  EXPECT_EQ(rest(), R"(
source: paused
destination: paused
<- 2 hello, started
-> 2 welcome
destination: finished
<- 2 finished
source: completed
-> 2 farewell
destination: completed
)");
}

TEST_F(Handover, AnAbortComesBetweenTheStopAndTheCommit) {
  skip_to(is(Message::kReady));
  pair.guests_answer = false;
  pair.deliver();
  pair.source->on_verdict(verdict(Verdict::ABORT));
  pair.source->on_guest_stopped("state");
  EXPECT_EQ(rest(), R"(
<- 1 ready
source: guest stops
source: guest runs
source: aborted
-> 1 farewell
destination: aborted
)");
}

TEST_F(Handover, AStartArrivesAfterTheRefusal) {
  skip_to(is(Message::kStart));
  pair.destination->on_verdict(verdict(Verdict::ABORT));
  EXPECT_EQ(rest(), R"(
-> 1 start
<- 1 refused
source: guest runs
source: aborted
-> 1 farewell
destination: aborted
)");
}

TEST_F(Handover, SilenceAfterTheCommitNeverGivesTheGuestBack) {
  skip_to(is(Message::kStart));
  lose_the_channel();
  pair.dials_connect = false;
  pair.wait(600s);
  pair.restart(SOURCE);
  EXPECT_EQ(rest(), R"(
source: paused
destination: paused
source: restarted
)");
  EXPECT_FALSE(pair.runs_on_source);
}

TEST_F(Handover, TheSourcesAgentDiesBetweenTheStopAndTheCommit) {
  skip_to(is(Message::kReady));
  pair.guests_answer = false;
  pair.deliver();
  pair.restart(SOURCE);
  pair.guests_answer = true;
  EXPECT_EQ(rest(), R"(
<- 1 ready
source: guest stops
source: restarted
source: guest runs
destination: paused
<- 2 hello, prepared
-> 2 welcome
-> 2 proceed
<- 2 ready
source: guest stops
source: committed
-> 2 start
destination: guest runs
<- 2 started
destination: finished
<- 2 finished
source: completed
-> 2 farewell
destination: completed
)");
}

TEST_F(Handover, ASecondControlBlockCannotRefuseForTheFirst) {
  skip_to(is(Message::kHello));
  wire::Hello hello = pair.packets.front().message.hello();
  skip_to(is(Message::kStart));
  hello.set_receiver(Pair::kReceiver + 1);
  hello.mutable_word()->set_stance(wire::STANCE_REFUSED);
  EXPECT_FALSE(pair.source->on_hello(HostId("d"), Epoch(9), hello, pair.now));
  EXPECT_EQ(rest(), R"(
-> 1 start
destination: guest runs
<- 1 started
destination: finished
<- 1 finished
source: completed
-> 1 farewell
destination: completed
)");
}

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
-> 2 farewell
destination: completed
)");
  EXPECT_GT(pair.destination_record.stale_frames, 0);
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
-> 2 farewell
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
-> 2 farewell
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
-> 3 farewell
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
-> 3 farewell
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
-> 2 farewell
destination: completed
)");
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
-> 2 farewell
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

TEST_F(TheEnd, TheLastAcknowledgementIsLost) {
  skip_to(says_finished);
  lose_the_channel();
  EXPECT_EQ(rest(), R"(
source: paused
destination: paused
<- 2 hello, finished
source: completed
-> 2 farewell
destination: completed
)");
}

TEST_F(TheEnd, TheFarewellIsLost) {
  skip_to(is(Message::kFarewell));
  lose_the_channel();
  EXPECT_EQ(rest(), R"(
destination: paused
<- 2 hello, finished
-> 2 farewell
destination: completed
)");
}

TEST_F(TheEnd, OfTheStreamIsOnlyAPause) {
  skip_to(says_finished);
  lose_the_channel();
  pair.dials_connect = false;
  pair.source->on_lane_failed({Epoch(1)}, "end of stream", pair.now);
  pair.destination->on_lane_failed({Epoch(1)}, "end of stream", pair.now);
  EXPECT_EQ(rest(), R"(
source: paused
destination: paused
)");
}

TEST_F(TheEnd, TheSourceDiesWithPagesSentButNotInstalled) {
  skip_to_the_middle();
  lose_the_channel();
  pair.source.reset();
  pair.destination->on_verdict(verdict(Verdict::SOURCE_DEAD));
  EXPECT_EQ(rest(), R"(
destination: lost
)");
  const auto& missing = pair.destination_outcome->missing_ranges();
  ASSERT_EQ(missing.size(), 2);
  EXPECT_EQ(missing[0] + missing[1], kPages);
}

TEST_F(TheEnd, TheSourceDiesJustAfterTheLastInstall) {
  skip_to(says_finished);
  lose_the_channel();
  pair.source.reset();
  pair.destination->on_verdict(verdict(Verdict::SOURCE_DEAD));
  EXPECT_EQ(rest(), R"(
destination: completed
)");
}

TEST_F(TheEnd, ADestinationThatIsCalledDeadGetsNoFarewell) {
  skip_to_the_middle();
  pair.source->on_verdict(verdict(Verdict::DESTINATION_DEAD));
  pair.run(1s);
  pair.dials_connect = false;
  EXPECT_EQ(rest(), R"(
source: lost
destination: paused
)");
}

TEST_F(TheEnd, AReasonInAFoundRecordIsMadeFitForAReport) {
  pair.destination_record.reason.assign("\xff");
  pair.destination_record.phase = DestinationPhase::kAborted;
  pair.restart(DESTINATION);
  EXPECT_EQ(pair.destination_outcome->reason(), "?");
}

TEST_F(WarmMode, APageWrittenAfterItsCopyIsFetchedAgainEvenAfterACrash) {
  skip_to(is(Message::kReady));
  pair.touch(0, 0);
  pair.touch(16, 9);
  pair.touch(kPages - 1, 9);
  skip_to(is(Message::kWord));
  pair.restart(SOURCE);
  pair.restart(DESTINATION);
  EXPECT_EQ(rest(), R"(
source: restarted
destination: restarted
<- 2 hello, started
-> 2 welcome
destination: finished
<- 2 finished
source: completed
-> 2 farewell
destination: completed
)");
}

}  // namespace
}  // namespace ferry::migration
