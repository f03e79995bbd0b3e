#pragma once

#include <google/protobuf/repeated_field.h>

#include <cstdint>
#include <span>
#include <vector>

#include "base/ids.h"
#include "base/result.h"

namespace ferry::migration {

// The pages from `begin` up to, but not including, `end`.
struct PageRange {
  uint64_t begin = 0;
  uint64_t end = 0;

  static PageRange of(PageIndex page) { return {page.value, page.value + 1}; }
  uint64_t size() const { return end - begin; }
  bool empty() const { return begin >= end; }
  bool operator==(const PageRange&) const = default;
};

using PageRanges = std::vector<PageRange>;

uint64_t count_pages(std::span<const PageRange> ranges);

// Appends a range, joining it to the last one if they touch.
void append_range(PageRanges& ranges, PageRange range);

// Two numbers a range: the distance from the end of the one before, then the size. Ascending
// neighbours take two or three bytes each.
using CodedRanges = google::protobuf::RepeatedField<int64_t>;

void encode_ranges(std::span<const PageRange> ranges, CodedRanges& coded);

// Fails unless every range has a page, lies inside the image, and together they are no larger.
Result<PageRanges> decode_ranges(const CodedRanges& coded, uint64_t image_pages);

}  // namespace ferry::migration
