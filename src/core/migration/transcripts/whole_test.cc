// A guest whose residue fits in a short stop, and what may go wrong in that stop.
#include <gmock/gmock.h>

#include "core/migration/transcripts/transcript.h"
#include "wire/guest_state.h"

namespace ferry::migration {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

constexpr uint32_t kLimitMs = 100;

wire::Orders::Migrate order_with_limit(uint64_t pages = kPages, wire::Mode mode = wire::HYBRID) {
  wire::Orders::Migrate order = Pair::order_for(pages, mode);
  order.mutable_spec()->set_whole_handover_ms(kLimitMs);
  return order;
}

bool has_pages(const Packet& packet) { return packet.message.has_pages(); }

class WholeHandover : public Transcript {
 protected:
  WholeHandover() : Transcript(order_with_limit()) {}

  // The guest writes three pages after its last pass. Their list is next to arrive.
  void skip_to_the_residue() {
    skip_to(is(Message::kReady));
    for (const uint64_t page : {3, 17, 332}) pair.touch(page, 201);
    skip_to(is(Message::kResidue));
  }

  void expect_completed(bool whole) {
    ASSERT_TRUE(pair.source_outcome && pair.destination_outcome);
    for (const wire::Outcome* outcome : {&*pair.source_outcome, &*pair.destination_outcome}) {
      EXPECT_EQ(outcome->result(), wire::Outcome::COMPLETED);
      EXPECT_EQ(outcome->last_report().whole(), whole);
    }
    EXPECT_EQ(pair.loaded_state, pair.state);
  }

  void kill_the_source() {
    pair.source.reset();
    pair.packets.clear();
    pair.dials_connect = false;
    pair.destination->on_verdict(verdict(Verdict::SOURCE_DEAD));
  }
};

TEST_F(WholeHandover, TheResidueAndTheStateComeBeforeTheCommitAndNothingAfterIt) {
  skip_to_the_residue();
  uint64_t pages_sent = 0;
  pair.loses = [&](const Packet& packet) {
    pages_sent += packet.pages.size();
    EXPECT_FALSE(packet.message.has_fetch() && pair.source_record.phase != SourcePhase::kOffered);
    return false;
  };
  EXPECT_EQ(rest(), R"(
-> 1 residue
-> 1 state
<- 1 ready
source: committed
-> 1 start, whole
destination: guest runs
destination: finished
<- 1 started
<- 1 finished
source: completed
-> 1 source_gone
destination: completed
)");
  EXPECT_EQ(pages_sent, 3);
  expect_completed(true);
}

TEST_F(WholeHandover, ADestinationWithEverythingWaitsForTheCommit) {
  skip_to_the_residue();
  skip_to(is(Message::kReady));
  lose_the_channel();
  pair.dials_connect = false;
  pair.wait(60s);
  EXPECT_TRUE(pair.runs_on_source);
  EXPECT_FALSE(pair.runs_on_destination);
  EXPECT_EQ(pair.loaded_state, "");
}

TEST(WholeHandoverCut, AtAnyPacketOfTheStopCostsOnlyThatStop) {
  for (int packets = 0;; ++packets) {
    Pair pair(order_with_limit());
    ASSERT_TRUE(pair.run_until(is(Message::kReady)));
    for (const uint64_t page : {3, 17, 332}) pair.touch(page, 201);
    ASSERT_TRUE(pair.run_until(is(Message::kResidue)));
    for (int count = 0; count < packets; ++count) pair.deliver();
    if (pair.source_record.phase != SourcePhase::kOffered) {
      EXPECT_GT(packets, 4);
      return;
    }
    pair.packets.clear();
    pair.loses = [](const Packet& packet) { return packet.lane.epoch == Epoch(1); };
    pair.wait(kLimitMs * 1ms + 500ms);
    ASSERT_TRUE(pair.runs_on_source) << packets;
    pair.touch(17, 202);
    pair.state = "a later state";
    pair.run();
    EXPECT_TRUE(pair.destination_has_it_all() && !pair.saw_a_wrong_page) << packets;
    EXPECT_TRUE(pair.destination_record.arrived_whole) << packets;
    EXPECT_EQ(pair.loaded_state, "a later state");
  }
}

TEST_F(WholeHandover, AResidueThatIsLateOnAPathThatWorksIsFinishedByPostCopy) {
  skip_to_the_residue();
  skip_to([](const Packet& packet) { return packet.message.has_fetch(); });
  const Packet slow = pair.packets.front();
  pair.packets.pop_front();
  ASSERT_TRUE(pair.run_until(is(Message::kStart), kLimitMs * 1ms + 50ms));
  pair.deliver();
  EXPECT_TRUE(pair.runs_on_destination);
  pair.packets.push_front(slow);
  EXPECT_THAT(rest(), Not(HasSubstr("source: guest runs")));
  expect_completed(false);
}

TEST_F(WholeHandover, AGuestThatIsResumedDuringItsResidueIsStoppedAgain) {
  skip_to_the_residue();
  skip_to(has_pages);
  pair.resume_on_source();
  pair.touch(3, 202);
  pair.touch(100, 202);
  pair.state = "a later state";
  EXPECT_THAT(rest(), HasSubstr("<- 1 ready\nsource: guest stops\n-> 1 residue\n-> 1 state\n"));
  expect_completed(true);
}

TEST_F(WholeHandover, ACommitThatIsLostIsSentAgainWithItsStateEvenByANewAgent) {
  skip_to_the_residue();
  skip_to(is(Message::kStart));
  lose_the_channel();
  pair.restart(SOURCE);
  EXPECT_THAT(rest(), HasSubstr("start, whole\ndestination: guest runs\n"));
  expect_completed(true);
}

TEST_F(WholeHandover, TheSourceKeepsItsImageUntilTheProof) {
  skip_to_the_residue();
  skip_to(says_finished);
  lose_the_channel();
  pair.dials_connect = false;
  pair.wait(60s);
  EXPECT_EQ(pair.source_record.phase, SourcePhase::kCommitted);
  pair.dials_connect = true;
  rest();
  expect_completed(true);
}

TEST_F(WholeHandover, AGuestStartsThoughItsSourceDiesAndItsAgentRestartsWhileItLoads) {
  skip_to_the_residue();
  skip_to(is(Message::kStart));
  pair.guests_answer = false;
  pair.deliver();
  pair.loaded_state.clear();
  pair.source.reset();
  pair.restart(DESTINATION);
  kill_the_source();
  pair.destination->on_verdict(verdict(Verdict::ABORT));
  pair.destination->on_guest_answer({GuestRequest::kLoad, GuestAnswer::Kind::kOverdue});
  pair.wait(10s);
  pair.guests_answer = true;
  rest();
  EXPECT_TRUE(pair.runs_on_destination);
  EXPECT_EQ(pair.loaded_state, pair.state);
  EXPECT_EQ(pair.destination_outcome.value().result(), wire::Outcome::COMPLETED);
}

TEST_F(WholeHandover, AnOverdueLoadIsNotGivenBackToASourceThatHasDiedUnnoticed) {
  skip_to_the_residue();
  skip_to(is(Message::kStart));
  pair.guests_answer = false;
  pair.deliver();
  pair.source.reset();
  pair.packets.clear();
  pair.dials_connect = false;
  for (int times = 0; times < 3; ++times) {
    pair.destination->on_guest_answer({GuestRequest::kLoad, GuestAnswer::Kind::kOverdue});
    pair.run(5s);
  }
  pair.guests_answer = true;
  rest();
  EXPECT_TRUE(pair.runs_on_destination);
}

TEST_F(WholeHandover, AnOverdueLoadIsGivenBackOnceItsSourceIsHeardAgain) {
  skip_to_the_residue();
  skip_to(is(Message::kStart));
  pair.guests_answer = false;
  pair.deliver();
  lose_the_channel();
  pair.dials_connect = false;
  pair.destination->on_guest_answer({GuestRequest::kLoad, GuestAnswer::Kind::kOverdue});
  pair.run(10s);
  EXPECT_EQ(pair.destination_record.phase, DestinationPhase::kPrepared);
  pair.dials_connect = true;
  pair.run(2s);
  EXPECT_TRUE(pair.runs_on_source);
}

TEST_F(WholeHandover, AStateThatWontLoadGivesTheGuestBack) {
  skip_to_the_residue();
  skip_to(is(Message::kStart));
  pair.guests_say = GuestAnswer::Kind::kRefused;
  rest();
  EXPECT_TRUE(pair.runs_on_source);
  EXPECT_EQ(pair.source_outcome.value().result(), wire::Outcome::ABORTED);
  EXPECT_FALSE(pair.source_outcome.value().last_report().whole());
}

TEST_F(WholeHandover, ADestinationOfTheLastReleaseGetsItsGuestByPostCopy) {
  skip_to(is(Message::kHello));
  pair.packets.front().message.mutable_hello()->clear_takes_residue();
  EXPECT_THAT(rest(), Not(HasSubstr("residue")));
  expect_completed(false);
}

TEST_F(WholeHandover, AStateThatDoesNotFitComesAfterTheCommit) {
  pair.state.assign(wire::kMaxStateBytes, 's');
  EXPECT_THAT(rest(), Not(HasSubstr("residue")));
  expect_completed(false);
}

TEST(WholeHandoverLimit, AResidueThatDoesNotFitIsNotBegun) {
  wire::Orders::Migrate order = order_with_limit();
  order.mutable_spec()->set_bandwidth_mbit(10);  // 30 pages within the limit
  Pair pair(order);
  for (uint8_t value = 1; pair.run_until(is(Message::kReady)); ++value) {
    for (uint64_t page = 0; page < kPages; ++page) pair.touch(page, value);
    pair.deliver();
  }
  EXPECT_THAT(pair.take_transcript(), Not(HasSubstr("residue")));
  EXPECT_TRUE(pair.destination_has_it_all());
}

TEST(WholeHandoverLimit, DoesNothingInPurePostCopy) {
  Pair pair(order_with_limit(kPages, wire::POSTCOPY));
  pair.run();
  EXPECT_THAT(pair.take_transcript(), Not(HasSubstr("residue")));
  EXPECT_TRUE(pair.destination_has_it_all());
}

}  // namespace
}  // namespace ferry::migration
