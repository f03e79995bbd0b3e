#include "core/migration/page_range.h"

namespace ferry::migration {

uint64_t count_pages(std::span<const PageRange> ranges) {
  uint64_t pages = 0;
  for (const PageRange& range : ranges) pages += range.size();
  return pages;
}

void append_range(PageRanges& ranges, PageRange range) {
  if (range.empty()) return;
  if (!ranges.empty() && ranges.back().end == range.begin) {
    ranges.back().end = range.end;
  } else {
    ranges.push_back(range);
  }
}

void encode_ranges(std::span<const PageRange> ranges, CodedRanges& coded) {
  uint64_t last_end = 0;
  for (const PageRange& range : ranges) {
    coded.Add(static_cast<int64_t>(range.begin - last_end));
    coded.Add(static_cast<int64_t>(range.size()));
    last_end = range.end;
  }
}

Result<PageRanges> decode_ranges(const CodedRanges& coded, uint64_t image_pages) {
  if (coded.size() % 2 != 0) return fail("half a range");
  PageRanges ranges;
  ranges.reserve(coded.size() / 2);
  uint64_t last_end = 0;
  uint64_t total = 0;
  for (int i = 0; i < coded.size(); i += 2) {
    const uint64_t begin = last_end + static_cast<uint64_t>(coded[i]);
    const auto size = static_cast<uint64_t>(coded[i + 1]);
    if (begin >= image_pages || size == 0 || size > image_pages - begin) {
      return fail("a range outside the image");
    }
    total += size;
    if (total > image_pages) return fail("more pages than the image has");
    last_end = begin + size;
    ranges.push_back({begin, last_end});
  }
  return ranges;
}

}  // namespace ferry::migration
