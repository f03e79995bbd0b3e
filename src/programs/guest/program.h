#pragma once

// What a workload does, as pure functions of its seed. The guest runs them; the verifier replays.

#include <cstdint>

#include "base/ids.h"
#include "programs/guest/page.h"
#include "programs/guest/random.h"
#include "programs/guest/state.h"

namespace ferry::guest {

// Memory is filled, or left as holes, in aligned blocks of this many pages. The last may be short.
constexpr uint64_t kBlockPages = 64;

constexpr uint64_t count_blocks(uint64_t pages) { return (pages + kBlockPages - 1) / kBlockPages; }

Texture texture_of(const Workload& workload);

// Which pages are written at boot.
class BootLayout {
 public:
  BootLayout(const Workload& workload, uint64_t pages);

  bool is_filled(uint64_t block) const { return shuffle(block, blocks_, key_) < filled_blocks_; }
  uint64_t version(PageIndex page) const { return is_filled(page.value / kBlockPages) ? 1 : 0; }

 private:
  uint64_t blocks_;
  uint64_t filled_blocks_;
  uint64_t key_;
};

struct Access {
  PageIndex page;
  Write write = Write::kNone;
};

// One vCPU's accesses. It alone touches its stretch of the image, so they never race.
class Program {
 public:
  Program(const Workload& workload, Shape shape, uint32_t vcpu);

  // Returns the access for the vCPU's next step. Call VcpuState::saw() to finish the step.
  Access next(VcpuState& state) const;

 private:
  uint64_t draw_run(VcpuState& state) const;
  Write draw_write(Generator& generator) const;
  uint64_t draw_hotset_rank(Generator& generator) const;

  Workload workload_;
  uint64_t first_page_;
  uint64_t pages_;
  uint64_t runs_;  // places where a run can start
  uint64_t hot_runs_;
  uint64_t steps_per_shift_;  // 0 = never
  Zipf zipf_;
};

}  // namespace ferry::guest
