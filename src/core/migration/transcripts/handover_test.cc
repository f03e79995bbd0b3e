#include "core/migration/transcripts/transcript.h"

namespace ferry::migration {
namespace {

using Handover = Transcript;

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
-> 1 source_gone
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
-> 2 source_gone
destination: completed
)");
}

TEST_F(Handover, TheStartsAcknowledgementIsLostAndAnAbortChangesNothing) {
  skip_to(is(Message::kStatus));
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
-> 2 source_gone
destination: completed
)");
}

TEST_F(Handover, AnAbortComesBetweenTheStopAndTheCommit) {
  skip_to(is(Message::kReady));
  pair.guests_answer = false;
  pair.deliver();
  pair.source->on_verdict(verdict(Verdict::ABORT));
  pair.source->on_guest_answer({.request = GuestRequest::kStop, .text = "state"});
  EXPECT_EQ(rest(), R"(
<- 1 ready
source: guest stops
source: guest runs
source: aborted
-> 1 source_gone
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
-> 1 source_gone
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
-> 2 source_gone
destination: completed
)");
}

TEST_F(Handover, ASecondControlBlockCannotRefuseForTheFirst) {
  skip_to(is(Message::kHello));
  wire::Hello hello = pair.packets.front().message.hello();
  skip_to(is(Message::kStart));
  hello.set_receiver(Pair::kReceiver + 1);
  hello.mutable_status()->set_phase(wire::PHASE_REFUSED);
  EXPECT_FALSE(pair.source->on_hello(HostId("d"), Epoch(9), hello, pair.now));
  EXPECT_EQ(rest(), R"(
-> 1 start
destination: guest runs
<- 1 started
destination: finished
<- 1 finished
source: completed
-> 1 source_gone
destination: completed
)");
}

TEST_F(Handover, TheGuestRefusesToStop) {
  skip_to(is(Message::kReady));
  pair.guests_answer = false;
  pair.deliver();
  pair.source->on_guest_answer({GuestRequest::kStop, GuestAnswer::Kind::kRefused, "a device"});
  pair.run();
  EXPECT_EQ(pair.source_outcome->reason(), "the guest did not stop: a device");
  EXPECT_TRUE(pair.runs_on_source);
}

TEST_F(Handover, TheStateWontLoadThoughPagesHaveMoved) {
  skip_to(is(Message::kStart));
  pair.guests_answer = false;
  skip_to(is(Message::kPages));
  pair.destination->on_guest_answer({GuestRequest::kLoad, GuestAnswer::Kind::kRefused, "why"});
  EXPECT_EQ(rest(), R"(
<- 1 refused
source: guest runs
source: aborted
-> 1 source_gone
destination: aborted
)");
}

TEST_F(Handover, ALoadThatEndsAfterTheRefusalStartsNothing) {
  skip_to(is(Message::kStart));
  pair.guests_answer = false;
  pair.deliver();
  pair.destination->on_verdict(verdict(Verdict::ABORT));
  pair.destination->on_guest_answer({GuestRequest::kLoad, GuestAnswer::Kind::kDone});
  EXPECT_EQ(pair.destination_record.phase, DestinationPhase::kRefused);
  pair.run();
  EXPECT_TRUE(pair.runs_on_source);
  EXPECT_FALSE(pair.runs_on_destination);
}

TEST_F(Handover, ALoadIsOverdueOnlyWhileItIsNotWaitingForPages) {
  const GuestAnswer overdue{GuestRequest::kLoad, GuestAnswer::Kind::kOverdue};
  skip_to(is(Message::kStart));
  pair.guests_answer = false;
  pair.deliver();
  pair.destination->on_fault(PageIndex(0));
  for (int times = 0; times < 3; ++times) pair.destination->on_guest_answer(overdue);
  EXPECT_EQ(pair.destination_record.phase, DestinationPhase::kPrepared);
  pair.run(1s);
  pair.destination->on_guest_answer(overdue);
  pair.run();
  EXPECT_TRUE(pair.runs_on_source);
}

TEST_F(Handover, AGuestThatGotEveryPageWhileItLoadedIsNotGivenBackToADeadSource) {
  skip_to(is(Message::kStart));
  pair.guests_answer = false;
  pair.run(1s);
  pair.source.reset();
  pair.packets.clear();
  pair.dials_connect = false;
  pair.destination->on_guest_answer({GuestRequest::kLoad, GuestAnswer::Kind::kOverdue});
  pair.destination->on_verdict(verdict(Verdict::ABORT));
  pair.run(10s);
  pair.guests_answer = true;
  rest();
  EXPECT_TRUE(pair.runs_on_destination);
  EXPECT_TRUE(pair.destination_has_it_all());
}

TEST_F(Handover, AGuestIsNotGivenBackToASourceThatHasNoProcessEvenOnANewChannel) {
  skip_to(is(Message::kStart));
  pair.guests_answer = false;
  pair.run(1s);
  lose_the_channel();
  pair.source->on_process_ended(pair.now);
  for (int times = 0; times < 3; ++times) {
    pair.destination->on_guest_answer({GuestRequest::kLoad, GuestAnswer::Kind::kOverdue});
    pair.run(5s);
  }
  pair.guests_answer = true;
  rest();
  EXPECT_TRUE(pair.runs_on_destination);
}

class AbortInSilence : public Handover {
 protected:
  AbortInSilence() {
    skip_to(is(Message::kStart));
    pair.dials_connect = false;
    lose_the_channel();
    pair.run(5s);
    pair.destination->on_verdict(verdict(Verdict::ABORT));
    pair.run(5s);
    pair.restart(SOURCE);
    pair.dials_connect = true;
  }
};

TEST_F(AbortInSilence, GivesTheGuestBackOnceItsSourceSpeaks) {
  rest();
  EXPECT_TRUE(pair.runs_on_source);
  EXPECT_FALSE(pair.runs_on_destination);
}

TEST_F(AbortInSilence, IsDroppedIfTheSourceHasLostItsProcess) {
  pair.source->on_process_ended(pair.now);
  rest();
  EXPECT_TRUE(pair.runs_on_destination);
  EXPECT_TRUE(pair.destination_has_it_all());
}

TEST_F(Handover, ALargeStateCarriesOnFromWhereItsChannelBroke) {
  for (int number = 0; pair.state.size() < 3 * kMiB; ++number) pair.state += std::to_string(number);
  skip_to([](const auto& packet) { return packet.message.start().offset() == kMiB; });
  lose_the_channel();
  pair.restart(SOURCE);
  skip_to(is(Message::kStart));
  EXPECT_EQ(pair.packets.front().message.start().offset(), kMiB);
  pair.run();
  EXPECT_TRUE(pair.loaded_state == pair.state);
}

class HybridMode : public Transcript {
 protected:
  HybridMode() : Transcript(wire::HYBRID) {}
};

TEST_F(HybridMode, APageWrittenAfterItsCopyIsFetchedAgainEvenAfterACrash) {
  skip_to(is(Message::kReady));
  pair.touch(0, 0);
  pair.touch(16, 9);
  pair.touch(kPages - 1, 9);
  skip_to(is(Message::kStatus));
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
-> 2 source_gone
destination: completed
)");
}

}  // namespace
}  // namespace ferry::migration
