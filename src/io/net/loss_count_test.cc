#include "io/net/loss_count.h"

#include <gtest/gtest.h>

namespace ferry::net {
namespace {

TEST(LossCount, ALossIsToldAtOnceAndOnlyOnce) {
  LossCount count;
  EXPECT_EQ(count.update({1, 40, 0}).lost_bytes, 40);
  EXPECT_EQ(count.update({3, 2040, 0}).lost_bytes, 2000);
  const LossCount::News news = count.update({3, 2040, 0});
  EXPECT_EQ(news.lost_bytes + news.found_bytes, 0);
}

TEST(LossCount, ADuplicateTakesBackAsMuchAsWasTold) {
  LossCount count;
  count.update({9, 360, 0});
  EXPECT_EQ(count.update({11, 2360, 0}).lost_bytes, 2000);
  EXPECT_EQ(count.update({11, 2360, 1}).found_bytes, 1000);
  EXPECT_EQ(count.update({11, 2360, 2}).found_bytes, 1000);
  EXPECT_EQ(count.update({11, 2360, 2}).found_bytes, 0);
}

TEST(LossCount, WhatWasNeverToldIsNotTakenBack) {
  LossCount count;
  for (const LossCount::Totals totals : {LossCount::Totals{1, 1000, 1}, {1, 1000, 5}}) {
    const LossCount::News news = count.update(totals);
    EXPECT_EQ(news.lost_bytes + news.found_bytes, 0);
  }
}

TEST(LossCount, AConnectionThatWasWrongIsDoubtedForAsManyPackets) {
  LossCount count;
  count.update({1, 1000, 0});
  count.update({1, 1000, 1});
  EXPECT_EQ(count.update({2, 2000, 1}).lost_bytes, 0);
  EXPECT_EQ(count.update({2, 2000, 2}).found_bytes, 0);
  EXPECT_EQ(count.update({5, 5000, 2}).lost_bytes, 2000);
}

}  // namespace
}  // namespace ferry::net
