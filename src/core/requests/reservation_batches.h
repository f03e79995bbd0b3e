#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <vector>

namespace ferry::requests {

// Decides which reservations of names, and which releases, share a transaction. One is out at a
// time while the next gathers, so one round trip to the store serves every request that waits.
class ReservationBatches {
 public:
  using Id = uint64_t;

  struct Reservation {
    Id id;
    std::string name;
    std::string key;
    std::string purpose;
  };
  struct Release {
    Id id;
    std::vector<std::string> keys;
  };
  struct Batch {
    std::vector<Release> releases;
    std::vector<Reservation> reservations;  // no two have one name
  };

  // A reservation takes two steps: it writes its key, and reads all of its name's.
  explicit ReservationBatches(size_t most_steps) : most_steps_(most_steps) {}

  void add(Reservation reservation);
  // Keys beyond one transaction's room are left for housekeeping.
  void add(Release release);

  // Nothing while a batch is out, or none waits.
  std::optional<Batch> poll();
  // Whether or not it was stored.
  void handle_returned() { is_out_ = false; }

 private:
  const size_t most_steps_;
  std::deque<Reservation> reservations_;
  std::deque<Release> releases_;
  bool is_out_ = false;
};

}  // namespace ferry::requests
