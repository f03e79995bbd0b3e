#include "core/requests/reservation_batches.h"

#include <gtest/gtest.h>

namespace ferry::requests {
namespace {

using Reservation = ReservationBatches::Reservation;
using Release = ReservationBatches::Release;
using Ids = std::vector<ReservationBatches::Id>;

// Those of the next batch, which returns at once.
Ids next_ids(ReservationBatches& batches) {
  const ReservationBatches::Batch batch = batches.poll().value_or(ReservationBatches::Batch());
  batches.handle_returned();
  Ids ids;
  for (const Release& one : batch.releases) ids.push_back(one.id);
  for (const Reservation& one : batch.reservations) ids.push_back(one.id);
  return ids;
}

TEST(ReservationBatches, AllThatComeWhileOneIsOutShareTheNext) {
  ReservationBatches batches(128);
  EXPECT_FALSE(batches.poll());
  batches.add(Reservation{.id = 1, .name = "a"});
  EXPECT_TRUE(batches.poll());
  batches.add(Reservation{.id = 2, .name = "b"});
  batches.add(Reservation{.id = 3, .name = "c"});
  batches.add(Release{4, {"a/1"}});
  EXPECT_FALSE(batches.poll());
  batches.handle_returned();
  EXPECT_EQ(next_ids(batches), Ids({4, 2, 3}));
  EXPECT_FALSE(batches.poll());
}

TEST(ReservationBatches, RivalsGoOneByOneAndHoldUpNoOtherName) {
  ReservationBatches batches(128);
  for (const uint64_t id : {1, 2, 3}) batches.add(Reservation{.id = id, .name = "a"});
  batches.add(Reservation{.id = 4, .name = "b"});
  EXPECT_EQ(next_ids(batches), Ids({1, 4}));
  EXPECT_EQ(next_ids(batches), Ids({2}));
  EXPECT_EQ(next_ids(batches), Ids({3}));
}

TEST(ReservationBatches, NoBatchIsTooLargeForATransaction) {
  ReservationBatches batches(6);
  batches.add(Release{1, {"x/1"}});
  batches.add(Release{2, std::vector<std::string>(9, "y/1")});
  for (const uint64_t id : {3, 4, 5}) {
    batches.add(Reservation{.id = id, .name = std::to_string(id)});
  }
  EXPECT_EQ(next_ids(batches), Ids({1, 3, 4}));
  EXPECT_EQ(next_ids(batches), Ids({2}));
  EXPECT_EQ(next_ids(batches), Ids({5}));
}

}  // namespace
}  // namespace ferry::requests
