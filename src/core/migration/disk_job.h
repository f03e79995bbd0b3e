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
    // files' data. Fills in `data`, `to` and `is_last`.
    kList,
    // Source: reads `data`, and moves those blocks that have only zeros to `zeros`. Fills in
    // `bytes`.
    kRead,
    // Destination: writes `bytes` to `data`, and clears `zeros`.
    kWrite,
    // Destination: syncs every write that has ended, and only then notes `at` for the next agent.
    kSync,
    // Either: durably changes its copy's mark to `mark`.
    kMark,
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
  std::string failure;  // empty if it has succeeded
};

}  // namespace ferry::migration
