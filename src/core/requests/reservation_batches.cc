#include "core/requests/reservation_batches.h"

#include <algorithm>
#include <set>
#include <utility>

namespace ferry::requests {
namespace {

constexpr size_t kStepsOfAReservation = 2;

}  // namespace

void ReservationBatches::add(Reservation reservation) {
  reservations_.push_back(std::move(reservation));
}

void ReservationBatches::add(Release release) {
  release.keys.resize(std::min(release.keys.size(), most_steps_));
  releases_.push_back(std::move(release));
}

// Releases go first, since they end requests that have been carried out. They can't starve the
// reservations, as each release follows one.
std::optional<ReservationBatches::Batch> ReservationBatches::poll() {
  if (is_out_ || (reservations_.empty() && releases_.empty())) return std::nullopt;
  is_out_ = true;
  Batch batch;
  size_t room = most_steps_;
  for (; !releases_.empty() && releases_.front().keys.size() <= room; releases_.pop_front()) {
    room -= releases_.front().keys.size();
    batch.releases.push_back(std::move(releases_.front()));
  }
  // Two rivals in one transaction would each see the other, and both give up. So the second waits.
  std::set<std::string> names;
  for (Reservation& one : std::exchange(reservations_, {})) {
    if (room < kStepsOfAReservation || !names.insert(one.name).second) {
      reservations_.push_back(std::move(one));
      continue;
    }
    room -= kStepsOfAReservation;
    batch.reservations.push_back(std::move(one));
  }
  return batch;
}

}  // namespace ferry::requests
