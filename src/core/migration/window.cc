#include "core/migration/window.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "wire/frame.h"

namespace ferry::migration {
namespace {

constexpr uint64_t kMostPages = 2048;
constexpr uint64_t kLeastFetchPages = 4;
constexpr uint64_t kFetchesInWindow = 4;
constexpr double kPagesRemembered = 256;
constexpr double kLeastDataShare = 1.0 / 16;
constexpr Duration kCapBurst = 10ms;
// A rationed fetch is this long, and faults may run ahead of the ration by twice as much.
constexpr Duration kRationSlice = 20ms;
constexpr uint64_t kLeastRation = kKiB;
constexpr uint64_t kMostRation = kGiB;
constexpr Duration kMostRationDebt = 4s;

}  // namespace

void Window::restart() {
  pages_ = kLeastPages;
  lanes_ = 1;
  in_flight_ = 0;
  ration_free_at_ = {};
}

void Window::set_cap(uint32_t mbit, Time now) {
  operators_cap_mbit_ = mbit;
  limit(limit_mbit_, now);
}

void Window::limit(uint32_t mbit, Time now) {
  limit_mbit_ = mbit;
  const bool holds = mbit != 0 && (operators_cap_mbit_ == 0 || mbit < operators_cap_mbit_);
  const uint32_t before = std::exchange(cap_mbit_, holds ? mbit : operators_cap_mbit_);
  // The debt is in bytes, and is paid off at the new rate.
  if (ready_at_ > now)
    ready_at_ = cap_mbit_ == 0 ? now : now + (ready_at_ - now) * before / cap_mbit_;
}

uint64_t Window::allowance(Time now) const {
  // The advice is about bytes on the link, and zero pages take none.
  const auto stretched = static_cast<uint64_t>(static_cast<double>(pages_) / data_share_);
  const uint64_t window = std::min(stretched, kMostPages);
  const uint64_t pages =
      ration_bytes_per_s_ != 0
          ? std::min(static_cast<uint64_t>(static_cast<double>(slice_pages()) / data_share_),
                     window)
          : std::clamp(window / kFetchesInWindow, kLeastFetchPages, wire::kMaxFramePages);
  return now >= ready_at() && in_flight_ + pages <= window ? pages : 0;
}

Duration Window::time_at_cap(uint64_t pages) const {
  return cap_mbit_ == 0 ? 0ns : Duration(pages * kPageBytes * 8 * 1000 / cap_mbit_);
}

Duration Window::time_at_ration(uint64_t pages) const {
  return ration_bytes_per_s_ == 0
             ? 0ns
             : Duration(pages * kPageBytes * 1'000'000'000 / ration_bytes_per_s_);
}

Time Window::urgent_ready_at() const {
  return ration_free_at_ - std::min(time_at_ration(2 * slice_pages()), kMostRationDebt / 8);
}

uint64_t Window::slice_pages() const {
  const double bytes = static_cast<double>(ration_bytes_per_s_) * to_seconds(kRationSlice);
  return std::clamp<uint64_t>(static_cast<uint64_t>(bytes) / kPageBytes, 1, kLeastFetchPages);
}

// Without jitter, a host's migrations would all ask at the same moments. The debt is bounded, so
// that no advice can keep a vCPU waiting for long.
void Window::charge_ration(uint64_t pages, Time now) {
  if (ration_bytes_per_s_ == 0) return;
  const Duration cost = time_at_ration(pages);
  const Duration jittered = cost / 2 + cost * (jitter_() % 64) / 64;
  ration_free_at_ = std::min(std::max(ration_free_at_, now) + jittered, now + kMostRationDebt);
}

void Window::on_ration(uint64_t bytes_per_s, Time now) {
  const uint64_t before = ration_bytes_per_s_;
  ration_bytes_per_s_ = bytes_per_s == 0 ? 0 : std::clamp(bytes_per_s, kLeastRation, kMostRation);
  if (ration_free_at_ <= now || (bytes_per_s != 0 && ration_bytes_per_s_ <= before)) return;
  const Duration debt = ration_free_at_ - now;
  ration_free_at_ =
      now + (bytes_per_s == 0 ? 0ns : Duration(debt.count() * before / ration_bytes_per_s_));
}

void Window::on_asked(uint64_t pages, Time now) {
  charge_ration(static_cast<uint64_t>(std::ceil(static_cast<double>(pages) * data_share_)), now);
  in_flight_ += pages;
  ready_at_ = std::max(ready_at_, now - kCapBurst) + time_at_cap(pages);
}

void Window::on_answered(uint64_t asked_pages, uint64_t data_pages) {
  in_flight_ -= asked_pages;
  ready_at_ -= time_at_cap(asked_pages - data_pages);  // zeros are free
  const double surprise =
      static_cast<double>(data_pages) - data_share_ * static_cast<double>(asked_pages);
  data_share_ = std::max(data_share_ + surprise / kPagesRemembered, kLeastDataShare);
}

void Window::on_advice(uint64_t window_pages, uint32_t lanes) {
  pages_ = std::clamp(window_pages, kLeastPages, kMostPages);
  lanes_ = std::max(lanes, 1U);
}

}  // namespace ferry::migration
