#pragma once

#include <array>
#include <cstdint>

#include "base/ids.h"
#include "base/units.h"

namespace ferry::guest {

// A page of guest memory. Version 0, never written, is all zeros; any other version's bytes follow
// from the seed, the number and the version, and can't be compressed.
struct Page {
  uint64_t number;
  uint64_t version;
  std::array<uint64_t, kPageBytes / sizeof(uint64_t) - 3> payload;
  uint64_t checksum;

  void write(uint64_t seed, PageIndex index, uint64_t new_version);

  // Is it some written version of this page, whole?
  bool is_intact(PageIndex index) const;
  bool is_zero() const;
};

static_assert(sizeof(Page) == kPageBytes);

}  // namespace ferry::guest
