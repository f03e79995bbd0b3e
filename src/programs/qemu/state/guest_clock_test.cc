#include "programs/qemu/state/guest_clock.h"

#include <gtest/gtest.h>

namespace ferry::qemu {
namespace {

constexpr Duration kToday = 1'800'000'000s;

// `elapsed` is the true time since the story began.
GuestClock::Moment at(Duration elapsed, Duration hosts_error = 0s) {
  return {Time(1h + elapsed), kToday + elapsed + hosts_error};
}

// How far from the true date the guest is set, once it has been found `offset` from it.
std::optional<Duration> read(GuestClock& clock, Duration elapsed, Duration offset) {
  const auto date =
      clock.on_reading({at(elapsed).time, at(elapsed).time, at(elapsed).date + offset});
  return date ? std::optional(*date - at(elapsed).date) : std::nullopt;
}

// The offer takes a second, and the VM stops ten seconds after it was made. A ping takes no time.
GuestClock move(GuestClock& source, Duration offered, Duration hosts_error = 0s,
                Duration in_transit = 0s) {
  GuestClock destination(at(offered + 1s, hosts_error));
  source.on_stop(at(offered + 10s).time);
  destination.note_lead(hosts_error);
  destination.unpack(source.pack(at(offered + 10s)), at(offered).date,
                     at(offered + 10s + in_transit, hosts_error));
  return destination;
}

TEST(GuestClock, OneThatHasNotStoppedIsNeverSet) {
  for (const Duration offset : {-24h, 1h}) {
    GuestClock clock(at(0s));
    EXPECT_EQ(read(clock, 5s, offset), std::nullopt);
    EXPECT_EQ(read(clock, 50s, offset - 2s), std::nullopt);
    EXPECT_TRUE(clock.is_settled());
  }
}

TEST(GuestClock, ItKeepsItsOwnOffsetWhateverTheDestinationsClockShows) {
  for (const Duration hosts_error : {0s, -1s, 1s, 2s, 60s, -3600s}) {
    GuestClock source(at(0s));
    read(source, 5s, 1h);
    GuestClock clock = move(source, 100s, hosts_error);
    EXPECT_EQ(read(clock, 140s, 1h - 25s), 1h);
    EXPECT_FALSE(clock.is_settled());
    EXPECT_EQ(read(clock, 141s, 1h), std::nullopt);
    EXPECT_TRUE(clock.is_settled());
  }
}

TEST(GuestClock, ItGetsBackTheTimeForWhichItsStateWasOnTheWay) {
  GuestClock source(at(0s));
  read(source, 5s, -24h);
  GuestClock clock = move(source, 100s, 0s, 60s);
  EXPECT_EQ(read(clock, 171s, -24h - 60s), -24h);
}

TEST(GuestClock, ASmallLeadIsNotTakenForTheStatesTrip) {
  GuestClock source(at(0s));
  read(source, 5s, 0s);
  GuestClock clock = move(source, 100s, 1500ms, 1s);
  EXPECT_EQ(read(clock, 112s, -1s), 0s);
}

TEST(GuestClock, WithoutAMeasuredLeadItLosesTheQuickerTripAndIsNotPutAhead) {
  GuestClock source(at(0s));
  read(source, 5s, 0s);
  GuestClock clock(at(101s, 1s));
  source.on_stop(at(110s).time);
  clock.unpack(source.pack(at(110s)), at(100s).date, at(170s, 1s));
  EXPECT_EQ(read(clock, 171s, -60s), -1s);
}

TEST(GuestClock, WhatNoStopExplainsIsTheGuestsOwnDoing) {
  for (const Duration offset : {-1h, 1h}) {
    GuestClock source(at(0s));
    read(source, 5s, 0s);
    GuestClock clock = move(source, 100s);
    EXPECT_EQ(read(clock, 111s, offset), std::nullopt);
    clock.on_stop(at(200s).time);
    EXPECT_EQ(read(clock, 210s, offset - 9s), offset);
  }
}

TEST(GuestClock, ALongPreCopyIsNoStop) {
  for (const Duration set_back : {0s, 120s}) {
    GuestClock source(at(0s));
    read(source, 5s, 0s);
    GuestClock clock(at(101s));
    clock.on_stop(at(101s).time);
    source.on_stop(at(700s).time);
    clock.unpack(source.pack(at(700s)), at(100s).date, at(700s));
    EXPECT_EQ(read(clock, 710s, -set_back - 9s).has_value(), set_back == 0s);
  }
}

TEST(GuestClock, AHandoverThatWasPutOffIsMadeUpForToo) {
  GuestClock source(at(0s));
  read(source, 5s, 7s);
  source.on_stop(at(102s).time);
  GuestClock clock = move(source, 100s);
  EXPECT_EQ(read(clock, 112s, 7s - 9s), 7s);
}

TEST(GuestClock, ALagFollowsItToTheNextHost) {
  GuestClock source(at(0s));
  read(source, 5s, 7s);
  GuestClock second = move(source, 100s);
  GuestClock third = move(second, 1000s);
  EXPECT_EQ(read(third, 1011s, 7s - 800s), 7s);
}

TEST(GuestClock, SmallLossesDoNotAddUp) {
  GuestClock clock(at(0s));
  read(clock, 5s, 0s);
  clock.on_stop(at(10s).time);
  EXPECT_EQ(read(clock, 11s, -40ms), std::nullopt);
  clock.on_stop(at(20s).time);
  EXPECT_EQ(read(clock, 21s, -80ms), 0s);
}

}  // namespace
}  // namespace ferry::qemu
