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

}  // namespace
}  // namespace ferry::fleet
