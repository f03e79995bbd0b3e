#include "core/forecast/cells.h"

#include <fmt/format.h>

#include <cmath>
#include <deque>
#include <map>
#include <numeric>

#include "base/units.h"
#include "core/fleet/rules.h"

namespace ferry::forecast {
namespace {

using fleet::Index;
using fleet::Layout;
using Cells = std::vector<CellLayout>;
using HostIndex = std::map<std::string, std::pair<Index, Index>>;  // its cell, and its place there

constexpr uint64_t kMaxSketchHosts = 1'000'000;

uint64_t pages_of(uint64_t mib) { return mib * kMiB / kPageBytes; }

void add_host(Layout& cell, Index rack, uint64_t pages) {
  cell.racks.resize(std::max<size_t>(cell.racks.size(), rack + 1));
  cell.hosts.push_back({.rack = rack, .free_pages = pages, .job = 0});
}

void add_guest(Layout& cell, const Layout::Guest& guest) {
  Layout::Host& host = cell.hosts[guest.host];
  host.free_pages -= guest.pages;
  if (guest.label) host.labels.push_back(guest.label);
  cell.guests.push_back(guest);
}

// The job empties these hosts, and leaves the others and their guests alone.
void narrow_to(Layout& cell, const std::vector<Index>& hosts) {
  for (Index index = 0; index < cell.hosts.size(); ++index) {
    cell.hosts[index].job = fleet::contains(hosts, index) ? 0 : fleet::kNone;
  }
}

Result<> choose_hosts(Cells& cells, const Inventory& inventory, const HostIndex& host_index) {
  std::vector<std::vector<Index>> chosen(cells.size());
  for (const std::string& name : inventory.evacuate()) {
    bool known = false;
    for (const api::Host& host : inventory.hosts()) {
      if (host.id() != name && host.rack() != name) continue;
      const auto [cell, index] = host_index.at(host.id());
      chosen[cell].push_back(index);
      known = true;
    }
    if (!known) return fail(fmt::format("'{}' is neither a listed host nor a rack", name));
  }
  for (Index cell = 0; cell < cells.size(); ++cell) narrow_to(cells[cell], chosen[cell]);
  return {};
}

// The budgets and selectors of one cell's guests, which are in the order of the layout's.
void apply_rules(CellLayout& cell, const Inventory& inventory, const std::string& name,
                 const std::vector<const api::Vm*>& guests) {
  fleet::RuleLayout rules(cell);
  std::deque<wire::Report> hosts;
  for (const api::Host& host : inventory.hosts()) {
    if (host.cell() != name) continue;
    wire::Report& report = hosts.emplace_back();
    report.set_host(host.id());
    report.set_rack(host.rack());
    *report.mutable_labels() = host.labels();
    rules.add_host(report);
  }
  for (Index index = 0; const api::Vm* vm : guests) {
    wire::VmSpec spec;
    spec.set_name(vm->id());
    *spec.mutable_labels() = vm->labels();
    spec.set_host_selector(vm->host_selector());
    const fleet::Treatment treatment = fleet::treatment_of(inventory.rules(), spec);
    if (!treatment.policy.name().empty()) cell.policies[index] = treatment.policy;
    rules.restrict(cell.guests[index++], spec, treatment, {});
  }
}

Result<Cells> from_lists(const Inventory& inventory) {
  if (const Result<> valid = fleet::check_rules(inventory.rules()); !valid) {
    return fail(valid.error());
  }
  Cells cells;
  std::map<std::string, Index> cell_index;
  std::map<std::pair<Index, std::string>, Index> rack_index;
  HostIndex host_index;
  for (const api::Host& host : inventory.hosts()) {
    const Index cell = cell_index.try_emplace(host.cell(), cells.size()).first->second;
    cells.resize(cell_index.size());
    Layout& layout = cells[cell];
    const Index rack =
        rack_index.try_emplace({cell, host.rack()}, layout.racks.size()).first->second;
    if (!host_index.try_emplace(host.id(), cell, layout.hosts.size()).second) {
      return fail(fmt::format("host '{}' is listed twice", host.id()));
    }
    add_host(layout, rack, pages_of(host.memory_mib()));
  }
  std::vector<std::vector<const api::Vm*>> guests(cells.size());
  for (const api::Vm& vm : inventory.vms()) {
    if (vm.state() == api::Vm::lost || vm.state() == api::Vm::failed) continue;
    const auto found = host_index.find(vm.host());
    if (found == host_index.end()) {
      return fail(fmt::format("{} is on '{}', which is not listed", vm.id(), vm.host()));
    }
    const auto [cell, host] = found->second;
    const uint64_t pages = pages_of(vm.memory_mib());
    if (pages == 0 || pages > cells[cell].hosts[host].free_pages) {
      return fail(fmt::format("{} has no size, or does not fit on {}", vm.id(), vm.host()));
    }
    add_guest(cells[cell], {.host = host,
                            .pages = pages,
                            .priority = vm.priority(),
                            .label = fleet::label_of(vm.anti_affinity())});
    guests[cell].push_back(&vm);
  }
  for (const auto& [name, cell] : cell_index)
    apply_rules(cells[cell], inventory, name, guests[cell]);
  if (inventory.evacuate().empty()) return cells;
  const Result<> chosen = choose_hosts(cells, inventory, host_index);
  if (!chosen) return fail(chosen.error());
  return cells;
}

Result<> scatter(Layout& cell, std::vector<Index>& hosts, Layout::Guest guest,
                 std::mt19937_64& random) {
  // Draws without replacement, by moving each host that was tried out of the way.
  for (size_t left = hosts.size(); left > 0; --left) {
    std::swap(hosts[random() % left], hosts[left - 1]);
    guest.host = hosts[left - 1];
    const Layout::Host& host = cell.hosts[guest.host];
    if (host.free_pages < guest.pages || fleet::contains(host.labels, guest.label)) continue;
    add_guest(cell, guest);
    return {};
  }
  return fail("the sketch's guests do not fit on its hosts");
}

Result<Cells> from_sketch(const Inventory::Sketch& sketch, std::mt19937_64& random) {
  const uint64_t hosts = uint64_t{sketch.racks_per_cell()} * sketch.hosts_per_rack();
  const uint32_t count = std::max(sketch.cells(), 1u);
  if (hosts == 0 || hosts > kMaxSketchHosts / count) {
    return fail(fmt::format("a sketch has 1 to {} hosts", kMaxSketchHosts));
  }
  if (sketch.empty_percent() < 0 || sketch.empty_percent() > 100) {
    return fail("empty_percent is out of range");
  }
  Cells cells(count);
  std::vector<std::vector<Index>> occupied(count, std::vector<Index>(hosts));
  for (Index cell = 0; cell < count; ++cell) {
    for (Index host = 0; host < hosts; ++host) {
      add_host(cells[cell], host / sketch.hosts_per_rack(), pages_of(sketch.host_memory_mib()));
    }
    std::iota(occupied[cell].begin(), occupied[cell].end(), 0);
    std::ranges::shuffle(occupied[cell], random);
    occupied[cell].resize(hosts - std::lround(hosts * sketch.empty_percent() / 100));
  }

  std::vector groups(sketch.guests().begin(), sketch.guests().end());
  std::ranges::stable_sort(groups, std::greater<>(), &Inventory::Sketch::Guests::memory_mib);
  Index cell = 0;
  for (const Inventory::Sketch::Guests& group : groups) {
    if (group.memory_mib() == 0) return fail("each group of guests needs a memory_mib");
    const Layout::Guest guest{.pages = pages_of(group.memory_mib()),
                              .label = fleet::label_of(group.anti_affinity())};
    for (uint32_t i = 0; i < group.count(); ++i, cell = (cell + 1) % count) {
      const Result<> placed = scatter(cells[cell], occupied[cell], guest, random);
      if (!placed) return fail(placed.error());
    }
  }
  return cells;
}

void add_spares(Layout& cell, uint32_t count) {
  std::vector<uint64_t> sizes;
  for (const Layout::Host& host : cell.hosts) sizes.push_back(host.free_pages);
  for (const Layout::Guest& guest : cell.guests) sizes[guest.host] += guest.pages;
  for (uint32_t i = 0; i < count; ++i) {
    cell.hosts.push_back(
        {.rack = static_cast<Index>(i % cell.racks.size()), .free_pages = std::ranges::max(sizes)});
    for (std::vector<bool>& selected : cell.selections) selected.push_back(false);
  }
}

}  // namespace

Result<Cells> lay_out_cells(const Inventory& inventory, std::mt19937_64& random) {
  if (inventory.has_sketch() == (inventory.hosts_size() > 0)) {
    return fail("give either hosts and vms, or a sketch");
  }
  if (inventory.has_sketch() && !inventory.evacuate().empty()) {
    return fail("a sketch's hosts have no names to evacuate");
  }
  Result<Cells> cells =
      inventory.has_sketch() ? from_sketch(inventory.sketch(), random) : from_lists(inventory);
  if (!cells) return cells;

  const auto share = [&](uint32_t ceiling) {
    return ceiling == 0 ? 0 : std::max<uint32_t>(1, ceiling / cells->size());
  };
  for (Layout& cell : *cells) {
    add_spares(cell, inventory.spare_hosts());
    for (Layout::Host& host : cell.hosts) host.link_mbit = inventory.host_link_mbit();
    const uint32_t uplink_mbit = inventory.rack_uplink_mbit();
    for (Layout::Rack& rack : cell.racks) rack.uplink_mbit = uplink_mbit ? uplink_mbit : UINT32_MAX;
    cell.jobs.push_back({.max_in_flight = share(inventory.max_in_flight()),
                         .max_per_host = inventory.max_per_host(),
                         .max_hosts_down = share(inventory.max_hosts_down()),
                         .fill = inventory.fill(),
                         .rolling = inventory.evacuate().empty()});
  }
  return cells;
}

}  // namespace ferry::forecast
