#pragma once

#include <functional>

#include "base/result.h"
#include "core/forecast/forecast.pb.h"

namespace ferry::forecast {

struct Progress {
  uint32_t spare_hosts = 0;  // more than the inventory's, during the search for how many would do
  double share_done = 0;
};
// Called often, from several threads, but never from two at once.
using OnProgress = std::function<void(Progress)>;

// Runs the inventory's job with the real leader, under made-up time and faults.
// The same inventory gives the same answer.
Result<Forecast> predict(Inventory inventory, const OnProgress& on_progress = [](Progress) {});

}  // namespace ferry::forecast
