// Many numbers in little room, for their ranks. Two spreads are joined by MergeFrom().
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "core/fleet/timing.pb.h"

namespace ferry::fleet {

// It counts as a value that is already there, if one is within 5%.
void add_roughly(timing::Spread& spread, uint64_t number);

// Up to 100 are kept whole. Of more, a rank is too high by less than 1% of them. The last is exact.
timing::Spread spread_of(std::vector<uint64_t> numbers);

uint64_t count_of(const timing::Spread& spread);

// The least number that this share of them does not exceed. If there are to be `total`, the rest
// are larger than any so far, so there may be no answer yet.
std::optional<double> rank_of(const timing::Spread& spread, double share, uint64_t total = 0);

}  // namespace ferry::fleet
