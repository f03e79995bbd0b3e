#include "core/fleet/status/concerns.h"

#include <gtest/gtest.h>

namespace ferry::fleet {
namespace {

TEST(Concerns, CellsAreJoinedWithoutCountingASubjectTwice) {
  constexpr auto kKind = api::Concern::certificate_expiring;
  api::CellStatus east;
  api::CellStatus west;
  for (int host = 0; host < 30; ++host) add_concern(east, kKind, std::to_string(host), "soon");
  add_concern(west, kKind, "0");
  add_concern(west, kKind, "another");
  merge_concerns(east, west);
  ASSERT_EQ(east.concerns_size(), 1);
  EXPECT_EQ(east.concerns(0).count(), 31U);
  EXPECT_EQ(east.concerns(0).subjects_size(), 20);
  EXPECT_EQ(east.concerns(0).detail(), "soon");
}

TEST(Concerns, TheLatestDetailIsKeptWithinACellAndAmongCells) {
  api::CellStatus east;
  api::CellStatus west;
  add_dated_concern(east, api::Concern::hosts_slow, "h1", "old", 1);
  add_dated_concern(east, api::Concern::hosts_slow, "h2", "newer", 3);
  add_dated_concern(east, api::Concern::hosts_slow, "h3", "older", 2);
  EXPECT_EQ(east.concerns(0).detail(), "newer");
  add_dated_concern(west, api::Concern::hosts_slow, "h4", "newest", 4);
  merge_concerns(east, west);
  EXPECT_EQ(east.concerns(0).detail(), "newest");
  EXPECT_EQ(east.concerns(0).count(), 4);
}

}  // namespace
}  // namespace ferry::fleet
