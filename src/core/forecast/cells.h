#pragma once

#include <map>
#include <random>
#include <vector>

#include "base/result.h"
#include "core/fleet/planner/layout.h"
#include "core/forecast/forecast.pb.h"

namespace ferry::forecast {

// A cell with one job that has yet to begin.
struct CellLayout : fleet::Layout {
  std::map<fleet::Index, api::Rules::Policy> policies;  // of the guests that have one
  // This cell runs the job's canary, which the other cells wait for.
  bool has_canary = false;
};

Result<std::vector<CellLayout>> lay_out_cells(const Inventory& inventory, std::mt19937_64& random);

}  // namespace ferry::forecast
