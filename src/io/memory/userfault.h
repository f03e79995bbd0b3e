#pragma once

#include <optional>
#include <vector>

#include "base/fd.h"
#include "core/migration/page_range.h"
#include "io/memory/spare_pages.h"

namespace ferry::memory {

// Our copy of an incoming guest's userfaultfd. The guest sees no page until it is mapped here,
// whatever the image holds. Thread-safe. Calls on a guest that has died do nothing.
class Userfault {
 public:
  Userfault(Fd fd, uint64_t image_address, uint64_t pages)
      : fd_(std::move(fd)), image_address_(image_address), pages_(pages) {}

  // True if it is a non-blocking userfaultfd. Reading any other descriptor from a guest could block
  // the urgent thread for ever.
  static bool is_genuine(int fd);

  int fd() const { return fd_.get(); }

  struct Fault {
    PageIndex page;
    uint32_t thread;
  };
  // Some of the faults that wait to be read. The guest shares our descriptor's flags. If it has
  // cleared O_NONBLOCK, this sets it again and gives nothing, after a fraction of a millisecond at
  // most. The descriptor may then poll as ready for ever, so leave it alone for a while.
  std::optional<std::vector<Fault>> read_faults() const;
  // Maps pages that the install gate holds, and wakes the vCPUs that wait for them. A hole takes
  // memory as it is mapped, and that comes from `spare` if the image has any.
  void map(const migration::PageRanges& ranges, SparePages* spare = nullptr) const;
  // Wakes every blocked vCPU so that it faults again. A restarted agent needs this, because the
  // faults that its predecessor had read are not delivered twice.
  void repeat_faults() const;
  // Unregisters the image, so that the guest needs no agent any more. Call it only once every page
  // is held.
  void release() const;

 private:
  void map(migration::PageRange range, bool wakes, SparePages* spare) const;
  void wake(migration::PageRange range) const;

  Fd fd_;
  uint64_t image_address_;
  uint64_t pages_;
};

}  // namespace ferry::memory
