#include "core/host/seating.h"

#include <map>

namespace ferry::host {
namespace {

using wire::NodeCpus;

wire::Resource resource_for(uint32_t page_kib) {
  if (page_kib == wire::kGiantPageKib) return wire::kGiantPoolMib;
  return page_kib == 0 ? wire::kPlainMib : wire::kPoolMib;
}

Seating seating_of(pugi::xml_node domain) {
  return {wire::read_pins(domain).value_or(wire::Pins()),
          wire::read_regions(domain).value_or(std::vector<wire::BoundRegion>()),
          {}};
}

// The places in the node of those CPUs. Whole cores come first, so that siblings are given
// siblings. The last cores come before the first, which hosts use for themselves.
std::vector<int> places_of(const NumberSet& cpus, const NodeCpus& node) {
  const auto threads = static_cast<int>(std::clamp(node.threads_per_core(), 1U, 8U));
  std::vector<int> places;
  std::map<int, int> used_of_core;
  for (int place = 0; place < node.cpus_size(); ++place) {
    if (!cpus.contains(node.cpus(place))) continue;
    places.push_back(place);
    ++used_of_core[place / threads];
  }
  std::ranges::stable_sort(places, std::greater<>(), [&](int place) {
    return std::pair(used_of_core[place / threads], place / threads);
  });
  return places;
}

// The VM keeps its places if they are all free. The node must have enough CPUs that are.
void choose_cpus(const NumberSet& pinned, const NodeCpus& from, const NumberSet& free,
                 const NodeCpus& to, wire::Repinning& repinning) {
  const std::vector<int> old = places_of(pinned, from);
  const auto is_free = [&](int place) {
    return place < to.cpus_size() && free.contains(to.cpus(place));
  };
  const bool stays =
      from.threads_per_core() == to.threads_per_core() && std::ranges::all_of(old, is_free);
  const std::vector<int> chosen = stays ? old : places_of(free, to);
  for (size_t index = 0; index < old.size(); ++index) {
    (*repinning.mutable_cpus())[from.cpus(old[index])] = to.cpus(chosen.at(index));
  }
}

// Each keeps its place if that is `open`, and otherwise gets one that depends on it. So VMs that
// shared one CPU tend to share one here, and those of different CPUs are spread.
void choose_shared_cpus(const NumberSet& pinned, const NodeCpus& from, const NumberSet& open,
                        const NodeCpus& to, wire::Repinning& repinning) {
  std::vector<int> old = places_of(pinned, from);
  std::vector<int> left = places_of(open, to);
  std::ranges::stable_partition(old,
                                [&](int place) { return std::ranges::count(left, place) > 0; });
  for (const int place : old) {
    const int chosen = std::ranges::count(left, place) > 0 ? place : left.at(place % left.size());
    (*repinning.mutable_cpus())[from.cpus(place)] = to.cpus(chosen);
    std::erase(left, chosen);
  }
}

// What a host's guests leave to another.
struct Vacancy {
  wire::NodeRoom room;
  NumberSet free_cpus;
  NumberSet open_cpus;  // to a VM that shares: those, and the ones that are shared already
  NumberSet dedicated_cpus;
};

Vacancy vacancy_of(const Nodes& nodes, std::span<const wire::Pins> guests) {
  Vacancy left{without_shared_cpus(nodes, guests), nodes.pinnable, nodes.pinnable, {}};
  for (const wire::Pins& guest : guests) {
    left.room.take(seats_of(guest, nodes.topology));
    for (const uint32_t cpu : guest.cpus()) {
      left.free_cpus.erase(cpu);
      if (guest.are_shared()) continue;
      left.open_cpus.erase(cpu);
      left.dedicated_cpus.insert(cpu);
    }
  }
  left.room.limit_to(nodes.spare);
  for (int node = 0; node < nodes.topology.size(); ++node) {
    wire::Amounts& room = left.room.nodes[node];
    room[wire::kSharedCpus] = std::ssize(places_of(left.open_cpus, nodes.topology[node])) -
                              std::max<int64_t>(room[wire::kCpus], 0);
  }
  return left;
}

// The VM takes nothing of the source's other nodes, but it may share their CPUs.
void map_other_nodes(wire::Repinning& repinning) {
  NumberSet unused;
  for (const NodeCpus& node : repinning.to()) unused.insert(node.id());
  for (const auto& [from, to] : repinning.nodes()) unused.erase(to);
  for (int index = 0; index < repinning.from_size(); ++index) {
    const uint32_t id = repinning.from(index).id();
    if (repinning.nodes().contains(id)) continue;
    (*repinning.mutable_nodes())[id] = unused.empty()
                                           ? repinning.to(index % repinning.to_size()).id()
                                           : unused.extract(unused.begin()).value();
  }
}

}  // namespace

wire::Seats seats_of(const wire::Pins& pins, const wire::Topology& topology) {
  std::map<uint32_t, wire::Amounts> taken;
  for (const wire::Pins::Memory& memory : pins.memory()) {
    const bool is_on_one = memory.mode() == wire::Pins::STRICT && memory.nodes_size() == 1;
    const wire::Resource resource = resource_for(memory.page_kib());
    if (!is_on_one && memory.page_kib() != 0) taken[wire::kAnyNode][resource] += memory.mib();
    for (int node = 0; node < topology.size(); ++node) {
      if (std::ranges::count(memory.nodes(), topology[node].id()) == 0) continue;
      taken[node][resource] += is_on_one ? memory.mib() : 0;
    }
  }
  const NumberSet cpus(pins.cpus().begin(), pins.cpus().end());
  for (int node = 0; node < topology.size() && !cpus.empty(); ++node) {
    for (const uint32_t cpu : topology[node].cpus()) {
      if (cpus.contains(cpu)) ++taken[node][pins.are_shared() ? wire::kSharedCpus : wire::kCpus];
    }
  }
  wire::Seats seats;
  for (const auto& [node, amounts] : taken) seats.push_back({node, amounts});
  return seats;
}

Seating seat_as_named(const std::string& xml) {
  pugi::xml_document document;
  document.load_string(xml.c_str());
  return seating_of(document.child("domain"));
}

std::array<wire::Pins, 2> pins_of_unknown(const wire::Census& census, const Nodes& nodes,
                                          std::span<const wire::Pins> guests) {
  std::map<uint32_t, int> domains_on;
  for (const wire::Census::Domain& domain : census.domains()) {
    for (const uint32_t cpu : domain.pinned_cpus()) ++domains_on[cpu];
  }
  for (const wire::Pins& guest : guests) {
    for (const uint32_t cpu : guest.cpus()) domains_on.erase(cpu);
  }
  wire::Pins own;
  wire::Pins shared;
  shared.set_are_shared(true);
  for (const auto& [cpu, domains] : domains_on) {
    if (nodes.pinnable.contains(cpu)) (domains == 1 ? own : shared).add_cpus(cpu);
  }
  return {own, shared};
}

wire::NodeRoom without_shared_cpus(const Nodes& nodes, std::span<const wire::Pins> guests) {
  NumberSet cpus;
  for (const wire::Pins& pins : guests) {
    if (pins.are_shared()) cpus.insert(pins.cpus().begin(), pins.cpus().end());
  }
  wire::Pins shared;
  shared.set_are_shared(true);
  for (const uint32_t cpu : cpus) {
    if (nodes.pinnable.contains(cpu)) shared.add_cpus(cpu);
  }
  wire::NodeRoom room = nodes.whole;
  room.take(seats_of(shared, nodes.topology));
  return room;
}

std::string sharing_text(const wire::Pins& pins) {
  if (pins.cpus().empty()) return "";
  return pins.are_shared() ? "<shared-cpus/>" : "<own-cpus/>";
}

Result<Seating> seat_arrival(const std::string& offer, const Nodes& nodes,
                             std::span<const wire::Pins> others) {
  pugi::xml_document document;
  document.load_string(offer.c_str());
  const pugi::xml_node domain = document.child("domain");
  if (nodes.topology.empty() || wire::has_chosen_pins(document)) return seating_of(domain);
  wire::Repinning repinning;
  *repinning.mutable_to() = nodes.topology;
  *repinning.mutable_from() = wire::read_topology(document);
  if (repinning.from().empty()) *repinning.mutable_from() = nodes.topology;  // it named none
  for (const NodeCpus& node : nodes.topology) {
    for (const uint32_t cpu : node.cpus()) {
      if (!nodes.pinnable.contains(cpu)) repinning.add_reserved(cpu);
    }
  }

  Vacancy left = vacancy_of(nodes, others);
  wire::Pins pins = seating_of(domain).pins;
  pins.set_are_shared(!document.child("shared-cpus").empty());
  // Nobody knows whether a VM that 0.3 started shares its CPUs, and no planner has counted them.
  const auto fits = [&] { return left.room.fits(seats_of(pins, repinning.from())); };
  const bool is_unknown = !pins.cpus().empty() && !pins.are_shared() && !document.child("own-cpus");
  if (is_unknown && !fits()) {
    std::vector<wire::Pins> guests(others.begin(), others.end());
    for (wire::Pins& guest : guests)
      guest.set_are_shared(guest.are_shared() || guest.may_be_shared());
    left = vacancy_of(nodes, guests);
    pins.set_are_shared(true);
    if (!fits()) pins.clear_cpus();
  }
  const wire::Seats old = seats_of(pins, repinning.from());
  const std::optional<wire::Seats> found = left.room.find(old);
  if (!found) return fail("no room: it needs " + wire::describe(old));
  for (size_t index = 0; index < old.size() && old[index].node != wire::kAnyNode; ++index) {
    const NodeCpus& from = repinning.from(static_cast<int>(old[index].node));
    const NodeCpus& to = repinning.to(static_cast<int>((*found)[index].node));
    (*repinning.mutable_nodes())[from.id()] = to.id();
    const NumberSet cpus(pins.cpus().begin(), pins.cpus().end());
    pins.are_shared() ? choose_shared_cpus(cpus, from, left.open_cpus, to, repinning)
                      : choose_cpus(cpus, from, left.free_cpus, to, repinning);
  }
  map_other_nodes(repinning);
  wire::repin(domain, repinning);
  Seating seating = seating_of(domain);
  for (const uint32_t cpu : seating.pins.cpus()) {
    if (!left.dedicated_cpus.contains(cpu)) continue;
    return fail("no room: another VM has CPU " + std::to_string(cpu) + " to itself");
  }
  seating.pins.set_are_shared(pins.are_shared());
  seating.pins.set_may_be_shared(is_unknown);
  seating.repinning = std::move(repinning);
  return seating;
}

}  // namespace ferry::host
