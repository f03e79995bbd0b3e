#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "core/requests/reservation_batches.h"
#include "io/net/event_loop.h"
#include "io/store/client.h"

namespace ferry::controller {

struct Reservation {
  std::vector<std::string> keys;  // its own, and then the others that the name had
  bool has_rival = false;
};

// Each cell knows only its own guests and jobs. So that two requests can't give one name to
// different things in two cells, each reserves the name in the store, and only then looks for it.
// Housekeeping clears a reservation that nobody releases.
// It lives on `loop`, and never runs a callback before the call has returned.
class Reservations {
 public:
  using OnMade = std::function<void(const Result<Reservation>&)>;
  enum class Scope : uint8_t { kOwn, kEarlierOnesToo };

  Reservations(store::Client& store, net::EventLoop& loop, net::EventLoop& store_loop)
      : store_(store), loop_(loop), store_loop_(store_loop) {}

  // Requests with the same `purpose` may run together. Each has its own reservation, so that one
  // which fails leaves the others theirs.
  void make(const std::string& name, const std::string& purpose, OnMade then);
  void release(const Reservation& reservation, Scope scope, std::function<void()> then);

 private:
  using Batches = requests::ReservationBatches;

  void send();
  void take(const Batches::Batch& batch, const store::StoreResult<store::Committed>& found);

  store::Client& store_;
  net::EventLoop& loop_;
  net::EventLoop& store_loop_;
  Batches batches_{store::Transaction::kMaxSteps};
  Batches::Id last_id_ = 0;
  std::map<Batches::Id, OnMade> on_made_;
  std::map<Batches::Id, std::function<void()>> on_released_;
};

}  // namespace ferry::controller
