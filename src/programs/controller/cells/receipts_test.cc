#include "programs/controller/cells/receipts.h"

#include <gtest/gtest.h>

namespace ferry::controller {
namespace {

TEST(Receipts, TheNextLeaderHasThemUntilTheyAreOld) {
  const Time start(24h);
  Answer answer;
  answer.add_hosts()->set_id("h1");
  Receipts first;
  first.add("key", answer, start);
  Notes::Batch stored{{"notes/other", Note()}};
  for (const auto& [key, value] : first.take_changes(start + 2h)) {
    ASSERT_TRUE(stored[key].ParseFromString(value.value_or("")));
  }

  Receipts next;
  next.load(stored, start + 2h);
  EXPECT_EQ(stored.size(), 1U);
  EXPECT_EQ(next.find("another"), nullptr);
  EXPECT_TRUE(next.take_changes(start + 3h).empty());
  ASSERT_NE(next.find("key"), nullptr);
  EXPECT_EQ(next.find("key")->answer.hosts(0).id(), "h1");

  EXPECT_EQ(next.take_changes(start + 4h).size(), 1U);
  EXPECT_EQ(next.find("key"), nullptr);
}

}  // namespace
}  // namespace ferry::controller
