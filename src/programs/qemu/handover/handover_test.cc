#include "programs/qemu/handover/handover.h"

#include <gmock/gmock.h>

namespace ferry::qemu {
namespace {

// Each act is noted as its actor's name and its step's number.
struct Transcript {
  Result<> note(char actor, auto step) {
    const std::string act = actor + std::to_string(static_cast<int>(step));
    acts += act + " ";
    return act == failing ? fail(act) : Result<>();
  }

  std::string acts;
  std::string failing;
};

class Noter final : public Participant {
 public:
  Noter(char name, Transcript& transcript) : name_(name), transcript_(transcript) {}

  Result<> offer(Offer step, Description& description) override {
    if (step == Offer::kDescribe) description.live += name_;
    return transcript_.note(name_, step);
  }
  Result<> stop(Stop step, Description& /*description*/) override {
    return transcript_.note(name_, step);
  }
  Result<> undo(Undo step) override { return transcript_.note(name_, step); }
  Result<> finish(Finish step, const Trailer& /*trailer*/) override {
    return transcript_.note(name_, step);
  }
  void pack(Trailer& trailer) const override { trailer.add_disk_sizes(name_); }

 private:
  const char name_;
  Transcript& transcript_;
};

class HandoverTest : public testing::Test {
 protected:
  Participants two() {
    Participants all;
    all.push_back(std::make_unique<Noter>('a', transcript));
    all.push_back(std::make_unique<Noter>('b', transcript));
    return all;
  }
  Handover::Work driver(int step) {
    return [this, step](Description&) { return transcript.note('D', step); };
  }
  Result<Description> stop() {
    return handover.stop({driver(0), driver(1), driver(2), driver(3), driver(4)});
  }

  Transcript transcript;
  Handover handover{two()};
};

TEST_F(HandoverTest, TheDriverActsLastAtEachStepOfAStop) {
  EXPECT_TRUE(stop());
  EXPECT_EQ(transcript.acts, "a0 b0 D0 a1 b1 D1 a2 b2 D2 a3 b3 D3 a4 b4 D4 ");
}

TEST_F(HandoverTest, TheVmIsNotSavedIfAParticipantRefuses) {
  transcript.failing = "a3";
  EXPECT_EQ(stop().error(), "a3");
  EXPECT_THAT(transcript.acts, testing::EndsWith("D2 a3 "));
}

TEST_F(HandoverTest, NobodyActsAfterTheDriverHasFailed) {
  transcript.failing = "D1";
  EXPECT_EQ(stop().error(), "D1");
  EXPECT_THAT(transcript.acts, testing::EndsWith("b1 D1 "));
}

TEST_F(HandoverTest, AnOfferOfAHeldVmDescribesItButRemembersNothingAnew) {
  const Handover::OfferWork work{.describe = driver(1), .remember = driver(2)};
  EXPECT_EQ(handover.offer(work, /*is_held=*/true).value().live, "ab");
  EXPECT_EQ(std::exchange(transcript.acts, ""), "a0 b0 a1 b1 D1 ");
  EXPECT_TRUE(handover.offer(work));
  EXPECT_THAT(transcript.acts, testing::EndsWith("D1 a2 b2 D2 "));
}

TEST_F(HandoverTest, AnUndoGoesBackwardsAndAFinishForwards) {
  EXPECT_TRUE(handover.undo(Undo::kThaw));
  EXPECT_TRUE(handover.finish(Finish::kPrepare));
  transcript.failing = "b1";
  EXPECT_FALSE(handover.undo(Undo::kRun));
  EXPECT_EQ(transcript.acts, "b0 a0 a0 b0 b1 ");
}

TEST_F(HandoverTest, EachParticipantPacksItsPartOfTheTrailer) {
  const Trailer trailer = handover.trailer();
  EXPECT_THAT(trailer.disk_sizes(), testing::ElementsAre('a', 'b'));
}

}  // namespace
}  // namespace ferry::qemu
