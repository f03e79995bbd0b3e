// Whether every host that could have a guest has answered.
//
// No memory can say which hosts those are: the store may be older than a host, and all who met it
// may have rebooted. So it is configuration, and only a host that is listed there is given a guest.
#pragma once

#include <vector>

#include "fleet/inventory.h"

namespace ferry::fleet {

void list_hosts(Inventory& inventory, const std::vector<ListedHost>& hosts);

// Once it is complete, the guests that are known only by hearsay are reviewed.
void take_census(Inventory& inventory);

// One that the census is waiting for.
const Host* uncounted_host(const Inventory& inventory);

}  // namespace ferry::fleet
