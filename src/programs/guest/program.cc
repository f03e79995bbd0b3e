#include "programs/guest/program.h"

#include <algorithm>
#include <cmath>

namespace ferry::guest {
namespace {

// A vCPU with no rate limit counts this many accesses as one second.
constexpr double kUnpacedAccessesPerSecond = 1e6;

// Keeps the layout's shuffle apart from the vCPUs' generators, which come from the same seed.
constexpr uint64_t kLayoutStream = kMaxVcpus;
constexpr uint64_t kScatterStream = kMaxVcpus + 1;

uint64_t share(uint64_t count, double percent) {
  return std::llround(static_cast<double>(count) * percent / 100);
}

uint64_t stretch_start(Shape shape, uint32_t vcpu) { return shape.pages * vcpu / shape.vcpus; }

uint64_t steps_per_shift(const Workload& workload) {
  const double rate = workload.accesses_per_s();
  return static_cast<uint64_t>(
      std::ceil(workload.shift_every_s() * (rate > 0 ? rate : kUnpacedAccessesPerSecond)));
}

}  // namespace

Texture texture_of(const Workload& workload) {
  return {workload.seed(), workload.repeated_percent(), workload.write_bytes()};
}

BootLayout::BootLayout(const Workload& workload, uint64_t pages)
    : blocks_(count_blocks(pages)),
      filled_blocks_(blocks_ - share(blocks_, workload.zero_percent())),
      key_(fold(workload.seed(), kLayoutStream)) {}

Program::Program(const Workload& workload, Shape shape, uint32_t vcpu)
    : workload_(workload),
      first_page_(stretch_start(shape, vcpu)),
      pages_(stretch_start(shape, vcpu + 1) - first_page_),
      runs_((pages_ + workload.run_pages() - 1) / workload.run_pages()),
      hot_runs_(std::max<uint64_t>(1, share(runs_, workload.hot_percent()))),
      steps_per_shift_(steps_per_shift(workload)),
      zipf_(runs_, workload.skew()) {}

Access Program::next(VcpuState& state) const {
  const uint64_t into_run = state.steps % workload_.run_pages();
  if (into_run == 0) {
    state.run_start = workload_.pattern() == Workload::sequential
                          ? state.steps % pages_
                          : draw_run(state) * workload_.run_pages();
  }
  return {.page = PageIndex(first_page_ + (state.run_start + into_run) % pages_),
          .write = draw_write(state.generator)};
}

Write Program::draw_write(Generator& generator) const {
  if (!generator.chance(workload_.write_percent())) return Write::kNone;
  const double zeroing = workload_.zeroing_percent();
  const double small = workload_.small_write_percent();
  if (zeroing == 0 && small == 0) return Write::kWhole;
  const double drawn = generator.fraction() * 100;
  if (drawn < zeroing) return Write::kZeros;
  return drawn < 2 * zeroing + small ? Write::kFewBytes : Write::kWhole;
}

uint64_t Program::draw_run(VcpuState& state) const {
  if (workload_.pattern() == Workload::uniform) return state.generator.below(runs_);
  const uint64_t rank = workload_.pattern() == Workload::hotset ? draw_hotset_rank(state.generator)
                                                                : zipf_.draw(state.generator);
  const uint64_t shifts = steps_per_shift_ == 0 ? 0 : state.steps / steps_per_shift_;
  const uint64_t key = fold(fold(fold(workload_.seed(), kScatterStream), first_page_), shifts);
  return shuffle(rank, runs_, key);
}

uint64_t Program::draw_hotset_rank(Generator& generator) const {
  if (generator.chance(workload_.hot_access_percent()) || hot_runs_ == runs_) {
    return generator.below(hot_runs_);
  }
  return hot_runs_ + generator.below(runs_ - hot_runs_);
}

}  // namespace ferry::guest
