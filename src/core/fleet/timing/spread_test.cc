#include "core/fleet/timing/spread.h"

#include <gtest/gtest.h>

#include <numeric>

namespace ferry::fleet {
namespace {

std::vector<uint64_t> from(uint64_t first, size_t count) {
  std::vector<uint64_t> numbers(count);
  std::iota(numbers.begin(), numbers.end(), first);
  return numbers;
}

TEST(RanksOfManyNumbers, AreExactForFew) {
  const timing::Spread spread = spread_of({70, 10, 40, 20, 30, 100, 60, 50, 90, 80});
  EXPECT_EQ(rank_of(spread, 0.5), 50.0);
  EXPECT_EQ(rank_of(spread, 0.9), 90.0);
  EXPECT_EQ(rank_of(spread, 1), 100.0);
  EXPECT_FALSE(rank_of(spread_of({}), 0.5));
}

TEST(RanksOfManyNumbers, AreUnknownWhileTooManyAreYetToCome) {
  const timing::Spread spread = spread_of(from(1, 6));
  EXPECT_EQ(rank_of(spread, 0.5, 10), 5.0);
  EXPECT_FALSE(rank_of(spread, 0.9, 10));
}

TEST(RanksOfManyNumbers, HoldAcrossUnlikeCellsInLittleRoom) {
  timing::Spread spread = spread_of(from(1, 5555));
  EXPECT_LE(spread.values_size(), 100);
  spread.MergeFrom(spread_of(from(5556, 445)));
  EXPECT_EQ(count_of(spread), 6000U);
  EXPECT_NEAR(rank_of(spread, 0.5).value(), 3030, 30);
  EXPECT_NEAR(rank_of(spread, 0.9).value(), 5430, 30);
  EXPECT_EQ(rank_of(spread, 1), 6000.0);
}

TEST(RanksOfManyNumbers, AreWithinATenthIfAddedOneByOne) {
  timing::Spread spread;
  for (const uint64_t number : from(100, 40'000)) add_roughly(spread, number);
  EXPECT_LT(spread.ByteSizeLong(), 700U);
  EXPECT_NEAR(rank_of(spread, 0.5).value(), 20'100, 2010);
  EXPECT_NEAR(rank_of(spread, 0.99).value(), 39'700, 3970);
}

}  // namespace
}  // namespace ferry::fleet
