#include "wire/seats.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "base/text.h"
#include "wire/numa.pb.h"

namespace ferry::wire {
namespace {

// The nodes that could hold the seat by itself, the best first.
std::vector<uint32_t> choices_for(const Seat& seat, const std::vector<Amounts>& nodes) {
  const auto is_enough = [](int64_t needed, int64_t free) { return needed == 0 || needed <= free; };
  std::vector<uint32_t> choices;
  for (uint32_t node = 0; node < nodes.size(); ++node) {
    Amounts free = nodes[node];
    free[kSharedCpus] += std::max<int64_t>(free[kCpus], 0);
    if (std::ranges::equal(seat.amounts, free, is_enough)) choices.push_back(node);
  }
  std::ranges::stable_sort(choices, std::greater<>(), [&](uint32_t node) {
    const Amounts& free = nodes[node];
    return std::pair(node == seat.node, free[kPlainMib] + free[kPoolMib] + free[kGiantPoolMib]);
  });
  return choices;
}

// Gives each seat a node of its own whenever that can be done, by augmenting paths.
class Matching {
 public:
  explicit Matching(const std::vector<Amounts>& nodes) : nodes_(nodes), holders_(nodes.size()) {}

  bool add(Seat& seat) {
    asked_.assign(nodes_.size(), false);
    return give_a_node(seat);
  }

  void renumber() const {
    for (uint32_t node = 0; node < holders_.size(); ++node) {
      if (holders_[node] != nullptr) holders_[node]->node = node;
    }
  }

 private:
  bool give_a_node(Seat& seat) {  // NOLINT(misc-no-recursion): at most once for each node
    std::vector<uint32_t> choices = choices_for(seat, nodes_);
    std::ranges::stable_partition(choices, [&](uint32_t node) { return !holders_[node]; });
    for (const uint32_t node : choices) {
      if (asked_[node]) continue;
      asked_[node] = true;
      if (holders_[node] != nullptr && !give_a_node(*holders_[node])) continue;
      holders_[node] = &seat;
      return true;
    }
    return false;
  }

  const std::vector<Amounts>& nodes_;
  std::vector<Seat*> holders_;
  std::vector<bool> asked_;
};

}  // namespace

Seat to_seat(const NodeShare& share) {
  return {
      share.has_node() ? share.node() : kAnyNode,
      {share.mib(), share.pool_mib(), share.giant_pool_mib(), share.cpus(), share.shared_cpus()}};
}

NodeShare to_share(const Seat& seat) {
  NodeShare share;
  if (seat.node != kAnyNode) share.set_node(seat.node);
  share.set_mib(seat.amounts[kPlainMib]);
  share.set_pool_mib(seat.amounts[kPoolMib]);
  share.set_giant_pool_mib(seat.amounts[kGiantPoolMib]);
  share.set_cpus(seat.amounts[kCpus]);
  share.set_shared_cpus(seat.amounts[kSharedCpus]);
  return share;
}

std::string describe(const Seats& seats) {
  std::vector<std::string> all;
  for (const auto& [node, amounts, pool, disk_mib] : seats) {
    if (disk_mib > 0) {
      all.push_back(fmt::format("{} MiB in its pool of local disks", disk_mib));
      continue;
    }
    if (amounts[kVcpus] > 0) {
      all.push_back(counted(static_cast<double>(amounts[kVcpus]), "vCPU"));
      continue;
    }
    std::vector<std::string> parts;
    if (amounts[kCpus] > 0) {
      parts.push_back(counted(static_cast<double>(amounts[kCpus]), "pinned CPU"));
    }
    if (amounts[kSharedCpus] > 0) {
      parts.push_back(counted(static_cast<double>(amounts[kSharedCpus]), "shared CPU"));
    }
    const char* plain = node == kAnyNode ? " of ordinary pages" : "";
    for (const auto& [resource, kind] : {std::pair(kPlainMib, plain),
                                         {kPoolMib, " of 2 MiB pages"},
                                         {kGiantPoolMib, " of 1 GiB pages"}}) {
      if (amounts[resource] > 0) parts.push_back(fmt::format("{} MiB{}", amounts[resource], kind));
    }
    if (parts.empty()) parts.emplace_back("memory");
    const char* which = all.empty() ? "one" : "another";
    all.push_back(fmt::format("{} on {} NUMA node", fmt::join(parts, " and "),
                              node == kAnyNode ? "any" : which));
  }
  return fmt::format("{}", fmt::join(all, ", and "));
}

int64_t NodeRoom::total(int resource) const {
  int64_t sum = -taken_anywhere[resource];
  for (const Amounts& free : nodes) sum += std::max<int64_t>(free[resource], 0);
  return sum;
}

std::optional<Seats> NodeRoom::find(Seats seats) const {
  for (const Seat& seat : seats) {
    if (free_vcpus && seat.amounts[kVcpus] > std::max<int64_t>(*free_vcpus, 0)) return std::nullopt;
    if (seat.disk_mib == 0) continue;
    const auto free = disk_mib.find(seat.pool);
    if (free == disk_mib.end() || free->second < seat.disk_mib) return std::nullopt;
  }
  if (nodes.empty() || seats.empty()) return seats;
  for (int resource = 0; resource < kSharedCpus; ++resource) {
    int64_t needed = 0;
    for (const Seat& seat : seats) needed += seat.amounts[resource];
    if (needed > 0 && needed > total(resource)) return std::nullopt;
  }
  Matching matching(nodes);
  for (Seat& seat : seats) {
    if (seat.node != kAnyNode && !matching.add(seat)) return std::nullopt;
  }
  matching.renumber();
  return seats;
}

void NodeRoom::take(const Seats& seats, int sign) {
  for (const auto& [node, amounts, pool, mib] : seats) {
    if (const auto free = disk_mib.find(pool); free != disk_mib.end()) free->second -= sign * mib;
    if (free_vcpus) *free_vcpus -= sign * amounts[kVcpus];
    for (int resource = 0; resource < kSharedCpus; ++resource) {
      if (node == kAnyNode) taken_anywhere[resource] += sign * amounts[resource];
      if (node < nodes.size()) nodes[node][resource] -= sign * amounts[resource];
    }
    // They stay shared if the seat is given back, since other guests may be pinned to them.
    if (sign < 0 || node >= nodes.size()) continue;
    const int64_t lacking = std::max<int64_t>(amounts[kSharedCpus] - nodes[node][kSharedCpus], 0);
    nodes[node][kCpus] -= lacking;
    nodes[node][kSharedCpus] += lacking;
  }
}

Seats NodeRoom::place(const Seats& seats) {
  Seats here = find(seats).value_or(seats);
  take(here);
  return here;
}

void NodeRoom::limit_to(const NodeRoom& other) {
  if (free_vcpus && other.free_vcpus) free_vcpus = std::min(*free_vcpus, *other.free_vcpus);
  for (int resource = 0; resource < kResources; ++resource) {
    const int64_t most = std::min(total(resource), other.total(resource));
    for (size_t node = 0; node < nodes.size(); ++node) {
      nodes[node][resource] = std::min(nodes[node][resource], other.nodes.at(node)[resource]);
    }
    taken_anywhere[resource] = 0;
    taken_anywhere[resource] = std::max<int64_t>(total(resource) - most, 0);
  }
}

}  // namespace ferry::wire
