#include "programs/cli/text/console.h"

#include <gtest/gtest.h>

namespace ferry::cli {
namespace {

TEST(ConsoleFollower, ShowsEachByteOnceEvenIfTheOutputRepeats) {
  ConsoleFollower follower;
  EXPECT_EQ(follower.take("tick\r\n", 1, 6), "tick\n");
  EXPECT_EQ(follower.take("tick\r\n", 1, 6), "");
  EXPECT_EQ(follower.take("tick\r\ntick\r\n", 1, 12), "tick\n");
}

TEST(ConsoleFollower, FindsItsPlaceAfterAMove) {
  ConsoleFollower follower;
  follower.take("one two", 1, 90000);
  EXPECT_EQ(follower.take("", 2, 0), "");
  EXPECT_EQ(follower.take("one two three", 2, 13), " three");
}

}  // namespace
}  // namespace ferry::cli
