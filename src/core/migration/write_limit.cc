#include "core/migration/write_limit.h"

#include <algorithm>

#include "wire/disks.h"

namespace ferry::migration {
namespace {

constexpr uint64_t kLeastBytesPerS = 256 * kKiB;
constexpr Duration kBetweenRenewals = wire::kWriteLimitLease / 3;
constexpr Duration kLongestStand = 250ms;

}  // namespace

// A third of the copy's rate has each round shrink to a third. A small write may dirty a large part
// of a bitmap, so that can still be too much.
bool WriteLimit::tighten(uint64_t round_bytes, Duration took) {
  if (bytes_per_s_ == kLeastBytesPerS) return false;
  const double rate = static_cast<double>(round_bytes) / std::max(to_seconds(took), 1e-3);
  const uint64_t next = bytes_per_s_ == 0 ? saturated<uint64_t>(rate / 3) : bytes_per_s_ / 2;
  bytes_per_s_ = std::max(next, kLeastBytesPerS);
  return true;
}

bool WriteLimit::poll(bool is_wanted, Time now) {
  due_at_ = Time::max();
  if (bytes_per_s_ == 0 || !is_wanted || asked_at_ || now > progressed_at_ + kLongestStand) {
    return false;
  }
  if (now < renewed_at_ + kBetweenRenewals) {
    due_at_ = renewed_at_ + kBetweenRenewals;
    return false;
  }
  asked_at_ = renewed_at_ = now;
  return true;
}

void WriteLimit::on_answer(bool is_set) {
  if (asked_at_ && is_set) {
    const Time lapses_at = *asked_at_ + wire::kWriteLimitLease;
    slowed_for_ += lapses_at - std::max(*asked_at_, lapses_at_);
    lapses_at_ = lapses_at;
  }
  asked_at_.reset();
}

}  // namespace ferry::migration
