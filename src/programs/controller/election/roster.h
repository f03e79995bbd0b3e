#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/units.h"
#include "io/store/client.h"
#include "programs/controller/controller.pb.h"

namespace ferry::controller {

// How long after sending a heartbeat a controller may take it that its cells are still its own.
// Only the freshness of API reads rests on this; writes and orders are fenced by the term.
constexpr Duration kLease = 1500ms;

// What one controller makes of successive readings of the election's keys: who is alive, and who
// should lead what. Controllers that read the same come to the same view. No I/O, no clock.
class Roster {
 public:
  struct Member {
    Heartbeat heartbeat;
    store::Revision written_at = 0;
    Duration silent_for{};
    Duration alive_for{};

    bool is_alive() const;
  };
  struct Seat {
    Office office;
    store::Revision written_at = 0;
    Term highest_term;  // that any live controller has heard of
  };

  void observe(const std::vector<store::Entry>& entries, Time now);

  const std::map<std::string, Member>& members() const { return members_; }
  const std::map<CellId, Seat>& seats() const { return seats_; }

  // Nothing if the seat is vacant, or its holder has died or restarted.
  const Member* holder(const Seat& seat) const;
  // Each vacant cell goes to whoever has the fewest.
  std::vector<CellId> cells_to_claim(const std::string& controller) const;
  // One cell, if a controller that has proved steady has at least two fewer.
  std::optional<CellId> cell_to_give_up(const std::string& controller) const;

 private:
  std::map<std::string, std::vector<CellId>> cells_of_the_living() const;

  std::map<std::string, Member> members_;
  std::map<CellId, Seat> seats_;
  std::optional<Time> last_reading_;
};

}  // namespace ferry::controller
