#pragma once

#include <vector>

#include "base/fd.h"
#include "core/migration/page_range.h"

namespace ferry::memory {

// Our copy of an incoming guest's userfaultfd. The guest sees no page until it is mapped here,
// whatever the image holds. Thread-safe. Calls on a guest that has died do nothing.
class Userfault {
 public:
  Userfault(Fd fd, uint64_t image_address, uint64_t pages)
      : fd_(std::move(fd)), image_address_(image_address), pages_(pages) {}

  // Anything else could keep a reader waiting for ever.
  static bool is_genuine(int fd);

  int fd() const { return fd_.get(); }

  // Some of the faults that wait to be read.
  std::vector<PageIndex> read_faults() const;
  // Only for pages that are held. Wakes whoever waits for them.
  void map(migration::PageRange range) const;
  // Blocked vCPUs fault again: what a dead agent had read would otherwise never come.
  void repeat_faults() const;
  // Only once every page is held.
  void release() const;

 private:
  Fd fd_;
  uint64_t image_address_;
  uint64_t pages_;
};

}  // namespace ferry::memory
