#include "core/forecast/cells.h"

#include <fmt/format.h>

#include <cmath>

#include "base/ids.h"
#include "base/units.h"
#include "core/fleet/jobs/shares.h"
#include "core/fleet/model/rules.h"
#include "core/fleet/settings.h"
#include "wire/census.h"
#include "wire/disks.h"
#include "wire/features.h"

namespace ferry::forecast {
namespace {

using Cells = std::vector<CellLayout>;

constexpr uint64_t kMaxSketchHosts = 1'000'000;
constexpr const char* kDefaultPool = "local";

uint64_t pages_of(uint64_t mib) { return mib * kMiB / kPageBytes; }

// The leader handles hosts in order of name, so these names sort as their numbers do.
std::string numbered(std::string_view kind, size_t number) {
  return fmt::format("{}-{:08}", kind, number);
}

// For a host that is made up, whose room for disks is not the question.
void add_boundless_pool(api::Host& host, const std::string& name) {
  api::Host::Pool& pool = *host.add_pools();
  pool.set_name(name);
  pool.set_free_mib(UINT32_MAX);
}

std::string pool_of(const api::Vm& vm) { return vm.pool().empty() ? kDefaultPool : vm.pool(); }

// A real VM's disks are in its host's reports, and a model's in its own description.
void add_disks(CellLayout& cell, CellLayout::Guest& guest, const api::Vm& vm) {
  wire::LocalDisks& disks = guest.spec.has_machine() ? guest.disks : *guest.spec.mutable_disks();
  disks.set_pool(pool_of(vm));
  disks.add_blocks(std::min(pages_of(vm.disk_mib()), wire::kMostDiskBlocks));
  if (guest.spec.has_machine()) {
    wire::DiskFile& file = *disks.add_files();
    file.set_path("/disk");
    file.set_bytes(disks.blocks(0) * kPageBytes);
    file.set_data_mib(vm.disk_mib());
  }
  for (wire::DiskPool& pool : *cell.hosts.at(guest.host).mutable_pools()) {
    if (pool.name() == disks.pool()) pool.set_free_mib(pool.free_mib() + wire::mib_of(disks));
  }
}

struct Room {
  std::string host;
  uint32_t free_mib;
  std::set<std::string> groups;  // of anti-affinity
};

Result<> scatter(api::Vm& vm, std::vector<Room>& rooms, std::mt19937_64& random) {
  // Draws without replacement, by moving each host that was tried out of the way.
  for (size_t left = rooms.size(); left > 0; --left) {
    std::swap(rooms[random() % left], rooms[left - 1]);
    Room& room = rooms[left - 1];
    if (room.free_mib < vm.memory_mib()) continue;
    if (!vm.anti_affinity().empty() && !room.groups.insert(vm.anti_affinity()).second) continue;
    room.free_mib -= vm.memory_mib();
    vm.set_host(room.host);
    return {};
  }
  return fail("the sketch's guests do not fit on its hosts");
}

// Lists the hosts and guests that the inventory's sketch stands for.
Result<> draw_sketch(Inventory& inventory, std::mt19937_64& random) {
  const Inventory::Sketch& sketch = inventory.sketch();
  const uint64_t hosts = uint64_t{sketch.racks_per_cell()} * sketch.hosts_per_rack();
  const uint32_t cells = std::max(sketch.cells(), 1u);
  if (hosts == 0 || hosts > kMaxSketchHosts / cells) {
    return fail(fmt::format("a sketch has 1 to {} hosts", kMaxSketchHosts));
  }
  if (sketch.empty_percent() < 0 || sketch.empty_percent() > 100) {
    return fail("empty_percent is out of range");
  }
  const bool has_disks = std::ranges::any_of(
      sketch.guests(), [](const Inventory::Sketch::Guests& group) { return group.disk_mib() > 0; });
  std::vector<std::vector<Room>> rooms(cells);
  for (size_t number = 0; number < cells * hosts; ++number) {
    api::Host& host = *inventory.add_hosts();
    host.set_id(numbered("host", number));
    host.set_rack(numbered("rack", number / sketch.hosts_per_rack()));
    host.set_cell(numbered("cell", number / hosts));
    host.set_memory_mib(sketch.host_memory_mib());
    if (has_disks) add_boundless_pool(host, kDefaultPool);
    rooms[number / hosts].push_back({host.id(), host.memory_mib()});
  }
  for (std::vector<Room>& of_cell : rooms) {
    std::ranges::shuffle(of_cell, random);
    of_cell.resize(hosts - std::lround(hosts * sketch.empty_percent() / 100));
  }

  std::vector groups(sketch.guests().begin(), sketch.guests().end());
  std::ranges::stable_sort(groups, std::greater<>(), &Inventory::Sketch::Guests::memory_mib);
  for (size_t placed = 0; const Inventory::Sketch::Guests& group : groups) {
    for (uint32_t i = 0; i < group.count(); ++i) {
      api::Vm& vm = *inventory.add_vms();
      vm.set_id(numbered("guest", placed));
      vm.set_memory_mib(group.memory_mib());
      vm.set_anti_affinity(group.anti_affinity());
      if (group.disk_mib() > 0) vm.set_disk_mib(group.disk_mib());
      if (auto fits = scatter(vm, rooms[placed++ % cells], random); !fits) return fits;
    }
  }
  return {};
}

void add_identity(wire::Report& host, const std::string& name, const char* uuid) {
  wire::Census::Identity& domain = *host.mutable_census()->add_identities();
  domain.set_name(name);
  domain.set_uuid(uuid);
}

void add_host(CellLayout& cell, const api::Host& host, const Inventory& inventory) {
  wire::Report& report = cell.hosts[host.id()];
  report.set_host(host.id());
  report.set_rack(host.rack());
  report.set_cell(host.cell());
  *report.mutable_labels() = host.labels();
  report.set_incarnation(1);
  wire::announce_features(report);
  uint32_t mib = host.memory_mib();
  for (const api::Host::Domain& domain : host.unknown_domains()) {
    mib -= std::min(mib, domain.memory_mib());
  }
  report.set_memory_pages(pages_of(mib));
  if (inventory.hypervisors().contains(host.hypervisor_kind())) {
    *report.mutable_hypervisor() = inventory.hypervisors().at(host.hypervisor_kind());
    report.mutable_census();
  }
  for (const std::string& name : host.namesakes()) add_identity(report, name, "another");
  for (const api::Host::Pool& listed : host.pools()) {
    wire::DiskPool& pool = *report.add_pools();
    pool.set_name(listed.name());
    pool.set_free_mib(listed.free_mib());
  }
  report.set_link_mbit(inventory.host_link_mbit());
  const uint32_t uplink_mbit = inventory.rack_uplink_mbit();
  report.set_rack_uplink_mbit(uplink_mbit ? uplink_mbit : UINT32_MAX);
  cell.racks.insert(host.rack());
}

void add_guest(CellLayout& cell, const api::Vm& vm, bool is_in_job, const Inventory& inventory) {
  wire::VmSpec spec;
  spec.set_vm(fmt::format("{:08}", cell.guests.size()));  // its place in the list
  spec.set_name(vm.id());
  spec.set_pages(pages_of(vm.memory_mib()));
  spec.set_priority(vm.priority());
  spec.set_anti_affinity(vm.anti_affinity());
  spec.set_host_selector(vm.host_selector());
  *spec.mutable_labels() = vm.labels();
  if (vm.has_machine() && !inventory.hypervisors().empty()) *spec.mutable_machine() = vm.machine();
  cell.guests.push_back({std::move(spec), vm.host(), is_in_job});
  // A controller that does not say moves an enrolled guest by post-copy.
  if (vm.foreign_qemu()) cell.guests.back().no_hybrid = wire::kOnlyPostcopy;
  if (vm.has_no_hybrid()) cell.guests.back().no_hybrid = vm.no_hybrid();
  if (vm.disk_mib() > 0) add_disks(cell, cell.guests.back(), vm);
}

// Whether no job would give it guests. One that a job is emptying or patching is taken to reopen.
bool is_closed(api::HostState state) {
  return state != api::in_service && state != api::draining && state != api::patching;
}

Result<Cells> sort_into_cells(const Inventory& inventory) {
  struct Place {
    size_t cell;
    int64_t free_mib;
    bool is_in_job;
    api::HostState state;
  };
  Cells cells;
  std::map<std::string, size_t> cell_numbers;
  std::map<std::string, Place> places;  // by host
  const std::set<std::string> named(inventory.evacuate().begin(), inventory.evacuate().end());
  std::set<std::string> unknown = named;
  std::set<std::string_view> namesakes;
  for (const api::Host& host : inventory.hosts()) {
    const Place place{
        cell_numbers.try_emplace(host.cell(), cells.size()).first->second, host.memory_mib(),
        named.empty() || named.contains(host.id()) || named.contains(host.rack()), host.state()};
    if (!is_valid_name(host.id()) || !places.emplace(host.id(), place).second) {
      return fail(fmt::format("host '{}' is listed twice, or that is not a name", host.id()));
    }
    cells.resize(cell_numbers.size());
    add_host(cells[place.cell], host, inventory);
    namesakes.insert(host.namesakes().begin(), host.namesakes().end());
    if (is_closed(host.state())) cells[place.cell].closed_hosts.push_back(host.id());
    if (place.is_in_job) cells[place.cell].job.mutable_request()->add_hosts(host.id());
    unknown.erase(host.id());
    unknown.erase(host.rack());
  }
  if (!unknown.empty()) return fail(*unknown.begin() + " is neither a listed host nor a rack");

  for (const api::Vm& vm : inventory.vms()) {
    if (!is_valid_name(vm.id()) || !places.contains(vm.host())) {
      return fail(fmt::format("guest '{}' has no valid name, or its host is not listed", vm.id()));
    }
    Place& place = places.at(vm.host());
    if (place.is_in_job && (place.state == api::unreachable || place.state == api::quarantined)) {
      return fail(fmt::format(
          "{} can't move while {} is {}. To plan as if that host were well, take out its state",
          vm.id(), vm.host(), api::HostState_Name(place.state)));
    }
    place.free_mib -= vm.memory_mib();
    if (vm.memory_mib() == 0 || place.free_mib < 0) {
      return fail(fmt::format("{} has no memory_mib, or does not fit on {}", vm.id(), vm.host()));
    }
    if (vm.disk_mib() > 0 && std::ranges::count(cells[place.cell].hosts.at(vm.host()).pools(),
                                                pool_of(vm), &wire::DiskPool::name) == 0) {
      return fail(fmt::format("{} has local disks, but {} lists no pool called {}", vm.id(),
                              vm.host(), pool_of(vm)));
    }
    add_guest(cells[place.cell], vm, place.is_in_job, inventory);
    if (namesakes.contains(vm.id()))
      add_identity(cells[place.cell].hosts[vm.host()], vm.id(), "its own");
  }
  return cells;
}

void add_spares(CellLayout& cell, const Inventory& inventory) {
  api::Host spare;
  std::set<std::string> pools;
  for (const auto& [name, host] : cell.hosts) {
    for (const wire::DiskPool& pool : host.pools()) {
      if (pools.insert(pool.name()).second) add_boundless_pool(spare, pool.name());
    }
    spare.set_cell(host.cell());
    spare.set_memory_mib(std::max<uint64_t>(spare.memory_mib(), host.memory_pages() / pages_of(1)));
  }
  std::map<std::string, int> kinds;
  for (const api::Host& host : inventory.hosts()) {
    if (host.cell() != spare.cell() || host.hypervisor_kind().empty()) continue;
    const int count = ++kinds[host.hypervisor_kind()];
    if (count > kinds[spare.hypervisor_kind()]) spare.set_hypervisor_kind(host.hypervisor_kind());
  }
  for (uint32_t number = 0; number < inventory.spare_hosts(); ++number) {
    spare.set_id(numbered("spare", number));
    spare.set_rack(*std::next(cell.racks.begin(), number % cell.racks.size()));
    add_host(cell, spare, inventory);
  }
}

api::Command::SubmitJob whole_job(const Inventory& inventory) {
  api::Command::SubmitJob job;
  api::JobRequest& request = *job.mutable_request();
  if (inventory.has_mode()) request.set_mode(inventory.mode());
  request.set_whole_handover_ms(inventory.whole_handover_ms());
  request.set_max_in_flight(inventory.max_in_flight());
  request.set_max_per_host(inventory.max_per_host());
  request.set_fill(inventory.fill());
  request.set_max_hosts_down(inventory.max_hosts_down());
  request.set_max_hosts_down_per_rack(inventory.max_hosts_down_per_rack());
  if (!inventory.evacuate().empty()) return job;
  request.set_kind(api::JobRequest::rolling);
  request.set_canary_hosts(inventory.canary_hosts());
  request.set_soak_s(inventory.soak_s());
  request.set_not_after(inventory.window_hours() * 3600);
  return job;
}

// Gives each cell the ceilings that a controller would.
void share_ceilings(Cells& cells, const Inventory& inventory) {
  const std::vector<uint32_t> of_fleet =
      fleet::share_out(inventory.fleet_max_in_flight(), std::vector<uint32_t>(cells.size(), 1));
  std::vector<fleet::CellShare> in_job;
  for (size_t index = 0; index < cells.size(); ++index) {
    cells[index].max_in_flight = of_fleet[index];
    const uint32_t hosts = cells[index].job.request().hosts_size();
    if (hosts > 0) in_job.push_back({std::to_string(index), hosts});
  }
  const auto parts = fleet::split_job(whole_job(inventory), in_job);
  for (size_t index = 0; index < parts.size(); ++index) {
    const api::Command::SubmitJob& part = parts[index];
    CellLayout& cell = cells[std::stoul(in_job[index].cell)];
    cell.job.mutable_request()->MergeFrom(part.request());
    cell.job.set_max_in_flight(part.max_in_flight());
    cell.job.set_max_hosts_down(part.max_hosts_down());
    if (!part.after_cell().empty()) cell.after_cell = std::stoul(part.after_cell());
  }
}

void find_shared_budgets(Cells& cells, const api::Rules& rules) {
  struct Members {
    uint32_t count = 0;
    bool outnumber_places = false;
    std::set<CellLayout*> cells;
  };
  std::map<std::string, Members> groups;
  for (CellLayout& cell : cells) {
    for (const CellLayout::Guest& guest : cell.guests) {
      if (!guest.is_in_job) continue;
      const fleet::Treatment treatment = fleet::treatment_of(rules, guest.spec);
      for (const auto& [name, max_moving] : treatment.groups) {
        Members& members = groups[name];
        members.outnumber_places = ++members.count > max_moving;
        members.cells.insert(&cell);
      }
    }
  }
  for (const auto& [name, members] : groups) {
    if (!members.outnumber_places || members.cells.size() < 2) continue;
    for (CellLayout* cell : members.cells) cell->shares_a_budget = true;
  }
}

}  // namespace

Result<Cells> lay_out_cells(Inventory inventory, std::mt19937_64& random) {
  if (inventory.has_sketch() == (inventory.hosts_size() > 0)) {
    return fail("give either hosts and vms, or a sketch");
  }
  const Result<> drawn = inventory.has_sketch() ? draw_sketch(inventory, random) : Result<>();
  Result<Cells> cells = drawn ? sort_into_cells(inventory) : fail(drawn.error());
  if (!cells) return cells;
  for (CellLayout& cell : *cells) {
    add_spares(cell, inventory);
    cell.default_mode = inventory.default_mode() == api::hybrid ? wire::HYBRID : wire::POSTCOPY;
  }
  share_ceilings(*cells, inventory);
  find_shared_budgets(*cells, inventory.rules());
  return cells;
}

}  // namespace ferry::forecast
