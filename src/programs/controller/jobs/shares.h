#pragma once

#include <cstdint>
#include <vector>

namespace ferry::controller {

// Splits a ceiling in proportion to `weights`. Each gets at least 1, so the shares add up to the
// ceiling unless there are more weights than that. A ceiling of 0 means none, and gives zeros.
std::vector<uint32_t> share_out(uint32_t ceiling, const std::vector<uint32_t>& weights);

}  // namespace ferry::controller
