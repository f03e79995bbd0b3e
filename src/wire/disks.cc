#include "wire/disks.h"

#include <numeric>

#include "base/ids.h"

namespace ferry::wire {

Result<> check_disks(const LocalDisks& disks) {
  if (!is_valid_name(disks.pool())) return fail("its pool's name is not valid");
  if (disks.blocks().empty() || disks.blocks_size() > kMostDisks) {
    return fail("the number of its local disks is out of range");
  }
  for (const uint64_t blocks : disks.blocks()) {
    if (blocks == 0 || blocks > kMostDiskBlocks) return fail("a disk's size is out of range");
  }
  return {};
}

uint64_t blocks_of(const LocalDisks& disks) {
  return std::accumulate(disks.blocks().begin(), disks.blocks().end(), uint64_t{0});
}

uint64_t mib_of(const LocalDisks& disks) {
  constexpr uint64_t kBlocksInMib = kMiB / kPageBytes;
  return (blocks_of(disks) + kBlocksInMib - 1) / kBlocksInMib;
}

}  // namespace ferry::wire
