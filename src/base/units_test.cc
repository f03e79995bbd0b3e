#include "base/units.h"

#include <gtest/gtest.h>

#include <cmath>

namespace ferry {
namespace {

TEST(Units, ANumberOutOfRangeBecomesTheNearestInIt) {
  EXPECT_EQ(saturated<uint64_t>(-1e300), 0U);
  EXPECT_EQ(saturated<uint64_t>(0x1p64), UINT64_MAX);
  EXPECT_EQ(saturated<int32_t>(-1e10), INT32_MIN);
  EXPECT_EQ(saturated<int32_t>(std::nan("")), 0);
  EXPECT_EQ(saturated<int32_t>(-7.9), -7);
}

TEST(Units, AnEndlessWaitEndsInTheFuture) {
  EXPECT_GT(Time(24h) + from_seconds(HUGE_VAL), Time(24h * 365));
  EXPECT_EQ(from_seconds(1.5), 1500ms);
}

}  // namespace
}  // namespace ferry
