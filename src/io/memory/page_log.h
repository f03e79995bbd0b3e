#pragma once

#include "core/migration/page_range.h"
#include "io/memory/shared_file.h"

namespace ferry::memory {

// The accessed and dirty bits that the hypervisor sets and we clear. Thread-safe.
class PageLog {
 public:
  static Result<PageLog> create(uint64_t pages);
  static Result<PageLog> adopt(Fd fd, uint64_t pages);

  int fd() const { return file_.fd(); }

  // Each word has the bits of 64 pages. The take_ calls also clear them.
  uint64_t take_accessed_word(uint64_t index) const;
  uint64_t take_dirty_word(uint64_t index) const;
  uint64_t dirty_word(uint64_t index) const;
  void clear_dirty(migration::PageRange range) const;

 private:
  PageLog(SharedFile file, uint64_t pages);

  SharedFile file_;
  std::span<uint64_t> accessed_;
  std::span<uint64_t> dirty_;
};

}  // namespace ferry::memory
