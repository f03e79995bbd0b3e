#include "wire/repinning.h"

#include <fmt/format.h>

#include <sstream>

#include "wire/seats.h"

namespace ferry::wire {
namespace {

constexpr const char* kCpuSets = "vcpu/@cpuset | cputune/*/@cpuset";
constexpr const char* kVcpuSets = "vcpu/@cpuset | cputune/vcpupin/@cpuset";
constexpr const char* kNodeSets = "numatune/*/@nodeset | devices/memory/source/nodemask";

using Numbers = google::protobuf::Map<uint32_t, uint32_t>;

NumberSet mapped(const NumberSet& numbers, const Numbers& map) {
  NumberSet found;
  for (const uint32_t number : numbers)
    found.insert(map.contains(number) ? map.at(number) : number);
  return found;
}

// CPUs that are shared keep their places within their node. Hosts keep their first cores for
// themselves, so a set that reaches the end of a node reaches the end of a larger one too.
NumberSet shared_cpus(const NumberSet& cpus, const NodeCpus& from, const NodeCpus& to) {
  const auto is_used = [&](uint32_t cpu) { return cpus.contains(cpu); };
  if (std::ranges::none_of(from.cpus(), is_used)) return {};
  NumberSet found;
  for (int place = 0; place < to.cpus_size(); ++place) {
    if (is_used(from.cpus(std::min(place, from.cpus_size() - 1)))) found.insert(to.cpus(place));
  }
  return found.empty() ? NumberSet(to.cpus().begin(), to.cpus().end()) : found;
}

NumberSet map_cpus(const NumberSet& cpus, const Repinning& repinning) {
  if (std::ranges::all_of(cpus, [&](uint32_t cpu) { return repinning.cpus().contains(cpu); })) {
    return mapped(cpus, repinning.cpus());
  }
  NumberSet unknown = cpus;
  for (const NodeCpus& from : repinning.from()) {
    for (const uint32_t cpu : from.cpus()) unknown.erase(cpu);
  }
  // A source may not tell of its CPUs. libvirt refuses those that this host lacks.
  if (unknown == cpus) return cpus;
  NumberSet found;
  NumberSet all;
  for (const NodeCpus& to : repinning.to()) {
    all.insert(to.cpus().begin(), to.cpus().end());
    for (const NodeCpus& from : repinning.from()) {
      if (!mapped({from.id()}, repinning.nodes()).contains(to.id())) continue;
      found.merge(shared_cpus(cpus, from, to));
    }
  }
  // A vCPU that was left with one CPU would count as having that for itself.
  return found.size() < std::min<size_t>(cpus.size(), 2) ? all : found;
}

// Any other CPUs of the host stand in for a set that would be left with fewer than two.
NumberSet without_reserved(NumberSet cpus, const Repinning& repinning) {
  const auto is_reserved = [&](uint32_t cpu) {
    return std::ranges::count(repinning.reserved(), cpu) > 0;
  };
  NumberSet others;
  for (const NodeCpus& to : repinning.to()) others.insert(to.cpus().begin(), to.cpus().end());
  std::erase_if(others, is_reserved);
  if (cpus.size() < 2 || others.size() < 2) return cpus;
  std::erase_if(cpus, is_reserved);
  return cpus.size() < 2 ? others : cpus;
}

Result<NumberSet> numbers_in(const pugi::xpath_node& set) {
  return read_number_set(set.node() ? set.node().text().get() : set.attribute().value());
}

std::vector<NumberSet> sets_in(pugi::xml_node domain) {
  std::vector<NumberSet> sets;
  for (const char* xpath : {kCpuSets, kNodeSets}) {
    for (const pugi::xpath_node& each : domain.select_nodes(xpath)) {
      sets.push_back(numbers_in(each).value_or(NumberSet()));
    }
  }
  return sets;
}

void rewrite(pugi::xml_node domain, const char* xpath, const auto& change) {
  for (const pugi::xpath_node& each : domain.select_nodes(xpath)) {
    const Result<NumberSet> old = numbers_in(each);
    if (!old) continue;  // libvirt will refuse it
    const NumberSet now = change(*old);
    if (now == *old) continue;
    const std::string text = number_set_text(now);
    each.node() ? each.node().text().set(text.c_str()) : each.attribute().set_value(text.c_str());
  }
}

}  // namespace

std::string topology_text(const Topology& topology) {
  std::string nodes;
  for (const NodeCpus& node : topology) {
    nodes += fmt::format(R"(<node id="{}" threads="{}">{}</node>)", node.id(),
                         node.threads_per_core(), fmt::join(node.cpus(), " "));
  }
  return nodes.empty() ? "" : fmt::format("<host-nodes>{}</host-nodes>", nodes);
}

Topology read_topology(const pugi::xml_document& offer) {
  Topology topology;
  for (const pugi::xml_node element : offer.child("host-nodes").children("node")) {
    if (topology.size() == kMostHostNodes) break;
    NodeCpus& node = *topology.Add();
    node.set_id(element.attribute("id").as_uint());
    node.set_threads_per_core(element.attribute("threads").as_uint());
    std::istringstream cpus(element.text().get());
    for (uint32_t cpu = 0; cpus >> cpu;) node.add_cpus(cpu);
  }
  return topology;
}

bool has_chosen_pins(const pugi::xml_document& offer) {
  const pugi::xml_node original = offer.child("offered").child("domain");
  return !original.empty() && sets_in(original) != sets_in(offer.child("domain"));
}

void repin(pugi::xml_node domain, const Repinning& repinning) {
  if (repinning.to().empty()) return;
  rewrite(domain, kCpuSets, [&](const NumberSet& cpus) { return map_cpus(cpus, repinning); });
  rewrite(domain, kVcpuSets,
          [&](const NumberSet& cpus) { return without_reserved(cpus, repinning); });
  rewrite(domain, kNodeSets,
          [&](const NumberSet& nodes) { return mapped(nodes, repinning.nodes()); });
}

}  // namespace ferry::wire
