#include "core/transport/overwork.h"

#include <algorithm>

namespace ferry::transport {
namespace {

// Hosts with 20 have been seen to collapse. With 10 they do better to notice a broken path at once.
constexpr size_t kCrowd = 16;
constexpr Duration kLate = 50ms;
constexpr int kTimesLate = 3;
constexpr Duration kLongGap = 2s;
constexpr Duration kRemembered = 5s;
constexpr Duration kHeldForHandshake = 1500ms;
// The handshakes with a frozen peer never end, so bulk transfer is held back for this long at most,
// and for half of the time after that.
constexpr Duration kLongestHeld = 20s;

}  // namespace

void Overwork::on_timer(Time due, Time now, size_t migrations) {
  if (migrations < kCrowd || now - due < kLate) return;
  const MutexLock lock(mutex_);
  if (due < late_at_) return;  // one stop of the process makes every timer late, and counts once
  times_late_ = due - late_at_ < kLongGap ? times_late_ + 1 : 1;
  late_at_ = now;
  if (times_late_ >= kTimesLate || holds(now)) until_ = now + kRemembered;
}

void Overwork::on_handshake(Time now) {
  const MutexLock lock(mutex_);
  if (repaid_at_ > now + kLongestHeld) return;
  const Time until = now + kHeldForHandshake;
  repaid_at_ = std::max(repaid_at_, now) + 2 * (until - std::max(held_until_.load(), now));
  held_until_ = until;
}

}  // namespace ferry::transport
