#include "core/forecast/image.h"

#include <algorithm>

namespace ferry::forecast {
namespace {

constexpr uint64_t kRuns = 16;

}  // namespace

uint64_t Image::zeros_end(PageIndex page) const {
  const uint64_t run = (pages_ + kRuns - 1) / kRuns;
  return std::min(pages_, (page.value / run + 1) * run);
}

uint64_t Image::dirty_word(uint64_t index) const {
  const uint64_t clean = stale_from_ - std::min(stale_from_, index * 64);
  return clean >= 64 ? 0 : ~uint64_t{0} << clean;
}

}  // namespace ferry::forecast
