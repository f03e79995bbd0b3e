#include "core/fleet/timing/spread.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace ferry::fleet {
namespace {

constexpr size_t kMostValues = 100;

// The two lists differ in length only in a damaged record.
int size_of(const timing::Spread& spread) {
  return std::min(spread.values_size(), spread.counts_size());
}

}  // namespace

void add_roughly(timing::Spread& spread, uint64_t number) {
  for (int index = 0; index < size_of(spread); ++index) {
    const uint64_t value = spread.values(index);
    if (std::max(value, number) - std::min(value, number) > number / 20) continue;
    return spread.set_counts(index, spread.counts(index) + 1);
  }
  spread.add_values(number);
  spread.add_counts(1);
}

timing::Spread spread_of(std::vector<uint64_t> numbers) {
  std::ranges::sort(numbers);
  const size_t step = (numbers.size() + kMostValues - 1) / kMostValues;
  timing::Spread spread;
  for (size_t first = 0; first < numbers.size(); first += step) {
    const size_t count = std::min(step, numbers.size() - first);
    spread.add_values(numbers[first + count - 1]);
    spread.add_counts(static_cast<uint32_t>(count));
  }
  return spread;
}

uint64_t count_of(const timing::Spread& spread) {
  uint64_t count = 0;
  for (int index = 0; index < size_of(spread); ++index) count += spread.counts(index);
  return count;
}

std::optional<double> rank_of(const timing::Spread& spread, double share, uint64_t total) {
  std::vector<std::pair<uint64_t, uint32_t>> sorted;
  sorted.reserve(size_of(spread));
  for (int index = 0; index < size_of(spread); ++index) {
    sorted.emplace_back(spread.values(index), spread.counts(index));
  }
  std::ranges::sort(sorted);
  double wanted = std::ceil(share * static_cast<double>(std::max(total, count_of(spread))));
  for (const auto& [value, count] : sorted) {
    wanted -= count;
    if (wanted <= 0) return static_cast<double>(value);
  }
  return std::nullopt;
}

}  // namespace ferry::fleet
