#include "core/fleet/concerns.h"

#include <gtest/gtest.h>

namespace ferry::fleet {
namespace {

TEST(Concerns, EachKindHasWordsOfItsOwn) {
  const auto& kinds = *api::Concern::Kind_descriptor();
  std::set titles{words_for(static_cast<api::Concern::Kind>(-1)).title};
  for (int index = 0; index < kinds.value_count(); ++index) {
    const auto kind = static_cast<api::Concern::Kind>(kinds.value(index)->number());
    EXPECT_TRUE(titles.insert(words_for(kind).title).second) << kinds.value(index)->name();
  }
}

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
