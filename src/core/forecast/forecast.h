#pragma once

#include "base/result.h"
#include "core/forecast/forecast.pb.h"

namespace ferry::forecast {

// Runs the inventory's job with the real planner and protocol, under made-up time and faults.
// The same inventory gives the same answer.
Result<Forecast> predict(const Inventory& inventory);

}  // namespace ferry::forecast
