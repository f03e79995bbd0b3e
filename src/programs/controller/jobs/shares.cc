#include "programs/controller/jobs/shares.h"

#include <cstddef>
#include <numeric>

namespace ferry::controller {

std::vector<uint32_t> share_out(uint32_t ceiling, const std::vector<uint32_t>& weights) {
  std::vector<uint32_t> shares(weights.size(), ceiling == 0 ? 0 : 1);
  uint64_t spare = ceiling > weights.size() ? ceiling - weights.size() : 0;
  uint64_t weight_left = std::accumulate(weights.begin(), weights.end(), uint64_t{0});
  for (size_t index = 0; index < weights.size(); ++index) {
    const uint64_t extra = weight_left == 0 ? spare : spare * weights[index] / weight_left;
    shares[index] += extra;
    spare -= extra;
    weight_left -= weights[index];
  }
  return shares;
}

}  // namespace ferry::controller
