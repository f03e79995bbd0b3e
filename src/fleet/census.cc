#include "fleet/census.h"

#include <ranges>

#include "fleet/events.h"
#include "fleet/verdicts.h"

namespace ferry::fleet {
namespace {

// A stored declaration is not enough: the host may have come back, and the store have forgotten.
bool is_counted(const Host& host) {
  return host.heard() || host.proven_dead() || (host.record.declared_dead() && !host.listed);
}

void review_hearsay(Inventory& inventory) {
  std::vector<VmId> hearsay;
  for (const auto& [id, vm] : inventory.vms) {
    if (!vm.tracked) hearsay.push_back(id);
  }
  for (const VmId& id : hearsay) {
    review(inventory, inventory.vms.at(id));
    if (Vm* vm = find(inventory.vms, id)) announce_if_presumed_lost(inventory, *vm);
  }
}

}  // namespace

void list_hosts(Inventory& inventory, const std::vector<ListedHost>& hosts) {
  inventory.hosts_are_listed = inventory.changed = true;
  inventory.census_done = false;
  for (auto& [id, host] : inventory.hosts) host.listed = false;
  for (const auto& [name, rack] : hosts) {
    Host& host = inventory.host(name);
    host.listed = true;
    if (host.record.rack().empty()) host.record.set_rack(rack);
  }
}

void take_census(Inventory& inventory) {
  if (inventory.census_done && inventory.ready) return;
  const Settings& settings = inventory.settings;
  const Duration waited = inventory.now - inventory.reign.start;
  const auto hosts = std::views::values(inventory.hosts);
  const bool store_seems_whole = !hosts.empty() && std::ranges::all_of(hosts, &Host::in_store);
  const bool all_heard =
      std::ranges::all_of(hosts, [](const Host& host) { return host.heard() || host.dead(); });
  inventory.ready |= (all_heard && store_seems_whole) || waited >= settings.settle_time;

  const bool complete = std::ranges::all_of(hosts, is_counted) &&
                        (inventory.hosts_are_listed || waited >= settings.census_time);
  if (complete) {
    if (!std::exchange(inventory.census_done, true)) review_hearsay(inventory);
  } else if (waited >= settings.presume_lost_after) {
    if (!std::exchange(inventory.census_overdue, true)) review_hearsay(inventory);
  }
}

const Host* uncounted_host(const Inventory& inventory) {
  for (const auto& [id, host] : inventory.hosts) {
    if (!is_counted(host)) return &host;
  }
  return nullptr;
}

}  // namespace ferry::fleet
