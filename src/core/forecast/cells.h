#pragma once

#include <random>
#include <vector>

#include "base/result.h"
#include "core/fleet/planner/layout.h"
#include "core/forecast/forecast.pb.h"

namespace ferry::forecast {

// Each cell, with one job that has yet to begin.
Result<std::vector<fleet::Layout>> lay_out_cells(const Inventory& inventory,
                                                 std::mt19937_64& random);

}  // namespace ferry::forecast
