#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <vector>

#include "base/fd.h"
#include "base/result.h"
#include "io/memory/crew.h"

namespace ferry::memory {

// The kernel's record of which pages of one mapping were written: asynchronous write-protection
// and PAGEMAP_SCAN, from Linux 6.7. A first write costs about a microsecond, and wakes nobody.
//
// It sees every write through that mapping's page tables, the kernel's and KVM's included. It does
// not see writes through another mapping, punched holes, or DMA into a page that was pinned before
// the last collect(), as direct I/O does. Whoever uses it must rule those out.
//
// For one thread at a time. The tracker of a large mapping has threads of its own.
class WriteTracker {
 public:
  // Fails, with the reason, on a kernel that can't.
  static Result<WriteTracker> for_this_process(std::span<std::byte> mapping);
  // For another process, which hands over a userfaultfd that it has just made, and its pagemap.
  static Result<WriteTracker> for_process(Fd userfaultfd, Fd pagemap, uint64_t address,
                                          uint64_t pages);
  static Result<> check_kernel();

  bool is_tracking() const { return tracking_; }
  // All of its system calls are ioctls on these.
  std::vector<int> descriptors() const { return {userfaultfd_.get(), pagemap_.get()}; }

  // Sets every bit of `dirty`, and sees every write from now on. It splits huge mappings, which
  // would be dirty 2 MiB at a time. It fails while another userfaultfd has the mapping, and does
  // nothing if it is already tracking.
  Result<> start(std::span<uint64_t> dirty);
  // Sets, atomically, the bit of each page written since the last call. A write that races with
  // the call is found by it or by the next. When it is not tracking, or the kernel refuses, it sets
  // every bit: a page is never wrongly clean.
  void collect(std::span<uint64_t> dirty);
  void stop();

 private:
  WriteTracker(Fd userfaultfd, Fd pagemap, uint64_t address, uint64_t pages);
  // Calls work(begin, end) for the addresses of each part of the mapping, on several threads.
  bool for_all_parts(const std::function<bool(uint64_t, uint64_t)>& work) const;
  bool protect(uint64_t begin, uint64_t end) const;
  bool scan(uint64_t begin, uint64_t end, std::span<uint64_t> dirty) const;

  Fd userfaultfd_;
  Fd pagemap_;
  uint64_t address_;
  uint64_t pages_;
  std::unique_ptr<Crew> crew_;
  bool tracking_ = false;
};

}  // namespace ferry::memory
