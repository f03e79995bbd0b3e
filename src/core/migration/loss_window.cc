#include "core/migration/loss_window.h"

namespace ferry::migration {
namespace {

constexpr double kBackOff = 0.8;
constexpr double kGainBytes = 0.53 * 1448;  // in each round trip
constexpr double kMostGain = 1.0 / 8;       // of the window, in each round

}  // namespace

void LossWindow::on_round(const Round& round, uint32_t senders, bool in_use, Time now) {
  if (round.lost_bytes > 0) {
    // The losses of one overflow are reported over about two round trips.
    if (cut_at_ && now - *cut_at_ < 2 * round.quickest) return;
    bytes_ *= kBackOff;
    cut_at_ = now;
  } else if (in_use) {
    const double round_trips = to_seconds(round.length) / to_seconds(round.quickest);
    const double gain = cut_at_ ? kGainBytes / senders : bytes_ * kMostGain;
    bytes_ += std::min(gain * round_trips, bytes_ * kMostGain);
  }
}

}  // namespace ferry::migration
