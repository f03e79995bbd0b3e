#include "programs/cli/text/time_table.h"

#include <gmock/gmock.h>

namespace ferry::cli {
namespace {

using ::testing::ContainsRegex;
using ::testing::HasSubstr;
using ::testing::Not;

std::string printed(bool has_ended) {
  Json report = parse_json(R"({"job_s": 22,
    "phases": [{"words": "were empty", "hosts": 4, "done": 3, "half_s": 5.04}],
    "slow_hosts": [{"host": "r0h2", "rack": "r0", "way": "receives", "bytes_per_s": 11250000,
                    "usual_bytes_per_s": 50000000, "lost_s": 13.2}]})")
                    .value();
  report.as_object()["has_ended"] = has_ended;
  return time_table(report);
}

TEST(TimeTable, ARankThatWasNotReachedIsNeverShownAsZero) {
  EXPECT_THAT(printed(false), HasSubstr("5.0, not yet, not yet (3 of 4)"));
  EXPECT_THAT(printed(true), HasSubstr("5.0, never, never (3 of 4)"));
  EXPECT_THAT(printed(true), Not(HasSubstr("the tail")));
}

TEST(TimeTable, ASlowHostStandsBesideTheUsualSpeed) {
  EXPECT_THAT(printed(true), ContainsRegex("r0h2 +r0 +receives +90 +400 +13.2"));
}

}  // namespace
}  // namespace ferry::cli
