#include "io/memory/stall_log.h"

#include <algorithm>

namespace ferry::memory {
namespace {

// A guest may write anything here, and the clock may step. Neither must overflow a sum.
Duration plausible(Duration time) { return std::clamp<Duration>(time, 0ns, 1000h); }

}  // namespace

void StallLog::on_stop(Duration time) {
  int64_t running = 0;
  stopped_at_ns_.compare_exchange_strong(running, time.count());
}

void StallLog::on_run(Duration time) {
  const int64_t since = stopped_at_ns_;
  if (since == 0) return;
  const int64_t length = time.count() - since;
  for (std::atomic<int64_t>& wait : waits_ns_) {
    int64_t open = wait.load(std::memory_order_relaxed);
    if (open < 0 && open != kAbsent) wait.compare_exchange_strong(open, open - length);
  }
  if (stopped_at_ns_.exchange(0) != 0) stopped_ns_ += length;
}

void StallLog::inherit_stop(Duration time) {
  if (stopped_ns_ == 0) on_stop(time);
}

Duration StallLog::finished_stops() const { return plausible(Duration(stopped_ns_)); }

Duration StallLog::stopped(Duration now) const {
  const Duration finished = finished_stops();
  const Duration since(stopped_at_ns_);
  return finished + (since > 0ns ? plausible(now - since) : 0ns);
}

Duration StallLog::mean_wait(uint32_t vcpus, Duration now) const {
  Duration sum{};
  uint32_t present = 0;
  const Duration stopped_at(stopped_at_ns_);
  const Duration end = stopped_at > 0ns ? std::min(stopped_at, now) : now;
  for (uint32_t vcpu = 0; vcpu < vcpus; ++vcpu) {
    const Duration waited(waits_ns_.at(vcpu));
    if (waited.count() == kAbsent) continue;
    ++present;
    sum += plausible(waited < 0ns ? waited + end : waited);
  }
  return sum / std::max(present, 1U);
}

}  // namespace ferry::memory
