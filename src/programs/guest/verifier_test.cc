#include <gmock/gmock.h>

#include "programs/guest/testing/test_guest.h"

namespace ferry::guest {
namespace {

using Command = TestGuest::Command;
using Kind = Event::Kind;
using testing::HasSubstr;

class Verifier : public testing::Test {
 protected:
  // Stops the guest once it has rewritten every page.
  void sweep() {
    guest_.ask(Command::kRun);
    guest_.await_steps(kShape.pages);
    guest_.ask(Command::kStop);
  }

  void expect_wrong(const std::string& finding) {
    const TestGuest::Verification verification = guest_.verify();
    EXPECT_EQ(verification.exit_code, 1);
    EXPECT_THAT(verification.output, HasSubstr(finding));
  }

  void SetUp() override { sweep(); }

  static constexpr Shape kShape{.pages = 130, .vcpus = 1};
  const TestGuest guest_{kShape, R"({"pattern": "sequential", "write_percent": 100})"};
};

TEST_F(Verifier, CatchesAStalePage) {
  const Page stale = guest_.read_page(129);
  sweep();
  guest_.write_page(129, stale);
  expect_wrong(R"("first_bad_pages":[129],"bad_digests":[])");
}

TEST_F(Verifier, CatchesAStaleReadThatWasLaterOverwritten) {
  const Page stale = guest_.read_page(7);
  sweep();
  const Page fresh = guest_.read_page(7);
  guest_.write_page(7, stale);
  sweep();
  Page repaired;
  repaired.write({}, PageIndex(7), {guest_.read_page(7).version + fresh.version - stale.version});
  guest_.write_page(7, repaired);
  expect_wrong(R"("bad_pages":0,"first_bad_pages":[],"bad_digests":[0])");
}

TEST_F(Verifier, CatchesAZeroedPageAndSoDoesTheGuest) {
  guest_.write_page(0, {});
  expect_wrong(R"("first_bad_pages":[0])");
  sweep();
  EXPECT_EQ(guest_.events(Kind::kBadPage).at(0).b, 0U);
}

TEST_F(Verifier, CatchesAFlippedBitAndAMisplacedPageAndSoDoesTheGuest) {
  Page flipped = guest_.read_page(3);
  flipped.payload[200] ^= 1;
  guest_.write_page(3, flipped);
  guest_.write_page(70, guest_.read_page(71));
  expect_wrong(R"("first_bad_pages":[3,70])");
  sweep();
  EXPECT_GE(guest_.slot(0).bad_pages, 2U);
}

TEST_F(Verifier, CatchesAnotherSeed) {
  EXPECT_EQ(guest_.verify(R"(--workload '{"seed": 1}')").exit_code, 1);
  EXPECT_EQ(guest_.verify("--workload junk").exit_code, 2);
}

TEST(VerifierOfClearedPages, CatchesOldDataAndALostSmallWrite) {
  const TestGuest guest(
      {.pages = 130, .vcpus = 1},
      R"({"pattern": "sequential", "write_percent": 100, "zeroing_percent": 40})");
  guest.await_steps(400);
  guest.ask(Command::kStop);
  EXPECT_EQ(guest.verify().exit_code, 0);

  uint64_t cleared = 0;
  while (!guest.read_page(cleared).is_zero()) ++cleared;
  uint64_t marked = cleared;
  while (guest.read_page(marked).mark == 0) marked = (marked + 1) % 130;
  Page old;
  old.write({}, PageIndex(cleared), {.version = 1});
  guest.write_page(cleared, old);
  old.write({}, PageIndex(marked), {.version = guest.read_page(marked).version});
  guest.write_page(marked, old);
  EXPECT_THAT(guest.verify().output, HasSubstr(R"("bad_pages":2,)"));
}

TEST(VerifierOfParts, AgreesWithAGuestThatRewritesThemAndCatchesAStaleOne) {
  const TestGuest guest(
      {.pages = 130, .vcpus = 1},
      R"({"pattern": "sequential", "write_percent": 100, "write_bytes": 1024,)"
      R"( "repeated_percent": 75, "small_write_percent": 30, "zeroing_percent": 5})");
  guest.await_steps(1300);
  guest.ask(Command::kStop);
  EXPECT_EQ(guest.verify().exit_code, 0);

  Page changed = guest.read_page(9);
  changed.payload[200] ^= 1;
  changed.write_mark(PageIndex(9), changed.mark);  // so that only the replay can tell
  guest.write_page(9, changed);
  EXPECT_THAT(guest.verify().output, HasSubstr(R"("first_bad_pages":[9])"));
}

TEST(VerifierOfHoles, CatchesDataWhereThereShouldBeNone) {
  const TestGuest guest({.pages = 1001, .vcpus = 3}, R"({"pattern": "idle", "zero_percent": 100})");
  EXPECT_EQ(guest.verify().exit_code, 0);
  guest.write_page(1000, {.payload = {1}});
  EXPECT_THAT(guest.verify().output, HasSubstr(R"("first_bad_pages":[1000])"));
}

}  // namespace
}  // namespace ferry::guest
