#pragma once

#include "base/result.h"
#include "fleet/forecast.pb.h"

namespace ferry::forecast {

// Rolls a patch through the whole inventory with the real planner, under made-up time and faults.
// The same inventory gives the same answer.
Result<Forecast> predict(const Inventory& inventory);

}  // namespace ferry::forecast
