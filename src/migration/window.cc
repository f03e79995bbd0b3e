#include "migration/window.h"

#include <algorithm>

#include "wire/frame.h"

namespace ferry::migration {
namespace {

constexpr uint64_t kMostPages = 2048;
constexpr uint64_t kLeastFetchPages = 4;
constexpr uint64_t kFetchesInWindow = 4;
constexpr double kPagesRemembered = 256;
constexpr double kLeastDataShare = 1.0 / 16;
constexpr Duration kCapBurst = 10ms;

}  // namespace

void Window::restart() {
  pages_ = kLeastPages;
  lanes_ = 1;
  in_flight_ = 0;
}

uint64_t Window::allowance(Time now) const {
  // The advice is about bytes on the link, and zero pages take none.
  const auto stretched = static_cast<uint64_t>(static_cast<double>(pages_) / data_share_);
  const uint64_t window = std::min(stretched, kMostPages);
  const uint64_t pages =
      std::clamp(window / kFetchesInWindow, kLeastFetchPages, wire::kMaxFramePages);
  return now >= ready_at_ && in_flight_ + pages <= window ? pages : 0;
}

Duration Window::time_at_cap(uint64_t pages) const {
  return cap_mbit_ == 0 ? 0ns : Duration(pages * kPageBytes * 8 * 1000 / cap_mbit_);
}

void Window::on_asked(uint64_t pages, Time now) {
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
