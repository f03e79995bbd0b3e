#pragma once

#include <cstdint>
#include <vector>

#include "base/result.h"
#include "programs/guest/state.h"

namespace ferry::guest {

struct Verdict {
  static constexpr size_t kMaxPagesListed = 16;

  uint64_t steps = 0;  // of all vCPUs
  uint64_t bad_pages = 0;
  std::vector<uint64_t> first_bad_pages;
  std::vector<uint32_t> bad_digests;  // vCPUs that saw something other than the replay did

  bool ok() const { return bad_pages == 0 && bad_digests.empty(); }
};

// Replays the workload from its seed up to each vCPU's step count, and compares the vCPUs and every
// byte of the image with the outcome. Holes stay holes, and cost nothing to check.
Result<Verdict> verify(const State& state, int image_fd);

}  // namespace ferry::guest
