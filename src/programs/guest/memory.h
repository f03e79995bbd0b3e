#pragma once

#include <cstdint>
#include <span>

#include "base/fd.h"
#include "base/ids.h"
#include "base/result.h"
#include "programs/guest/mapping.h"
#include "programs/guest/page.h"
#include "programs/guest/program.h"

namespace ferry::guest {

// The guest's view of its image and its page log.
class Memory {
 public:
  static Result<Memory> map(int image_fd, int page_log_fd, uint64_t pages);

  // Call either fill() or await_pages() first. fill() leaves holes where the workload writes
  // nothing.
  Result<> fill(const Workload& workload);
  // After this, touching a page blocks until the agent maps that page or unregisters the image.
  Result<> await_pages();

  bool is_incoming() const { return static_cast<bool>(userfaultfd_); }
  bool is_awaiting_pages() const;
  int userfaultfd() const { return userfaultfd_.get(); }
  uint64_t address() const { return reinterpret_cast<uint64_t>(image_.get()); }
  std::span<std::byte> bytes() const {
    return {static_cast<std::byte*>(image_.get()), pages_ * kPageBytes};
  }
  std::span<uint64_t> dirty_bits() const;
  bool has_huge_pages() const { return has_huge_pages_; }

  // These three are thread-safe.
  Page& page(PageIndex index) const { return static_cast<Page*>(image_.get())[index.value]; }
  void log_access(PageIndex page, Workload::AccessedBits accessed_bits) const;
  void log_write(PageIndex page) const;

 private:
  Memory(Mapping image, Mapping page_log, uint64_t pages, bool has_huge_pages);

  Mapping image_;
  Mapping page_log_;
  uint64_t pages_;
  bool has_huge_pages_;
  Fd userfaultfd_;  // kept for life: if the last copy closed, missing pages would read as zeros
};

}  // namespace ferry::guest
