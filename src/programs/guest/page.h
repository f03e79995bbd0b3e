#pragma once

#include <array>
#include <cstdint>

#include "base/ids.h"
#include "base/units.h"

namespace ferry::guest {

// What one access does to its page after reading it.
enum class Write {
  kNone,
  kWhole,     // replaces every byte, or as many as its Texture says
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

// How a workload's pages look, and how much of one a write replaces.
struct Texture {
  uint64_t seed = 0;
  // A page is cells of 16 bytes, and has eight phrases of its own. This share of each cell is the
  // start of a phrase, and the rest is random.
  double repeated_percent = 0;
  // A power of two. Each version replaces the next so many bytes of its page, going round.
  uint32_t write_bytes = kPageBytes;

  bool writes_parts() const { return write_bytes < kPageBytes; }
};

// A page of guest memory. Up to `mark`, version 0 is all zeros. Where writes replace only parts,
// the version is in the payload's last word instead, so that a write changes no block for it but
// the checksum's.
struct Page {
  uint64_t number;
  uint64_t version;
  std::array<uint64_t, kPageBytes / sizeof(uint64_t) - 4> payload;
  uint64_t mark;
  uint64_t checksum;

  // Writes every byte.
  void write(const Texture& texture, PageIndex index, Contents contents);
  // The same result, from the version before this one. It writes only the bytes that differ.
  void advance(const Texture& texture, PageIndex index, uint64_t new_version);
  // Writes only `mark` and `checksum`.
  void write_mark(PageIndex index, uint64_t new_mark);

  Contents contents(const Texture& texture) const {
    return {texture.writes_parts() ? payload.back() : version, mark};
  }
  // True if the bytes are one complete, valid version of this page. False for a page of zeros.
  bool is_intact(PageIndex index) const;
  bool is_zero() const;
};

static_assert(sizeof(Page) == kPageBytes);

}  // namespace ferry::guest
