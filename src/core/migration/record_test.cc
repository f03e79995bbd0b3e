#include "core/migration/record.h"

#include <gtest/gtest.h>

#include <memory>

namespace ferry::migration {
namespace {

TEST(Record, OnlyTheKeyThatWasVouchedForPassesWithoutAnAuthority) {
  const auto record = std::make_unique<Record>();
  const Validity unvouched;
  EXPECT_FALSE(record->check_peer("first", unvouched, 15s));
  record->trust_peer("first", {10s, 20s}, 15s);
  record->trust_peer("second", unvouched, 15s);
  EXPECT_TRUE(record->check_peer("first", unvouched, 15s));
  EXPECT_FALSE(record->check_peer("second", unvouched, 15s));

  record->begin({});
  EXPECT_FALSE(record->check_peer("first", unvouched, 15s));
}

TEST(Record, AStopThatEndsDuringAMoveIsNeverOneFromBeforeIt) {
  const auto record = std::make_unique<SourceRecord>();
  EXPECT_EQ(record->earlier_stops(2500us), 2500us);
  EXPECT_EQ(record->earlier_stops(12s), 2ms);
}

}  // namespace
}  // namespace ferry::migration
