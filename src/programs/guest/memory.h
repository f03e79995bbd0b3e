#pragma once

#include <cstdint>
#include <span>

#include "base/fd.h"
#include "base/ids.h"
#include "base/result.h"
#include "io/memory/page_log.h"
#include "programs/guest/page.h"
#include "programs/guest/program.h"

namespace ferry::guest {

// After this, touching a page of that mapping of an image blocks until the agent maps the page or
// unregisters the image. The userfaultfd is a fresh one, of the process that has the mapping.
Result<> register_image(int userfaultfd, uint64_t address, uint64_t bytes);
bool is_image_registered(int userfaultfd, uint64_t address);

// The guest's view of its image and its page log.
class Memory {
 public:
  // It takes over both descriptors.
  static Result<Memory> map(int image_fd, int page_log_fd, uint64_t pages);

  // Call either fill() or await_pages() first. fill() leaves holes where the workload writes
  // nothing.
  Result<> fill(const Workload& workload);
  Result<> await_pages();

  bool is_incoming() const { return static_cast<bool>(userfaultfd_); }
  bool is_awaiting_pages() const {
    return is_incoming() && is_image_registered(userfaultfd(), address());
  }
  int userfaultfd() const { return userfaultfd_.get(); }
  uint64_t address() const { return reinterpret_cast<uint64_t>(image_.data()); }
  std::span<std::byte> bytes() const { return {image_.data(), pages_ * kPageBytes}; }
  std::span<uint64_t> dirty_bits() const { return page_log_.dirty_bits(); }
  bool has_huge_pages() const { return has_huge_pages_; }

  // These three are thread-safe.
  Page& page(PageIndex index) const { return reinterpret_cast<Page*>(image_.data())[index.value]; }
  void log_access(PageIndex page, Workload::AccessedBits accessed_bits) const;
  void log_write(PageIndex page) const;

 private:
  Memory(memory::SharedFile image, memory::PageLog page_log, uint64_t pages);

  memory::SharedFile image_;
  memory::PageLog page_log_;
  uint64_t pages_;
  bool has_huge_pages_;
  Fd userfaultfd_;  // kept for life: if the last copy closed, missing pages would read as zeros
};

}  // namespace ferry::guest
