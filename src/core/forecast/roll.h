#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "core/forecast/cells.h"
#include "core/forecast/figures.h"

namespace ferry::forecast {

// What happened in one cell.
struct Tally {
  double seconds = 0;
  std::optional<double> canary_passed_s;  // if it was in this cell, and passed
  std::vector<double> moves;              // for each guest
  std::vector<double> stall_s;
  std::vector<double> calm_stall_s;
  std::vector<double> split_s;  // for each move
  uint32_t hosts_unpatched = 0;
  double bytes = 0;
  uint32_t cross_rack_moves = 0;
  uint32_t peak_in_flight = 0;
  uint32_t peak_hosts_down = 0;
  std::vector<uint32_t> frozen;  // how many guests each switch reboot froze
  uint32_t flaps = 0;
  uint32_t pauses = 0;
};

// Runs a cell's job to its end under fake time, with the real leader. `share` is the cell's part of
// the fleet's racks. `on_moved` is called at the end of each guest's first move.
Tally roll(CellLayout cell, const Inventory& inventory, const Figures& figures, double share,
           uint64_t seed, std::function<void()> on_moved);

}  // namespace ferry::forecast
