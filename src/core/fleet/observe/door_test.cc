#include "core/fleet/observe/door.h"

#include <gtest/gtest.h>

#include "wire/texts.h"

namespace ferry::fleet {
namespace {

wire::Report plain_report() {
  wire::Report report;
  report.set_rack("r0");
  report.add_guests()->mutable_spec()->set_vm("vm");
  return report;
}

TEST(Door, RefusesWhatNoAgentSends) {
  wire::Report report = plain_report();
  EXPECT_TRUE(admit_report(report));
  report.set_rack("$(reboot)");
  EXPECT_FALSE(admit_report(report));
  report = plain_report();
  *report.add_guests() = report.guests(0);
  EXPECT_FALSE(admit_report(report));
  report = plain_report();
  report.add_labels("no value");
  EXPECT_FALSE(admit_report(report));
  report = plain_report();
  for (int count = 0; count < 5000; ++count) report.add_migrations();
  EXPECT_FALSE(admit_report(report));
}

TEST(Door, DropsStoredNumbersThatNoLeaderWrites) {
  records::Record record;
  api::Job& view = *record.mutable_job()->mutable_view();
  view.set_bytes_total(4096);
  EXPECT_FALSE(mend_record(record));
  view.set_bytes_done(-1);
  view.set_longest_patch_s(1e300);
  EXPECT_TRUE(mend_record(record));
  EXPECT_EQ(view.bytes_done(), 0);
  EXPECT_FALSE(view.has_longest_patch_s());
  EXPECT_EQ(view.bytes_total(), 4096);
}

TEST(Door, AdmitsOddTextsAndManyOutcomes) {
  wire::Report report = plain_report();
  report.set_patch_level("one\ntwo");
  for (int count = 0; count < 5000; ++count)
    report.add_outcomes()->set_reason(std::string(2000, '\x1b'));
  ASSERT_TRUE(admit_report(report));
  EXPECT_EQ(report.patch_level(), "one?two");
  EXPECT_EQ(report.outcomes_size(), 4096);
  EXPECT_EQ(report.outcomes(0).reason(), std::string(wire::kLongestText, '?'));
}

TEST(Door, MendsWhatWasStoredUnchecked) {
  records::Record record;
  record.mutable_vm()->mutable_spec()->add_labels("app=db");
  EXPECT_FALSE(mend_record(record));
  record.mutable_vm()->mutable_spec()->add_labels(std::string(kMiB, 'x'));
  EXPECT_TRUE(mend_record(record));
  EXPECT_LT(record.ByteSizeLong(), kLongestSpec);
  record.mutable_host()->set_rack(std::string(kMiB, 'x'));
  EXPECT_TRUE(mend_record(record));
  EXPECT_EQ(record.host().rack(), "");
}

}  // namespace
}  // namespace ferry::fleet
