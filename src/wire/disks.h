#pragma once

#include <cstdint>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "wire/disks.pb.h"

namespace ferry::wire {

constexpr int kMostDisks = 32;
constexpr uint64_t kMostDiskBlocks = uint64_t{1} << 34;  // 64 TiB each

Result<> check_disks(const LocalDisks& disks);
uint64_t blocks_of(const LocalDisks& disks);
// Rounded up.
uint64_t mib_of(const LocalDisks& disks);

inline bool may_be_true(const DiskMark& mark) {
  return mark.state() == DiskMark::CURRENT || mark.state() == DiskMark::LEAVING;
}

// What a host knows of its pools.
struct PoolsView {
  bool has_looked = true;  // at each of them, since its agent started
  std::vector<DiskPool> pools;
  std::vector<DiskMark> marks;
};

}  // namespace ferry::wire
