#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "wire/control.pb.h"
#include "wire/disks.pb.h"

namespace ferry::wire {

constexpr int kMostDisks = 32;
constexpr uint64_t kMostDiskBlocks = uint64_t{1} << 34;  // 64 TiB each
// A migration's description holds them, and must fit in a control block.
constexpr size_t kMostDisksBytes = 2 * kKiB;
// A LimitWrites lapses after this time (guest.proto).
constexpr Duration kWriteLimitLease = 300ms;

// In the folder of a real VM that arrives with local disks. The first holds its LocalDisks. The
// second appears once they are at their paths, and its QEMU may start.
constexpr const char* kLocalDisksFile = "local-disks";
constexpr const char* kDisksArrivedFile = "disks-arrived";

Result<> check_disks(const LocalDisks& disks);
// How many block numbers they take. A file that grows takes far more than it holds.
uint64_t blocks_of(const LocalDisks& disks);
// About the most that a first round sends.
uint64_t data_blocks_of(const LocalDisks& disks);
// The room that they need in a pool, rounded up.
uint64_t mib_of(const LocalDisks& disks);

// A model's disks are part of its description. A real VM's can change, so each move names them.
inline const LocalDisks& disks_of(const MigrationSpec& move) {
  return move.has_disks() ? move.disks() : move.vm().disks();
}
inline bool moves_disks(const MigrationSpec& move) {
  return move.has_disks() || move.vm().has_disks();
}

inline bool has_files(const LocalDisks& disks) { return !disks.files().empty(); }
bool has_a_base(const LocalDisks& disks);
// Whether one copy serves for both. What they hold, and who owns them, may differ.
bool are_same_files(const LocalDisks& one, const LocalDisks& other);

inline bool may_be_true(const DiskMark& mark) {
  return mark.state() == DiskMark::CURRENT || mark.state() == DiskMark::LEAVING ||
         mark.state() == DiskMark::KEPT;
}

// What a host knows of its pools.
struct PoolsView {
  bool has_looked = true;  // at each of them, since its agent started
  std::vector<DiskPool> pools;
  std::vector<DiskMark> marks;
};

}  // namespace ferry::wire
