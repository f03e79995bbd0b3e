#include "core/requests/admission.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace ferry::requests {
namespace {

using Ids = std::vector<Admission::Id>;

class Admitting : public testing::Test {
 protected:
  Admission::Verdicts arrive(size_t count) {
    for (size_t index = 0; index < count; ++index) admission.handle_arrived(++last, now);
    return admission.poll(now);
  }

  Admission admission;
  Admission::Id last = 0;
  Time now;
};

TEST_F(Admitting, AFreedPlaceGoesToTheFirstInLine) {
  EXPECT_EQ(arrive(Admission::kMostPlaces).admitted.size(), Admission::kMostPlaces);
  EXPECT_FALSE(admission.next_poll_at());
  EXPECT_EQ(arrive(2).admitted, Ids());
  admission.handle_ended(7);
  EXPECT_EQ(admission.poll(now).admitted, Ids({last - 1}));
}

TEST_F(Admitting, OneThatHasWaitedTooLongIsRefusedAndNeverAdmitted) {
  arrive(Admission::kMostPlaces + 1);
  EXPECT_EQ(admission.next_poll_at(), now + Admission::kLongestWait);
  EXPECT_EQ(admission.poll(now + Admission::kLongestWait - 1ms).refused, Ids());
  EXPECT_EQ(admission.poll(now += Admission::kLongestWait).refused, Ids({last}));
  admission.handle_ended(1);
  EXPECT_EQ(admission.poll(now).admitted, Ids());
}

TEST_F(Admitting, SlowChangesLeaveFewerPlaces) {
  arrive(Admission::kFewestPlaces - 1);
  now += Admission::kSlow;
  EXPECT_EQ(arrive(10).admitted.size(), 1);
}

TEST_F(Admitting, AFewThatAreStuckTakeOnlyTheirOwnPlaces) {
  arrive(10);
  now += 5s;
  EXPECT_EQ(arrive(Admission::kMostPlaces).admitted.size(), Admission::kMostPlaces - 10);
}

// The controller ends one change every 2 ms, and three come in that time.
TEST_F(Admitting, ThreefoldOverloadKeepsTheRateAndEveryAnswerIsPrompt) {
  std::deque<Admission::Id> working;
  std::map<Admission::Id, Time> arrivals;
  Duration slowest{};
  size_t served = 0;
  constexpr size_t kSteps = 5000;
  for (size_t step = 0; step < kSteps; ++step, now += 2ms) {
    if (!working.empty()) {
      slowest = std::max(slowest, now - arrivals.at(working.front()));
      admission.handle_ended(working.front());
      working.pop_front();
      ++served;
    }
    for (const int ahead : {1, 2, 3}) arrivals[last + ahead] = now;
    const Admission::Verdicts verdicts = arrive(3);
    working.insert(working.end(), verdicts.admitted.begin(), verdicts.admitted.end());
    for (const Admission::Id id : verdicts.refused) {
      slowest = std::max(slowest, now - arrivals.at(id));
    }
  }
  EXPECT_EQ(served, kSteps - 1);
  EXPECT_LT(slowest, 1s);
}

}  // namespace
}  // namespace ferry::requests
