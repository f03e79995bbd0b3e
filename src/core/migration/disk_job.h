#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <string>
#include <vector>

#include "base/units.h"
#include "core/migration/page_range.h"
#include "wire/disks.pb.h"

namespace ferry::migration {

// Aligned, so that it can be read past the kernel's cache.
struct alignas(kPageBytes) DiskBlock {
  std::array<std::byte, kPageBytes> bytes;
};
using DiskBytes = std::shared_ptr<const std::vector<DiskBlock>>;

// Work that may wait for a disk, and so belongs on a thread that carries no pages. The agent fills
// the job in, and gives it back to Side::on_disk_job(). Jobs may run at once and end in any order.
// Every range is of blocks (wire/disks.proto).
struct DiskJob {
  enum class Kind {
    // Source: opens the guest's files.
    // Destination: makes its copy, or finds the one that an earlier agent made. Fills in `at`.
    kOpen,
    // Source: asks the guest for the round `at` (guest.proto), and for round 0 then finds the
    // files' data, but for that of `at.bases`. Fills in `data`, `to`, `is_last` and `file_bytes`.
    kList,
    // Source: reads `data`, and moves those blocks that have only zeros to `zeros`. Fills in
    // `bytes`.
    kRead,
    // Destination: writes `bytes` to `data`, and clears `zeros`. They are of the round `at`.
    kWrite,
    // Destination: syncs every write that has ended, and only then notes `at` for the next agent.
    // At the end of a round it first gives each file the size in `file_bytes`.
    kSync,
    // Either: durably changes its copy's mark to `mark`.
    kMark,
    // The rest are only for a real VM's files.
    // Destination: fills in `at.bases`. Source: fails unless its own bases have those digests.
    kDigest,
    // Destination: puts the files at their paths, and lets the VM's QEMU start.
    kPublish,
    // Source: limits the VM's writes to `bytes_per_s`, for a moment.
    kLimit,
  };

  Kind kind = Kind::kOpen;
  uint64_t id = 0;
  wire::DiskPosition at;
  uint64_t to = 0;
  PageRanges data;
  PageRanges zeros;
  DiskBytes bytes;
  bool is_last = false;
  wire::DiskMark::State mark = wire::DiskMark::UNMARKED;
  std::vector<uint64_t> file_bytes;
  uint64_t bytes_per_s = 0;
  std::string failure;  // empty if it has succeeded
};

}  // namespace ferry::migration
