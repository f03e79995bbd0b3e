#pragma once

#include "core/migration/page_range.h"
#include "io/memory/shared_file.h"
#include "io/memory/stall_log.h"

namespace ferry::memory {

// The accessed and dirty bits that the hypervisor sets and we clear, and then its StallLog.
// Thread-safe.
class PageLog {
 public:
  static Result<PageLog> create(uint64_t pages);
  static Result<PageLog> adopt(Fd fd, uint64_t pages);

  static uint64_t size_bytes(uint64_t pages);

  int fd() const { return file_.fd(); }
  // Safe: the file is this long, and any bytes are a valid StallLog.
  StallLog& stalls() const { return *reinterpret_cast<StallLog*>(dirty_.data() + dirty_.size()); }

  // For the hypervisor, which must change each word atomically.
  std::span<uint64_t> accessed_bits() const { return accessed_; }
  std::span<uint64_t> dirty_bits() const { return dirty_; }

  // Each word has the bits of 64 pages. The take_ calls also clear them.
  uint64_t take_accessed_word(uint64_t index) const;
  uint64_t take_dirty_word(uint64_t index) const;
  uint64_t dirty_word(uint64_t index) const;
  void clear_dirty(migration::PageRange range) const;
  void set_dirty(migration::PageRange range) const;

 private:
  PageLog(SharedFile file, uint64_t pages);

  SharedFile file_;
  std::span<uint64_t> accessed_;
  std::span<uint64_t> dirty_;
};

}  // namespace ferry::memory
