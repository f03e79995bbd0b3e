// A page of the source's image can't be read.
#include <gmock/gmock.h>

#include "core/migration/transcripts/transcript.h"

namespace ferry::migration {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Not;

constexpr uint64_t kBad = 320;

class Unreadable : public Transcript {
 protected:
  using Transcript::Transcript;

  void expect_it_stays() {
    EXPECT_TRUE(pair.runs_on_source);
    ASSERT_TRUE(pair.source_outcome);
    EXPECT_EQ(pair.source_outcome->result(), wire::Outcome::ABORTED);
    EXPECT_EQ(pair.source_outcome->cause(), wire::GUEST_UNMOVABLE);
    EXPECT_THAT(pair.source_outcome->reason(), HasSubstr("a bad page"));
  }

  void expect_only_that_page_is_lost() {
    ASSERT_TRUE(pair.destination_outcome);
    EXPECT_EQ(pair.destination_outcome->result(), wire::Outcome::LOST);
    EXPECT_THAT(pair.destination_outcome->missing_ranges(), ElementsAre(kBad, 1));
    EXPECT_THAT(pair.destination_outcome->reason(), HasSubstr("a bad page"));
    EXPECT_EQ(pair.source_record.phase, SourcePhase::kKept);
  }

  void spoil_once_it_has_started() {
    skip_to([](const Packet& packet) {
      return packet.message.status().phase() == wire::PHASE_STARTED;
    });
    pair.deliver();
    pair.spoil(kBad);
  }
};

class UnreadableInAPrecopy : public Unreadable {
 protected:
  UnreadableInAPrecopy() : Unreadable(wire::HYBRID) {}
};

TEST_F(UnreadableInAPrecopy, TheGuestIsNeverStopped) {
  skip_to(is(Message::kFetch));
  pair.spoil(kBad);
  EXPECT_THAT(rest(), Not(HasSubstr("guest stops")));
  expect_it_stays();
}

TEST_F(UnreadableInAPrecopy, AGoodCopyOfThePageStillServesAfterTheCommit) {
  skip_to(is(Message::kStart));
  pair.spoil(kBad);
  EXPECT_THAT(rest(), HasSubstr("destination: completed"));
}

TEST_F(Unreadable, AGuestThatHasYetToStartIsGivenBack) {
  skip_to(is(Message::kStart));
  pair.guests_answer = false;
  pair.spoil(kBad);
  rest();
  expect_it_stays();
}

TEST_F(Unreadable, ASplitGuestGetsEveryOtherPageAndIsThenLost) {
  spoil_once_it_has_started();
  pair.touch(kBad);
  EXPECT_THAT(rest(), Not(HasSubstr("paused")));
  expect_only_that_page_is_lost();
}

TEST_F(Unreadable, ThatOutlastsACrashOfItsSourcesAgent) {
  spoil_once_it_has_started();
  pair.restart(SOURCE);
  rest();
  expect_only_that_page_is_lost();
}

}  // namespace
}  // namespace ferry::migration
