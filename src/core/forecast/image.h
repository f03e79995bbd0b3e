#pragma once

#include "core/migration/source_memory.h"

namespace ferry::forecast {

// A guest's memory with no bytes behind it. A frame carries at most 256 KiB and a weekend moves 9
// PiB, which is too many frames to simulate. So this tells the source that the memory is a few long
// runs of zeros, each of which fits in one answer. The Path still delays them as if they were data.
class Image final : public migration::SourceMemory {
 public:
  explicit Image(uint64_t pages) : pages_(pages), stale_from_(pages) {}

  // Marks every page from `page` on as written since it was copied.
  void mark_stale_from(uint64_t page) { stale_from_ = page; }

  uint64_t zeros_end(PageIndex page) const override;
  uint64_t dirty_word(uint64_t index) const override;
  void clear_dirty(migration::PageRange /*range*/) override {}
  void save_state(std::string_view /*state*/) override {}
  std::string_view saved_state() const override { return {}; }
  uint64_t data_pages() const override { return pages_; }
  migration::PageRanges busy_pages(size_t /*most_ranges*/) const override { return {}; }

 private:
  const uint64_t pages_;
  uint64_t stale_from_;
};

}  // namespace ferry::forecast
