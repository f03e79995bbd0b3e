// The hosts and guests that an inventory lists, whether the API or a person wrote them.
#pragma once

#include "base/result.h"
#include "core/forecast/forecast.pb.h"

namespace ferry::forecast {

// Leaves out what a job would neither move, nor use, nor patch. Refuses a name, a label or a
// selector that no fleet could have, since the forecast would be of another fleet.
Result<> read_listed_fleet(Inventory& inventory);

}  // namespace ferry::forecast
