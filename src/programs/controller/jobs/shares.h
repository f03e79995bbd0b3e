#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace ferry::controller {

// Splits a ceiling in proportion to `weights`. Each gets at least 1, so the shares add up to the
// ceiling unless there are more weights than that. A ceiling of 0 means none, and gives zeros.
std::vector<uint32_t> share_out(uint32_t ceiling, const std::vector<uint32_t>& weights);

// The fleet's ceiling is then kept as a disruption budget of all guests.
inline bool is_too_low_to_share(uint32_t ceiling, size_t cells) {
  return ceiling > 0 && ceiling < cells;
}

}  // namespace ferry::controller
