#pragma once

#include <cstdint>
#include <set>
#include <string>

#include "programs/qemu/links/qmp.h"

// QEMU's limits on a drive's writes. Ferry sets them only on a drive that has no limit of its
// owner's, so it has nothing to put back. Its throttle group's name repeats its figures. So any
// later process can tell Ferry's limit, and none takes away one that the owner has set since.
namespace ferry::qemu::write_throttle {

struct Limit {
  uint64_t bytes_per_s = 0;
  uint64_t writes_per_s = 0;

  bool operator==(const Limit&) const = default;
};

// Sets it on the drives that write to those file nodes, and lifts Ferry's limit from every other.
// An empty limit thus lifts all. Returns how many drives have it.
Result<int> set(Qmp& qemu, const std::set<std::string>& file_nodes, Limit limit);

}  // namespace ferry::qemu::write_throttle
