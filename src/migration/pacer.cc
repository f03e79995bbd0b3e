#include "migration/pacer.h"

#include <algorithm>

#include "wire/frame.h"

namespace ferry::migration {
namespace {

constexpr double kMinFetchPages = 4;
constexpr double kMinWindowPages = 0.05;
constexpr double kMaxWindowPages = 1024;
constexpr double kFetchesInWindow = 3;

// A slow flow can't help a queue of a few of its own pages; and by tolerating more than a fast
// one, it wins its share back.
constexpr double kToleratedPages = 16;
constexpr Duration kLeastToleratedDelay = 200us;
constexpr Duration kMostToleratedDelay = 2ms;

constexpr Duration kCapBurst = 10ms;
constexpr Duration kLongestGap = 100ms;

}  // namespace

void Pacer::restart() {
  window_pages_ = kFirstWindowPages;
  probing_ = true;
  in_flight_ = 0;
}

uint64_t Pacer::allowance(Time now) const {
  if (now < ready_at_) return 0;
  const double fetch_pages =
      std::clamp<double>(window_pages_ / kFetchesInWindow, kMinFetchPages, wire::kMaxFramePages);
  const auto pages = static_cast<uint64_t>(fetch_pages);
  return in_flight_ == 0 || static_cast<double>(in_flight_ + pages) <= window_pages_ ? pages : 0;
}

Duration Pacer::time_at_cap(uint64_t pages) const {
  return cap_mbit_ == 0 ? 0ns : Duration(pages * kPageBytes * 8 * 1000 / cap_mbit_);
}

void Pacer::on_asked(uint64_t pages, Time now) {
  in_flight_ += pages;
  capped_until_ = std::max(capped_until_, now - kCapBurst) + time_at_cap(pages);
  ready_at_ = capped_until_;
}

Duration Pacer::tolerated_delay() const {
  const Duration own = from_seconds(to_seconds(round_trip_) * kToleratedPages / window_pages_);
  return std::clamp(own, kLeastToleratedDelay, kMostToleratedDelay);
}

void Pacer::on_answered(const Answer& answer, Time now) {
  const bool window_was_full = 2 * static_cast<double>(in_flight_) >= window_pages_;
  in_flight_ -= answer.asked_pages;
  capped_until_ -= time_at_cap(answer.asked_pages - answer.data_pages);  // zeros are free
  ready_at_ = capped_until_;
  round_trip_ += (answer.round_trip - round_trip_) / 4;

  const auto pages = static_cast<double>(answer.data_pages);
  const double load = to_seconds(answer.queue_delay) / to_seconds(tolerated_delay());
  if (load > 1) {
    probing_ = false;
    if (now - shrunk_at_ >= round_trip_) {
      window_pages_ *= 1 - (1 - 1 / load) / 4;
      shrunk_at_ = now;
    }
  } else if (window_was_full) {
    // For each window's worth: half as much again while probing, and then up to an eighth.
    const double share = std::min(pages, window_pages_);
    window_pages_ += probing_ ? share / 2 : share * (1 - load) / 8;
  }
  window_pages_ = std::clamp(window_pages_, kMinWindowPages, kMaxWindowPages);

  if (window_pages_ < kMinFetchPages) {
    const double idle_s = to_seconds(round_trip_) * (kMinFetchPages / window_pages_ - 1);
    ready_at_ = std::max(ready_at_, now + std::min(from_seconds(idle_s), kLongestGap));
  }
}

}  // namespace ferry::migration
