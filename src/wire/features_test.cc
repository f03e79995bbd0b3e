#include "wire/features.h"

#include <gtest/gtest.h>

#include "wire/control.pb.h"

namespace ferry::wire {
namespace {

TEST(Features, AreAllAnnouncedAlsoInTheFormThatRelease4Reads) {
  Report report;
  announce_features(report);
  EXPECT_TRUE(report.has_first_features());
  report.clear_has_first_features();
  for (int feature = 0; feature < static_cast<int>(Feature::kEnd); ++feature) {
    EXPECT_TRUE(has_feature(report, static_cast<Feature>(feature))) << feature;
  }
}

TEST(Features, OfAPeerThatOnlySetsTheFlagAreTheFirstFiveAndNoLaterOne) {
  Report report;
  EXPECT_FALSE(has_feature(report, Feature::kRestartsByUid));
  report.set_has_first_features(true);
  for (int feature = 0; feature < 64; ++feature) {
    EXPECT_EQ(has_feature(report, static_cast<Feature>(feature)), feature < 5) << feature;
  }
}

}  // namespace
}  // namespace ferry::wire
