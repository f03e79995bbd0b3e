#include "core/migration/transcripts/transcript.h"

namespace ferry::migration {
namespace {

using TheEnd = Transcript;

TEST_F(TheEnd, TheLastAcknowledgementIsLost) {
  skip_to(says_finished);
  lose_the_channel();
  EXPECT_EQ(rest(), R"(
source: paused
destination: paused
<- 2 hello, finished
source: completed
-> 2 source_gone
destination: completed
)");
}

TEST_F(TheEnd, TheSourceGoneIsLost) {
  skip_to(is(Message::kSourceGone));
  lose_the_channel();
  EXPECT_EQ(rest(), R"(
destination: paused
<- 2 hello, finished
-> 2 source_gone
destination: completed
)");
}

TEST_F(TheEnd, AGuestThatRunsOnItsSourceAfterItsStartIsLost) {
  skip_to_the_middle();
  pair.set_run_mark();
  pair.restart(SOURCE);
  rest();
  EXPECT_EQ(pair.source_record.phase, SourcePhase::kKept);
  EXPECT_EQ(pair.destination_record.phase, DestinationPhase::kLost);
}

TEST_F(TheEnd, AGuestThatRunsOnItsSourceBeforeItsStartIsGivenBack) {
  skip_to(is(Message::kStart));
  lose_the_channel();
  pair.set_run_mark();
  rest();
  EXPECT_EQ(pair.source_record.phase, SourcePhase::kAborted);
  EXPECT_EQ(pair.destination_record.phase, DestinationPhase::kAborted);
}

TEST_F(TheEnd, AGuestThatIsEndedJustAsItIsCommittedIsNeverStarted) {
  skip_to(is(Message::kStart));
  lose_the_channel();
  pair.set_end_mark();
  pair.restart(SOURCE);
  rest();
  EXPECT_EQ(wire::reason_in(*pair.source_outcome).cause, wire::GUEST_SHUT_DOWN);
  EXPECT_EQ(pair.source_record.phase, SourcePhase::kAborted);
  EXPECT_EQ(pair.destination_record.phase, DestinationPhase::kAborted);
}

TEST_F(TheEnd, AnEndMarkThatComesAfterTheStartChangesNothing) {
  skip_to_the_middle();
  pair.set_end_mark();
  pair.restart(SOURCE);
  rest();
  EXPECT_EQ(pair.source_outcome->result(), wire::Outcome::COMPLETED);
  EXPECT_TRUE(pair.destination_has_it_all());
}

TEST_F(TheEnd, ARunAfterTheLastPageIsNoticedByTheNextAgentToo) {
  skip_to(says_finished);
  pair.source_record.phase = SourcePhase::kCompleted;  // and its agent dies before it can report
  pair.set_run_mark();
  pair.restart(SOURCE);
  rest();
  EXPECT_EQ(pair.source_outcome->result(), wire::Outcome::COMPLETED);
  EXPECT_NE(pair.source_outcome->reason(), "");
}

TEST_F(TheEnd, ARunWhileTheLastWordIsOnItsWayLeavesTheProofThatFreesTheImage) {
  skip_to(says_finished);
  pair.set_run_mark();
  rest();
  EXPECT_EQ(pair.source_record.phase, SourcePhase::kKept);
  EXPECT_EQ(pair.destination_record.phase, DestinationPhase::kCompleted);
  EXPECT_TRUE(wire::opens(pair.destination_record.proofs(), pair.source_record.lock.view()));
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

TEST_F(TheEnd, AFrameThatWasOnItsWayDoesNotCancelAVerdictOnTheSource) {
  skip_to_the_middle();
  pair.destination->on_verdict(verdict(Verdict::SOURCE_DEAD));
  pair.deliver();
  lose_the_channel();
  pair.source.reset();
  pair.dials_connect = false;
  pair.run();
  EXPECT_TRUE(pair.destination_record.orphaned);
}

TEST_F(TheEnd, AGuestThatOwesAFlushOutlastsItsSourceAndGivesNoProof) {
  skip_to_the_middle();
  pair.destination_record.seen_running = false;
  pair.destination->on_guest_answer({GuestRequest::kStart, GuestAnswer::Kind::kOverdue});
  pair.run();
  EXPECT_FALSE(pair.destination_outcome);
  lose_the_channel();
  pair.source.reset();
  pair.dials_connect = false;
  pair.destination->on_verdict(verdict(Verdict::SOURCE_DEAD));
  pair.run();
  EXPECT_EQ(pair.destination_outcome.value().result(), wire::Outcome::COMPLETED);
  EXPECT_EQ(pair.destination_record.seen_running.load(), DestinationRecord::kWithholdsProof);
}

TEST_F(TheEnd, AWelcomeThatWasOnItsWayDoesNotReopenAnOrphan) {
  skip_to_the_middle();
  pair.restart(DESTINATION);
  pair.packets.clear();
  skip_to(is(Message::kWelcome));
  pair.source.reset();
  pair.dials_connect = false;
  pair.destination->on_verdict(verdict(Verdict::SOURCE_DEAD));
  pair.poll();
  ASSERT_TRUE(pair.destination_record.orphaned);
  pair.deliver();
  EXPECT_TRUE(pair.destination_record.orphaned);
  EXPECT_FALSE(pair.runs_on_destination);
}

TEST_F(TheEnd, TheSourceDiesWithPagesSentButNotInstalled) {
  skip_to_the_middle();
  lose_the_channel();
  pair.source.reset();
  pair.destination->on_verdict(verdict(Verdict::SOURCE_DEAD));
  pair.dials_connect = false;
  EXPECT_EQ(rest(), R"(
destination: paused
destination: guest stops
destination: orphaned
)");
  EXPECT_EQ(pair.destination_outcome->result(), wire::Outcome::LOST);
  const auto& missing = pair.destination_outcome->missing_ranges();
  ASSERT_EQ(missing.size(), 2);
  EXPECT_EQ(missing[0] + missing[1], kPages);
}

TEST_F(TheEnd, ASourceThatIsCalledDeadByMistakeCarriesOn) {
  skip_to_the_middle();
  lose_the_channel();
  pair.dials_connect = false;
  pair.destination->on_verdict(verdict(Verdict::SOURCE_DEAD));
  pair.run(5s);
  pair.restart(DESTINATION);
  EXPECT_FALSE(pair.runs_on_destination);
  pair.dials_connect = true;
  rest();
  EXPECT_TRUE(pair.runs_on_destination);
  EXPECT_EQ(pair.destination_record.phase, DestinationPhase::kCompleted);
}

TEST_F(TheEnd, ARefusalOutlastsAFalseDeathOfTheSource) {
  skip_to(is(Message::kStart));
  lose_the_channel();
  pair.dials_connect = false;
  pair.destination->on_verdict(verdict(Verdict::SOURCE_DEAD));
  pair.run(5s);
  EXPECT_EQ(pair.destination_outcome->result(), wire::Outcome::ABORTED);
  pair.dials_connect = true;
  rest();
  EXPECT_TRUE(pair.runs_on_source);
}

TEST_F(TheEnd, AnOrphanThatHasStartedIsNeverSuperseded) {
  skip_to_the_middle();
  lose_the_channel();
  pair.dials_connect = false;
  pair.destination->on_verdict(verdict(Verdict::SOURCE_DEAD));
  pair.run(5s);
  pair.destination->on_verdict(verdict(Verdict::SUPERSEDED));
  EXPECT_EQ(pair.destination_record.phase, DestinationPhase::kStarted);
}

TEST_F(TheEnd, ARefusalIsDroppedOnceTheGuestRunsElsewhere) {
  skip_to(is(Message::kStart));
  lose_the_channel();
  pair.dials_connect = false;
  pair.destination->on_verdict(verdict(Verdict::SOURCE_DEAD));
  pair.run(5s);
  pair.destination->on_verdict(verdict(Verdict::SUPERSEDED));
  EXPECT_TRUE(rest().ends_with("destination: aborted\n"));
}

TEST_F(TheEnd, ASourceThatStillSpeaksIsNotDead) {
  skip_to_the_middle();
  pair.destination->on_verdict(verdict(Verdict::SOURCE_DEAD));
  EXPECT_EQ(rest().find("orphaned"), std::string::npos);
  EXPECT_EQ(pair.destination_record.phase, DestinationPhase::kCompleted);
}

TEST_F(TheEnd, NothingButTheProofFreesTheImage) {
  skip_to_the_middle();
  EXPECT_EQ(pair.destination_record.proofs(), "");
  Verdict completed = verdict(Verdict::COMPLETED);
  for (const std::string& guess : {std::string(), std::string(pair.source_record.lock.view())}) {
    completed.set_proof(guess);
    pair.source->on_verdict(completed);
    EXPECT_EQ(pair.source_record.phase, SourcePhase::kCommitted);
  }
  skip_to(says_finished);
  lose_the_channel();
  completed.set_proof(pair.destination_record.proofs());
  pair.source->on_verdict(completed);
  EXPECT_EQ(pair.source_record.phase, SourcePhase::kCompleted);
  rest();
  EXPECT_EQ(pair.destination_record.proofs(), "");  // the source has confirmed it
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

TEST_F(TheEnd, ADestinationThatIsCalledDeadGetsNoSourceGone) {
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

}  // namespace
}  // namespace ferry::migration
