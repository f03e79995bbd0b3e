#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/units.h"
#include "io/store/client.h"
#include "programs/controller/controller.pb.h"

namespace ferry::controller {

// For this long after it sends a heartbeat, a controller may assume that it still leads its cells.
// Only the freshness of API reads depends on the lease; writes and orders are fenced by the term.
constexpr Duration kLease = 1500ms;

// Works out, from successive readings of the election's keys, who is alive and who should lead each
// cell. Controllers that read the same keys reach the same view. It has no I/O and no clock.
class Roster {
 public:
  struct Member {
    Heartbeat heartbeat;
    store::Revision written_at = 0;
    Duration silent_for{};
    Duration alive_for{};
    bool has_beaten = false;  // since our first reading

    bool is_alive() const;
  };
  struct Cell {
    LeaderRecord record;
    store::Revision written_at = 0;
    Term highest_term;  // that any live controller has heard of
  };

  void observe(const std::vector<store::Entry>& entries, Time now);
  // A cell exists only while a live controller's heartbeat names it, whatever the store remembers.
  // Returns those that are dropped.
  std::set<CellId> drop_unlisted_cells();

  const std::map<std::string, Member>& members() const { return members_; }
  const std::map<CellId, Cell>& cells() const { return cells_; }

  // Null if the cell has no leader, or its leader has died or restarted.
  const Member* holder(const Cell& entry) const;
  // Each cell without a leader goes to the controller that has the fewest.
  std::vector<CellId> cells_to_claim(const std::string& controller) const;
  // A cell to hand over, if a controller that has been up for a while leads at least two fewer.
  std::optional<CellId> cell_to_give_up(const std::string& controller) const;

 private:
  bool may_have_lease(const Cell& entry) const;  // for a cell that has no holder
  std::map<std::string, std::vector<CellId>> cells_of_the_living() const;

  std::map<std::string, Member> members_;
  std::map<CellId, Cell> cells_;
  std::optional<Time> last_reading_;
};

}  // namespace ferry::controller
