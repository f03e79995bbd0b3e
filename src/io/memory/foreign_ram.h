#pragma once

#include <array>
#include <memory>
#include <span>

#include "base/fd.h"
#include "base/result.h"
#include "core/migration/page_range.h"

namespace ferry::memory {

// Where a QEMU that Ferry did not start keeps its VM's RAM. It is written once, at the start of the
// guest's image, which holds no page.
struct ForeignLayout {
  struct Part {
    uint64_t address;  // or zero, for the image's padding
    uint64_t bytes;
    bool operator==(const Part&) const = default;
  };
  using Parts = std::array<Part, 128>;  // in the image's order, and then empty ones

  uint64_t pid;
  uint64_t started;  // from start_time_of(), since an id can be used again
  // QEMU's descriptor for the reading end of the hold's pipe. See is_held().
  uint64_t hold_fd;
  uint64_t hold_inode;
  Parts parts;
};

// In clock ticks since the boot. Zero if that can't be read.
uint64_t start_time_of(uint64_t pid);

// Our own copy of another process's descriptor. None, with errno set, if that fails.
Fd copy_descriptor_of(int pidfd, int number);
uint64_t inode_of(const Fd& file);

// Reads that RAM as if it were an image. Unlike an image, it ends with its process. Thread-safe.
class ForeignRam {
 public:
  // It succeeds for a process that is gone, and fails if it can't tell.
  static Result<ForeignRam> open(int image_fd);

  const ForeignLayout& layout() const { return layout_; }
  int pidfd() const { return pidfd_.get(); }
  int hold_pipe() const { return hold_.get(); }

  // QEMU refuses to run its VM while it writes a dump, and the hold is a dump into a pipe that
  // nobody reads. QEMU has both ends, so the hold and this proof of it need no process of Ferry's.
  bool is_held() const;
  bool may_have_run() const;
  bool is_gone() const;
  void kill() const;

  // Promise 2: a final reading vouches only for what it has read while the VM was held. A
  // provisional one is for a pre-copy, in which the dirty bits tell of any later write.
  enum class Reading { kFinal, kProvisional };
  [[nodiscard]] bool read(const migration::PageRanges& ranges, std::span<std::byte> into,
                          Reading reading = Reading::kFinal) const;
  // See SourceMemory::zeros_end().
  uint64_t zeros_end(PageIndex page, Reading reading = Reading::kFinal) const;
  // About how many pages are not zeros.
  uint64_t survey() const;

 private:
  ForeignRam(const ForeignLayout& layout, Fd pidfd, Fd hold);
  bool peek(uint64_t offset, std::span<std::byte> into) const;
  bool vouches_for(Reading reading) const;

  ForeignLayout layout_;
  uint64_t pages_ = 0;
  Fd pidfd_;
  Fd hold_;
};

// Not by /proc/PID/mem, which CAP_SYS_PTRACE does not open.
[[nodiscard]] bool read_memory_of(pid_t pid, uint64_t address, std::span<std::byte> into);

}  // namespace ferry::memory
