#pragma once

// Room on a host's NUMA nodes. The planner and the destination both choose by these functions, so
// they agree on what fits.

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace ferry::wire {

class NodeShare;

constexpr uint32_t kAnyNode = UINT32_MAX;
constexpr int kMostHostNodes = 64;

// A guest does not use shared CPUs up, and a CPU that is free will do for one. vCPUs are
// counted for the whole host, in a seat that has nothing else.
enum Resource { kPlainMib, kPoolMib, kGiantPoolMib, kCpus, kSharedCpus, kVcpus, kResources };
using Amounts = std::array<int64_t, kResources>;

// What a guest takes of one node. Its seats are on different nodes, on every host. A seat that
// has `disk_mib` is in a pool of local disks instead, and takes nothing of any node.
struct Seat {
  uint32_t node = kAnyNode;  // by its place among its host's
  Amounts amounts{};
  uint64_t pool = 0;  // a hash of its name
  int64_t disk_mib = 0;

  auto operator<=>(const Seat&) const = default;
};
using Seats = std::vector<Seat>;

Seat to_seat(const NodeShare& share);
NodeShare to_share(const Seat& seat);
// "4 pinned CPUs and 512 MiB on one NUMA node, and 1024 MiB of huge pages on any"
std::string describe(const Seats& seats);

// What is free. A host that tells of no nodes is taken to have room on them, but has only the pools
// that it tells of.
struct NodeRoom {
  std::vector<Amounts> nodes;
  Amounts taken_anywhere{};
  std::map<uint64_t, int64_t> disk_mib{};  // by Seat::pool
  std::optional<int64_t> free_vcpus{};     // if the host has a limit

  // The same seats on this host, if they fit. Each keeps its node's place if all can, and otherwise
  // prefers the node with the most memory.
  std::optional<Seats> find(Seats seats) const;
  bool fits(const Seats& seats) const { return seats.empty() || find(seats).has_value(); }
  // The seats must be this host's. A `sign` of -1 gives them back.
  void take(const Seats& seats, int sign = 1);
  // Finds seats and takes them. If they don't fit, they keep their nodes.
  Seats place(const Seats& seats);
  // Leaves no more than `other` has, which is another count of the same nodes.
  void limit_to(const NodeRoom& other);
  int64_t total(int resource) const;
};

}  // namespace ferry::wire
