#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// Decides which destinations the next orders are to prepare.
void call_on_destinations(Model& model);

// Adds to the outbox the orders of each host whose orders have changed, or may have been lost.
void issue_orders(Model& model);
// Works out what each destination is to be told of its sources' addresses and the fallback's caps.
void route_migrations(Model& model);

}  // namespace ferry::fleet
