// The source's part in an owner's limit: it gives up rather than split a guest that may not be
// split, or stall one for longer than it may lose.
//
// The rest is judged while the guest is stopped, since only then is it known exactly. Such a stop
// is given up like any other, so promises 1 and 2 need nothing new.
#include <fmt/format.h>

#include <cmath>

#include "core/migration/source.h"

namespace ferry::migration {
namespace {

constexpr int kMostVainStops = 3;
constexpr Duration kRestAfterAMiss = 3s;  // and twice that after the second
// The passes have stopped gaining, so another is worth making only after a near miss.
constexpr double kNearMiss = 2;

}  // namespace

bool Source::has_limit() const { return spec().never_split() || spec().max_lost_ms() > 0; }

// Only more passes can bring a guest within its limit, so no hurry takes those away.
void Source::hand_over_by(Time deadline, bool is_urgent) {
  if (!has_limit()) precopy_.rule().hand_over_by(deadline, is_urgent);
}

Duration Source::stopped_for(Time now) const {
  return attempt_ == Attempt::kNone ? 0ns : now - stop_began_at_;
}

// Otherwise one hiccup would use up every try.
bool Source::rests_after_a_miss(Time now) const {
  return now < stop_began_at_ + vain_stops_ * kRestAfterAMiss;
}

// A split guest is taken to stand until its last page has come.
double Source::bytes_within_limit(const Agreed& agreed, Time now) {
  double bytes = HUGE_VAL;
  if (spec().never_split()) {
    bytes = may_send_residue(agreed) ? static_cast<double>(bytes_that_fit(now)) : 0;
  }
  if (spec().max_lost_ms() > 0) {
    const Duration left = spec().max_lost_ms() * 1ms - stopped_for(now);
    bytes = std::min(bytes, static_cast<double>(bytes_sent_within(left, now)));
  }
  return bytes;
}

bool Source::keeps_limit(const Agreed& agreed, Time now) {
  if (!has_limit()) return true;
  const uint64_t pages = count_pages(*server_.pages_without_good_copy(in_doubt_, image_pages()));
  const auto bytes = static_cast<double>(pages * kPageBytes + memory_.saved_state().size());
  const double most = bytes_within_limit(agreed, now);
  if (bytes <= most) return true;
  const double rate = std::max(bytes_per_s(now), 1.0);
  const Duration round_trip = patience().round_trip();
  const std::string why = fmt::format(
      "its last {:.1f} MiB would take {:.2f} s, at {:.0f} Mbit/s and with a round trip of {} ms",
      bytes / kMiB, bytes / rate + to_seconds(stopped_for(now) + 2 * round_trip), rate * 8 / 1e6,
      round_trip / 1ms);
  miss_limit(why, /*may_try_again=*/bytes <= kNearMiss * most);
  return false;
}

void Source::miss_limit(std::string_view why, bool may_try_again) {
  if (may_try_again && ++vain_stops_ < kMostVainStops) return run_on(why);
  attempt_ = Attempt::kNone;
  abort(because(wire::OVER_LIMIT, why));
}

}  // namespace ferry::migration
