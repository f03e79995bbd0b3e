#pragma once

#include <cstdint>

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

}  // namespace ferry::wire
