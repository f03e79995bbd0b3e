#include "io/memory/crew.h"

#include <gmock/gmock.h>

namespace ferry::memory {
namespace {

TEST(Crew, DoesEachItemOnceAndReportsAFailure) {
  for (const size_t helpers : {0, 3}) {
    Crew crew(helpers);
    std::vector<int> times(1000);
    for (int loop = 0; loop < 20; ++loop) {
      const bool fails = loop % 2 == 0;
      const auto work = [&](size_t item) {
        ++times[item];
        return !fails || item != 700;
      };
      EXPECT_NE(crew.all_of(times.size(), work), fails);
    }
    EXPECT_THAT(times, testing::Each(20));
  }
}

}  // namespace
}  // namespace ferry::memory
