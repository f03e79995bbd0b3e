#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "base/units.h"

namespace ferry::requests {

// Decides how many changes one controller works on at once. The others wait in line, and are
// refused if that takes long. So overload slows no change that has begun, and a refused change has
// not begun.
class Admission {
 public:
  using Id = uint64_t;

  // Enough to fill the store's batches. More would only wait inside, where none can be refused.
  static constexpr size_t kMostPlaces = 128;
  // The places while changes are slow: while over a quarter of those under way are kSlow old.
  static constexpr size_t kFewestPlaces = 64;
  static constexpr Duration kSlow = 1s;
  static constexpr Duration kLongestWait = 600ms;

  struct Verdicts {
    std::vector<Id> admitted;  // each has a place until handle_ended()
    std::vector<Id> refused;
  };

  // Ids must rise.
  void handle_arrived(Id id, Time now);
  void handle_ended(Id id);
  // Call it after each of those, and at next_poll_at().
  Verdicts poll(Time now);
  std::optional<Time> next_poll_at() const;

 private:
  bool has_place(Time now) const;

  std::deque<std::pair<Id, Time>> line_;  // with the time of arrival
  std::map<Id, Time> under_way_;          // with the time of admission, so the oldest is first
};

}  // namespace ferry::requests
