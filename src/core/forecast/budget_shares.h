#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/units.h"
#include "core/fleet/model/rules.h"

namespace ferry::forecast {

// Lets the cells of a large roll be forecast side by side, though they share disruption budgets.
//
// A real leader claims a place for each move, and asks all other cells. To forecast that, cells
// must keep so closely in step that mostly just one works at a time. Here each cell has a share of
// each group's places instead, and uses it freely for a whole step. Between steps, unused places go
// to the cells that wait. So no budget is ever exceeded, and the error is that a place may lie idle
// for the rest of a step.
class BudgetShares {
 public:
  struct Use {
    size_t cell = 0;
    fleet::Places moving;
    fleet::Places awaited;
  };
  struct Share {
    size_t cell = 0;
    std::string group;
    uint32_t places = 0;
  };

  // For each guest of the fleet, before the rest.
  void add_guest(const fleet::Treatment& treatment);

  // `uses` has every cell that is running. The first is served first in all groups, so that two
  // cells can't each hold a place that the other's guest also needs. Returns the shares that
  // change.
  std::vector<Share> deal(const std::vector<Use>& uses);

  // How long a place may lie idle after each move without holding the roll back, while the fleet
  // has so many moves under way or waiting for places. Zero if some budget sets the pace.
  Duration slack(double move_s, size_t moves) const;

 private:
  struct Group {
    uint32_t max_moving = 0;
    uint32_t guests = 0;
    std::map<size_t, uint32_t> shares;  // by cell
  };

  void deal_group(const std::string& name, const std::vector<Use>& uses,
                  std::vector<Share>& changed);

  std::map<std::string, Group> groups_;
  double guests_ = 0;
  double most_guests_for_a_place_ = 1;  // in any group
};

}  // namespace ferry::forecast
