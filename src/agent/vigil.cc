#include "agent/vigil.h"

#include <fcntl.h>

#include <array>
#include <cstdio>

namespace ferry::agent {
namespace {

constexpr Duration kLongestPoll = 10ms;
constexpr Duration kJudgingInterval = 10ms;
constexpr Duration kShortRoundTrip = 700us;

}  // namespace

Vigil::Vigil(net::Reactor& urgent, int cores)
    : urgent_(urgent), cores_(cores), load_(::open("/proc/loadavg", O_RDONLY | O_CLOEXEC)) {}

void Vigil::on_fault(net::Lane& lane) {
  const Time now = net::now();
  const Duration gap = std::min(now - std::exchange(last_fault_at_, now), 2 * kLongestPoll);
  usual_gap_ = std::min(usual_gap_, kLongestPoll) * 7 / 8 + gap / 8;
  if (usual_gap_ >= kLongestPoll) return;
  if (now - judged_at_ >= kJudgingInterval) {
    judged_at_ = now;
    worthwhile_ = lane.usual_round_trip() < kShortRoundTrip && has_spare_cores();
  }
  if (worthwhile_) urgent_.stay_awake(std::min(4 * usual_gap_, kLongestPoll));
}

bool Vigil::has_spare_cores() const {
  std::array<char, 128> text{};
  int runnable = 0;
  return ::pread(load_.get(), text.data(), text.size() - 1, 0) > 0 &&
         std::sscanf(text.data(), "%*s %*s %*s %d", &runnable) == 1 && runnable <= cores_;
}

}  // namespace ferry::agent
