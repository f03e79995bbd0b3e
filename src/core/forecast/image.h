#pragma once

#include "core/migration/source_memory.h"

namespace ferry::forecast {

// An image with no bytes. A frame carries 256 KiB at most, and a weekend 9 PiB, so this tells the
// source that it is a few long runs of zeros, each of which one answer can name. The Path charges
// for them as for data.
class Image final : public migration::SourceMemory {
 public:
  explicit Image(uint64_t pages) : pages_(pages), stale_from_(pages) {}

  // The guest has written every page from here on since it was copied.
  void spoil_from(uint64_t page) { stale_from_ = page; }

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
