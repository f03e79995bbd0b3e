#pragma once

#include <random>
#include <vector>

#include "fleet/forecast.pb.h"
#include "fleet/planner/layout.h"

namespace ferry::forecast {

// What happened in one cell.
struct Tally {
  double seconds = 0;
  std::vector<double> moves;  // for each guest
  std::vector<double> stall_s;
  uint32_t hosts_unpatched = 0;
  double split_s = 0;
  double bytes = 0;
  uint32_t cross_rack_moves = 0;
  uint32_t peak_in_flight = 0;
  uint32_t peak_hosts_down = 0;
  std::vector<uint32_t> frozen;  // by each switch reboot
  uint32_t flaps = 0;
};

// Runs a cell's rolling job to its end. The planner is the real one; a migration is a fluid that
// gets an equal share of each link on its path. `share` is the cell's part of the fleet's racks.
Tally roll(fleet::Layout cell, const Inventory& inventory, double share, std::mt19937_64& random);

}  // namespace ferry::forecast
