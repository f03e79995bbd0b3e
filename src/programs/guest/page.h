#pragma once

#include <array>
#include <cstdint>

#include "base/ids.h"
#include "base/units.h"

namespace ferry::guest {

// What one access does to its page after reading it.
enum class Write {
  kNone,
  kWhole,     // replaces every byte
  kZeros,     // clears the page, as a kernel does before it hands a page out
  kFewBytes,  // changes only the last 16 bytes
};

// Identifies a page's contents. Its bytes are a function of this, the seed and the page's number.
struct Contents {
  uint64_t version = 0;  // of the last whole write; 0 if there was none since the page was zeros
  uint64_t mark = 0;     // of the last write of a few bytes since then; 0 if there was none

  // `step` is the vCPU's count of steps, which keeps a cleared page from repeating an old version.
  Contents after(Write write, uint64_t step) const;
  // What a vCPU folds into its digest when it reads this.
  uint64_t fingerprint() const;

  bool operator==(const Contents&) const = default;
};

// A page of guest memory. Up to `mark`, version 0 is all zeros and any other version can't be
// compressed.
struct Page {
  uint64_t number;
  uint64_t version;
  std::array<uint64_t, kPageBytes / sizeof(uint64_t) - 4> payload;
  uint64_t mark;
  uint64_t checksum;

  // Writes every byte.
  void write(uint64_t seed, PageIndex index, Contents contents);
  // Writes only `mark` and `checksum`.
  void write_mark(PageIndex index, uint64_t new_mark);

  Contents contents() const { return {version, mark}; }
  // True if the bytes are one complete, valid version of this page. False for a page of zeros.
  bool is_intact(PageIndex index) const;
  bool is_zero() const;
};

static_assert(sizeof(Page) == kPageBytes);

}  // namespace ferry::guest
