// RapidCheck's draws, for use inside a property.
#pragma once

#include <rapidcheck.h>

#include "core/migration/page_set.h"

namespace ferry::migration::testing {

using Flags = std::vector<bool>;

// From `least` up to, but not including, `end`, however early in the run.
inline uint64_t draw(uint64_t least, uint64_t end) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange(least, end));
}

// Often on, or just beside, the edge of a word.
inline uint64_t draw_pages() {
  return draw(0, 2) == 0 ? draw(1, 400) : 64 * draw(1, 4) + draw(0, 3) - 1;
}

inline PageRange draw_range(uint64_t pages) {
  const uint64_t begin = draw(0, pages);
  return {begin, draw(begin, draw(0, 2) == 0 ? pages : std::min(pages, begin + 4)) + 1};
}

// In any order, and they may overlap.
inline PageRanges draw_ranges(uint64_t pages, uint64_t most = 20) {
  PageRanges ranges(draw(0, most + 1));
  for (PageRange& range : ranges) range = draw_range(pages);
  return ranges;
}

inline std::vector<uint64_t> pages_in(const PageRanges& ranges) {
  std::vector<uint64_t> pages;
  for (const PageRange& range : ranges) {
    for (uint64_t page = range.begin; page < range.end; ++page) pages.push_back(page);
  }
  return pages;
}

}  // namespace ferry::migration::testing
