#include "core/migration/rounds.h"

#include <algorithm>
#include <utility>

namespace ferry::migration {

std::optional<Round> Rounds::add(uint32_t lane, const LaneSample& sample, Time now) {
  if (!began_at_) began_at_ = last_began_at_ = now;
  const bool is_old_news = std::exchange(sampled_at_.at(lane), now) < last_began_at_;
  if (lane == kUrgentLane) round_.urgent_average = sample.average;
  if (lane == kUrgentLane || is_old_news) return std::nullopt;
  round_.lost_bytes += sample.lost_bytes;
  round_.delivered_bytes += sample.delivered_bytes;
  round_.round_trips += sample.round_trips;
  round_.quickest = std::min(round_.quickest, sample.quickest);
  round_.average = std::min(round_.average, sample.average);
  round_.quickest_ever = std::min(round_.quickest_ever, sample.quickest_ever);

  // One round trip may be noise, and answers of zeros say nothing of the link.
  if (round_.round_trips < 2 || round_.delivered_bytes < 2 * kPageBytes) return std::nullopt;
  round_.length = now - *began_at_;
  if (round_.length < std::max(kShortest, round_.quickest_ever)) return std::nullopt;
  const Duration before = std::exchange(last_quickest_, round_.quickest);
  round_.is_fading = round_.quickest == round_.average && round_.quickest < before * 7 / 8 &&
                     round_.length > 2 * before;
  last_began_at_ = *std::exchange(began_at_, now);
  return std::exchange(round_, {});
}

}  // namespace ferry::migration
