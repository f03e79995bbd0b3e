#include "core/forecast/budget_shares.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <numeric>
#include <random>

namespace ferry::forecast {
namespace {

constexpr size_t kCells = 3;
using Counts = std::array<uint32_t, kCells>;

class Dealing : public testing::Test {
 protected:
  void add_guests(int count, uint32_t max_moving) {
    fleet::Treatment treatment;
    if (max_moving > 0) treatment.groups.push_back({"db", max_moving});
    for (; count > 0; --count) budgets.add_guest(treatment);
  }

  Counts deal(const Counts& moving, const Counts& awaited) {
    std::vector<BudgetShares::Use> uses(kCells);
    for (size_t cell = 0; cell < kCells; ++cell) {
      uses[cell].cell = cell;
      if (moving[cell] > 0) uses[cell].moving["db"] = moving[cell];
      if (awaited[cell] > 0) uses[cell].awaited["db"] = awaited[cell];
    }
    for (const BudgetShares::Share& share : budgets.deal(uses))
      shares.at(share.cell) = share.places;
    return shares;
  }

  BudgetShares budgets;
  Counts shares{};
};

TEST_F(Dealing, ACellKeepsItsUnusedPlacesUntilAnotherWaitsForThem) {
  add_guests(10, 4);
  EXPECT_EQ(deal({0, 0, 0}, {3, 0, 0}), (Counts{3, 0, 0}));
  EXPECT_EQ(deal({1, 0, 0}, {0, 1, 0}), (Counts{3, 1, 0}));
  EXPECT_EQ(deal({1, 1, 0}, {0, 0, 2}), (Counts{1, 1, 2}));
}

TEST_F(Dealing, APlaceIsUsedAgainOnlyIfNoOtherCellWaits) {
  add_guests(10, 1);
  EXPECT_EQ(deal({0, 0, 0}, {2, 0, 0}), (Counts{1, 0, 0}));
  EXPECT_EQ(deal({1, 0, 0}, {1, 0, 0}), (Counts{1, 0, 0}));
  EXPECT_EQ(deal({1, 0, 0}, {1, 1, 0}), (Counts{0, 0, 0}));
  EXPECT_EQ(deal({0, 0, 0}, {0, 1, 1}), (Counts{0, 1, 0}));
}

TEST_F(Dealing, NoUseOfTheSharesExceedsTheBudget) {
  constexpr uint32_t kBudget = 5;
  add_guests(100, kBudget);
  std::mt19937_64 random;
  const auto up_to = [&](uint32_t most) { return static_cast<uint32_t>(random() % (most + 1)); };
  Counts moving{};
  for (int step = 0; step < 10'000; ++step) {
    Counts most = deal(moving, {up_to(1) * up_to(4), up_to(1) * up_to(4), up_to(1) * up_to(4)});
    for (size_t cell = 0; cell < kCells; ++cell) {
      most[cell] = std::max(most[cell], moving[cell]);
      moving[cell] = up_to(most[cell]);
    }
    ASSERT_LE(std::accumulate(most.begin(), most.end(), 0u), kBudget) << step;
  }
}

TEST_F(Dealing, ThereIsNoSlackOnceABudgetSetsThePace) {
  add_guests(800, 2);
  add_guests(3200, 0);
  EXPECT_EQ(budgets.slack(80, 2), 320s);
  EXPECT_EQ(budgets.slack(80, 10), 0s);
  EXPECT_EQ(budgets.slack(80, 50), 0s);
}

}  // namespace
}  // namespace ferry::forecast
