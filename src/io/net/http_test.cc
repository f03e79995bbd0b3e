#include "io/net/http.h"

#include <gtest/gtest.h>

namespace ferry::net {
namespace {

TEST(ParseTarget, SplitsAndDecodes) {
  const auto target = parse_target("/v1/vms?state=lost%2Crunning&&follow&limit=5");
  ASSERT_TRUE(target);
  EXPECT_EQ(target->path, "/v1/vms");
  EXPECT_EQ(target->query, (HttpFields{{"state", "lost,running"}, {"follow", ""}, {"limit", "5"}}));
}

TEST(ParseTarget, RefusesWhatIsNotPrintable) {
  for (const auto* target : {"", "v1", "/%", "/%4", "/%zz", "/%00", "/?a=%ff", "/%-1"}) {
    EXPECT_FALSE(parse_target(target)) << target;
  }
}

}  // namespace
}  // namespace ferry::net
