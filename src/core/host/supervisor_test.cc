#include "core/host/supervisor.h"

#include <gmock/gmock.h>

namespace ferry::host {
namespace {

using migration::DestinationPhase;
using migration::GuestAnswer;
using migration::GuestRequest;
using migration::SourcePhase;
using Command = wire::GuestCommand;
using Condition = wire::GuestCondition;
using Status = wire::GuestStatus;

class SupervisorTest : public testing::Test {
 protected:
  static Status status(Status::Run run, const std::string& refusal = "") {
    Status made;
    made.set_run(run);
    made.set_refusal(refusal);
    if (run == Status::STOPPED) made.set_state("state");
    return made;
  }

  void attach(Status::Run run) { supervisor.emplace(inbound, outbound, status(run)); }
  void ask(GuestRequest request) {
    supervisor->ask({request}, [this](const GuestAnswer& answer) { answers.push_back(answer); });
  }
  void says(Status::Run run, const std::string& refusal = "") {
    ASSERT_TRUE(supervisor->on_status(status(run, refusal)));
  }
  void wait(uint32_t ticks) {
    while (ticks-- > 0) supervisor->tick();
  }
  Command::CommandCase next() {
    const Supervisor::Work work = supervisor->poll();
    for (const auto& reply : work.replies) reply();
    if (!work.connect) return work.command.value_or(Command()).command_case();
    supervisor->on_connected();
    return next();
  }

  migration::DestinationRecord inbound{};
  migration::SourceRecord outbound{};
  std::optional<Supervisor> supervisor;
  std::vector<GuestAnswer> answers;
};

TEST_F(SupervisorTest, AQueryIsAnsweredOnlyByALaterStatusOfAHypervisorThatIsNotHung) {
  inbound.phase = DestinationPhase::kPrepared;
  attach(Status::EMPTY);
  wait(Supervisor::kQueryTicks);
  EXPECT_EQ(next(), Command::kQuery);
  ask(GuestRequest::kQuery);
  says(Status::EMPTY);
  EXPECT_EQ(next(), Command::kQuery);
  Status hung = status(Status::EMPTY);
  hung.set_hung(true);
  ASSERT_TRUE(supervisor->on_status(hung));
  EXPECT_EQ(next(), Command::COMMAND_NOT_SET);
  EXPECT_TRUE(answers.empty());
  wait(Supervisor::kOverdueTicks);
  EXPECT_EQ(next(), Command::kQuery);
  says(Status::EMPTY);
  next();
  ASSERT_EQ(answers.size(), 2);
  EXPECT_EQ(answers[0].kind, GuestAnswer::Kind::kOverdue);
  EXPECT_EQ(answers[1].kind, GuestAnswer::Kind::kDone);
}

TEST_F(SupervisorTest, RunsAGuestThatItFindsStoppedAndSaysSoUntilItRuns) {
  attach(Status::STOPPED);
  for (int tries = 0; tries < 3; ++tries) {
    EXPECT_EQ(next(), Command::kRun);
    says(Status::STOPPED, "its disk is locked");
    EXPECT_EQ(next(), Command::COMMAND_NOT_SET);
    wait(1);
  }
  EXPECT_EQ(supervisor->condition().reason(), "the guest won't run: its disk is locked");
  EXPECT_EQ(next(), Command::kRun);
  says(Status::RUNNING);
  EXPECT_EQ(supervisor->condition().trouble(), Condition::NONE);
}

TEST_F(SupervisorTest, SendsOnlyAttachUntilAGuestThatWasAdoptedInSilenceAnswers) {
  attach(Status::EMPTY);
  inbound.phase = DestinationPhase::kPrepared;
  supervisor->attach_first();
  ask(GuestRequest::kLoad);
  EXPECT_EQ(next(), Command::kAttach);
  supervisor->on_disconnected("");
  wait(1);
  EXPECT_EQ(next(), Command::kAttach);
  says(Status::EMPTY);
  EXPECT_EQ(next(), Command::kLoad);
}

TEST_F(SupervisorTest, TellsAMoveThatItsGuestsOwnerHasEndedIt) {
  outbound.phase = SourcePhase::kOffered;
  Status ended = status(Status::SHUT_DOWN, "it has shut down");
  ended.set_ending("libvirt ended it");
  for (const GuestRequest request : {GuestRequest::kStop, GuestRequest::kTrack}) {
    attach(Status::RUNNING);
    answers.clear();
    ask(request);
    next();
    ASSERT_TRUE(supervisor->on_status(ended));
    next();
    ASSERT_EQ(answers.size(), 1);
    EXPECT_EQ(answers[0].kind, GuestAnswer::Kind::kShutDown);
    EXPECT_EQ(answers[0].text, "libvirt ended it");
  }
}

TEST_F(SupervisorTest, NeverRunsAGuestThatArrivedAndHasBeenHandedOn) {
  inbound.phase = DestinationPhase::kFinished;
  outbound.phase = SourcePhase::kCommitted;
  attach(Status::STOPPED);
  ask(GuestRequest::kStart);
  EXPECT_EQ(next(), Command::COMMAND_NOT_SET);
  EXPECT_EQ(answers.size(), 1);
  wait(Supervisor::kQueryTicks);
  EXPECT_EQ(next(), Command::kQuery);
  says(Status::RUNNING);
  EXPECT_EQ(next(), Command::kStop);
}

TEST_F(SupervisorTest, RunsALoadedGuestOnlyOnceTheStartIsRecorded) {
  inbound.phase = DestinationPhase::kPrepared;
  attach(Status::EMPTY);
  ask(GuestRequest::kLoad);
  EXPECT_EQ(next(), Command::kLoad);
  supervisor->on_disconnected("its socket closed");
  EXPECT_EQ(next(), Command::kLoad);
  says(Status::LOADED);
  wait(1);
  EXPECT_EQ(next(), Command::COMMAND_NOT_SET);
  EXPECT_EQ(answers.at(0).kind, GuestAnswer::Kind::kDone);
  inbound.phase = DestinationPhase::kStarted;
  EXPECT_EQ(next(), Command::kRun);
}

TEST_F(SupervisorTest, AGuestHasNotStartedUntilItsFilesAreOnDisk) {
  inbound.phase = DestinationPhase::kStarted;
  Status unflushed = status(Status::RUNNING);
  unflushed.set_owes_flush(true);
  attach(Status::LOADED);
  ask(GuestRequest::kStart);
  EXPECT_EQ(next(), Command::kRun);
  ASSERT_TRUE(supervisor->on_status(unflushed));
  wait(1);
  EXPECT_EQ(next(), Command::kQuery);
  EXPECT_THAT(answers, testing::IsEmpty());
  says(Status::RUNNING);
  next();
  EXPECT_EQ(answers.at(0).kind, GuestAnswer::Kind::kDone);
}

TEST_F(SupervisorTest, TakesAStopThatLeavesTheGuestRunningAsARefusal) {
  outbound.phase = SourcePhase::kOffered;
  attach(Status::RUNNING);
  ask(GuestRequest::kStop);
  next();
  says(Status::RUNNING);
  next();
  EXPECT_EQ(answers.at(0).kind, GuestAnswer::Kind::kRefused);
}

TEST_F(SupervisorTest, GivesARealVmsStopTimeForTwoLooksAtLibvirt) {
  wire::Orders::Migrate order;
  order.mutable_spec()->mutable_vm()->mutable_machine();
  outbound.begin(order);
  outbound.phase = SourcePhase::kOffered;
  attach(Status::RUNNING);
  ask(GuestRequest::kStop);
  EXPECT_EQ(next(), Command::kStop);
  wait(40);  // 4 s for each
  next();
  EXPECT_TRUE(answers.empty());
  EXPECT_EQ(supervisor->condition().trouble(), Condition::NONE);
  wait(5);
  next();
  EXPECT_EQ(answers.at(0).kind, GuestAnswer::Kind::kOverdue);
}

TEST_F(SupervisorTest, UndoesAStopThatIsAnsweredAfterItWasWithdrawn) {
  outbound.phase = SourcePhase::kOffered;
  attach(Status::RUNNING);
  ask(GuestRequest::kStop);
  next();
  wait(Supervisor::kOverdueTicks);
  next();
  EXPECT_EQ(answers.at(0).kind, GuestAnswer::Kind::kOverdue);
  EXPECT_EQ(supervisor->condition().trouble(), Condition::UNRESPONSIVE);
  ask(GuestRequest::kResume);
  says(Status::STOPPED);
  EXPECT_EQ(next(), Command::kRun);
  EXPECT_EQ(answers.size(), 1);
}

TEST_F(SupervisorTest, DoesNotCommitOnTheAnswerToAnEarlierStop) {
  outbound.phase = SourcePhase::kOffered;
  attach(Status::RUNNING);
  ask(GuestRequest::kStop);
  next();
  ask(GuestRequest::kResume);
  ask(GuestRequest::kStop);
  says(Status::STOPPED);
  EXPECT_EQ(next(), Command::kStop);
  EXPECT_THAT(answers, testing::IsEmpty());
  says(Status::STOPPED);
  next();
  EXPECT_EQ(answers.at(0).text, "state");
}

TEST_F(SupervisorTest, StopsAGuestThatRunsAfterItsHandover) {
  outbound.phase = SourcePhase::kOffered;
  attach(Status::RUNNING);
  ask(GuestRequest::kStop);
  EXPECT_EQ(next(), Command::kStop);
  says(Status::STOPPED);
  outbound.phase = SourcePhase::kCommitted;
  wait(Supervisor::kQueryTicks);
  EXPECT_EQ(next(), Command::kQuery);
  says(Status::RUNNING);
  EXPECT_EQ(next(), Command::kStop);
  wait(Supervisor::kOverdueTicks);
  EXPECT_TRUE(supervisor->wants_freeze());
}

TEST_F(SupervisorTest, AnswersAHaltOnlyOnceTheGuestHasHalted) {
  inbound.phase = DestinationPhase::kStarted;
  attach(Status::LOADED);
  EXPECT_EQ(next(), Command::kRun);
  ask(GuestRequest::kHalt);
  EXPECT_EQ(next(), Command::kHalt);
  says(Status::RUNNING, "it would rather not");
  EXPECT_EQ(next(), Command::COMMAND_NOT_SET);
  wait(2);
  EXPECT_EQ(supervisor->condition().trouble(), Condition::NOT_STOPPED);
  EXPECT_EQ(next(), Command::kHalt);
  EXPECT_THAT(answers, testing::IsEmpty());
  says(Status::STOPPED);
  EXPECT_EQ(next(), Command::COMMAND_NOT_SET);
  EXPECT_EQ(answers.size(), 1);
  EXPECT_EQ(supervisor->condition().trouble(), Condition::NONE);
  ask(GuestRequest::kStart);
  EXPECT_EQ(next(), Command::kRun);
}

TEST_F(SupervisorTest, DropsTheOldSocketEachTimeAHaltOvertakesARun) {
  inbound.phase = DestinationPhase::kStarted;
  attach(Status::LOADED);
  for (int turn = 0; turn < 2; ++turn) {
    EXPECT_EQ(next(), Command::kRun);
    ask(GuestRequest::kHalt);
    ASSERT_TRUE(supervisor->poll().connect);
    supervisor->on_connected();
    EXPECT_EQ(next(), Command::kHalt);
    says(Status::STOPPED);
    ask(GuestRequest::kStart);
  }
}

TEST_F(SupervisorTest, ActsOnAChangeOfTheRecordsWithoutWaitingForATick) {
  inbound.phase = DestinationPhase::kStarted;
  attach(Status::LOADED);
  EXPECT_EQ(next(), Command::kRun);
  says(Status::RUNNING);
  inbound.orphaned = true;
  EXPECT_EQ(next(), Command::kHalt);
  says(Status::STOPPED);
  inbound.orphaned = false;
  EXPECT_EQ(next(), Command::kRun);
}

TEST_F(SupervisorTest, GivesALargeGuestLongerToBeginTracking) {
  wire::Orders::Migrate order;
  order.mutable_spec()->mutable_vm()->set_pages(512 * kGiB / kPageBytes);
  outbound.begin(order);
  outbound.phase = SourcePhase::kOffered;
  attach(Status::RUNNING);
  ask(GuestRequest::kTrack);
  next();
  wait(2 * Supervisor::kOverdueTicks);
  next();
  EXPECT_THAT(answers, testing::IsEmpty());
  EXPECT_EQ(supervisor->condition().trouble(), Condition::NONE);
}

TEST_F(SupervisorTest, RepeatsATrackThatIsNotYetDoneAtEachTickButNotForEver) {
  outbound.phase = SourcePhase::kOffered;
  attach(Status::RUNNING);
  Status tracking = status(Status::RUNNING);
  tracking.set_tracking(true);
  const auto answer_at_next_tick = [&](bool not_yet) {
    wait(1);
    ASSERT_EQ(next(), Command::kTrack);
    tracking.set_not_yet(not_yet);
    ASSERT_TRUE(supervisor->on_status(tracking));
    ASSERT_EQ(next(), Command::COMMAND_NOT_SET);
  };
  ask(GuestRequest::kTrack);
  for (uint32_t i = 0; i < 4 * Supervisor::kOverdueTicks; ++i) answer_at_next_tick(true);
  EXPECT_THAT(answers, testing::IsEmpty());
  answer_at_next_tick(false);
  EXPECT_EQ(answers.at(0).kind, GuestAnswer::Kind::kDone);

  ask(GuestRequest::kTrack);
  for (int i = 0; i < 1000 && answers.size() == 1; ++i) answer_at_next_tick(true);
  EXPECT_EQ(answers.at(1).kind, GuestAnswer::Kind::kRefused);
}

TEST_F(SupervisorTest, AStopWaitsForALargeGuestToEndItsTrackingButNotForEver) {
  wire::Orders::Migrate order;
  order.mutable_spec()->mutable_vm()->set_pages(512 * kGiB / kPageBytes);
  outbound.begin(order);
  outbound.phase = SourcePhase::kOffered;
  Status tracking = status(Status::RUNNING);
  tracking.set_tracking(true);
  supervisor.emplace(inbound, outbound, tracking);
  supervisor->stop_tracking();
  ASSERT_EQ(next(), Command::kTrack);
  ask(GuestRequest::kStop);
  wait(2 * Supervisor::kOverdueTicks);
  next();
  EXPECT_THAT(answers, testing::IsEmpty());
  wait(5 * Supervisor::kOverdueTicks);
  next();
  EXPECT_THAT(answers, testing::SizeIs(1));
}

TEST_F(SupervisorTest, RefusesAStopFromAGuestThatHasStoppedTrackingItsWrites) {
  outbound.phase = SourcePhase::kOffered;
  attach(Status::RUNNING);
  ask(GuestRequest::kTrack);
  EXPECT_EQ(next(), Command::kTrack);
  Status tracking = status(Status::RUNNING);
  tracking.set_tracking(true);
  ASSERT_TRUE(supervisor->on_status(tracking));
  ask(GuestRequest::kStop);
  next();
  says(Status::STOPPED);
  next();
  EXPECT_EQ(answers.at(1).text, "it no longer tracks its writes");
}

TEST_F(SupervisorTest, ARefusedReleaseIsShownForAWhileAndNotRepeatedMeanwhile) {
  attach(Status::RUNNING);
  supervisor->release();
  ASSERT_EQ(next(), Command::kRelease);
  says(Status::RUNNING, "libvirt is busy");
  supervisor->release();
  EXPECT_EQ(next(), Command::COMMAND_NOT_SET);
  EXPECT_EQ(supervisor->condition().release_refusal(), "libvirt is busy");
  wait(Supervisor::kRefusalTicks + 1);
  EXPECT_EQ(supervisor->condition().release_refusal(), "");
}

TEST_F(SupervisorTest, AnOfferOvertakesARelease) {
  attach(Status::RUNNING);
  supervisor->release();
  outbound.phase = SourcePhase::kOffered;
  EXPECT_NE(next(), Command::kRelease);
}

}  // namespace
}  // namespace ferry::host
