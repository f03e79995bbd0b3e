#include "wire/texts.h"

#include <gtest/gtest.h>

#include "wire/control.pb.h"

namespace ferry::wire {
namespace {

TEST(Texts, KeepWhatCanBePrinted) {
  EXPECT_EQ(plain_text("can't open 'größe.img' 🙂"), "can't open 'größe.img' 🙂");
  EXPECT_EQ(plain_text("a\nb\x1b[K\x7f"), "a?b?[K?");
  EXPECT_EQ(plain_text("\xc2\x9b \xc0\x8a \xed\xa0\x80 \xff \xe2\x82"), "?? ?? ??? ? ??");
}

TEST(Texts, AreCutBetweenCharacters) {
  const std::string start(kLongestText - 1, 'x');
  EXPECT_EQ(plain_text(start + "ö"), start);
}

TEST(Texts, AnOddByteInAnErrorDoesNotCostTheReport) {
  Report report;
  report.add_outcomes()->set_reason("no such file: \xff");
  report.add_guests()->add_proofs("\xff\n");
  report.add_labels("a\tb");
  make_texts_plain(report);
  ASSERT_TRUE(report.ParseFromString(report.SerializeAsString()));
  EXPECT_EQ(report.outcomes(0).reason(), "no such file: ?");
  EXPECT_EQ(report.guests(0).proofs(0), "\xff\n");
  EXPECT_EQ(report.labels(0), "a?b");
}

}  // namespace
}  // namespace ferry::wire
