#include "core/fleet/model/link_widths.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace ferry::fleet {
namespace {

constexpr Duration kWindow = 1s;
// Each added move must bring this much of what one carried before.
constexpr double kLeastGain = 0.35;
// A new move takes a few seconds to reach its pace.
constexpr int kWindowsOfATrial = 4;
constexpr Duration kFirstRest = 5s;  // after a setback; it doubles with each
constexpr int kMostDoublings = 6;
// Of a move's rate. Its passes still gain quickly if a trial halves that rate.
constexpr double kCalmWrites = 0.25;
constexpr double kNearlyFull = 0.7;  // of a link's places for moves

}  // namespace

void LinkWidth::add(const Use& use, Duration elapsed, Time now) {
  if (trial_ && use.moves <= trial_->moves_before) return;
  window_.length += elapsed;
  window_.move_seconds += use.moves * to_seconds(elapsed);
  window_.bytes += use.bytes;
  window_.most_written = std::max(window_.most_written, use.most_written);
  if (window_.length < kWindow) return;
  const Window window = std::exchange(window_, {});
  if (window.bytes == 0) return;
  const Reading reading{window.bytes / to_seconds(window.length),
                        window.move_seconds / to_seconds(window.length)};
  if (window.most_written * reading.moves > kCalmWrites * reading.rate) {
    if (moves_ > limits_.least) narrow_to(moves_ / 2, now);
    return last_.reset();
  }
  if (trial_) return judge_trial(reading, now);
  if (reading.moves < kNearlyFull * moves_) return last_.reset();

  // One window may have caught its moves as they began, and anything would then seem a gain.
  const std::optional<Reading> last = std::exchange(last_, reading);
  if (!last || moves_ >= limits_.most || now < next_trial_at_) return;
  const Reading best = last->rate > reading.rate ? *last : reading;
  // Another rule may have let more moves on. But after a setback they are that trial's, and to
  // build on those would double the number each time.
  const uint32_t present = std::max<uint32_t>(moves_, std::lround(best.moves));
  const uint32_t wider = std::min(2 * (setbacks_ == 0 ? present : moves_), limits_.most);
  if (present >= wider) return;
  trial_ = {best, present};
  moves_ = wider;
}

void LinkWidth::judge_trial(const Reading& reading, Time now) {
  const Reading& before = trial_->before;
  const double added = std::max(reading.moves / before.moves - 1, 0.5);
  if (reading.rate >= before.rate * (1 + kLeastGain * added)) {
    trial_.reset();
    last_ = reading;
    setbacks_ = 0;
  } else if (++trial_->vain_windows == kWindowsOfATrial) {
    narrow_to(moves_ / 2, now);
  }
}

void LinkWidth::narrow_to(uint32_t moves, Time now) {
  moves_ = std::max(moves, limits_.least);
  trial_.reset();
  last_.reset();
  next_trial_at_ = now + kFirstRest * (1 << setbacks_);
  setbacks_ = std::min(setbacks_ + 1, kMostDoublings);
}

void LinkWidths::add(const std::string& name, const LinkWidth::Use& use) {
  LinkWidth::Use& all = sample_[name];
  all = {all.moves + use.moves, all.bytes + use.bytes,
         std::max(all.most_written, use.most_written)};
}

void LinkWidths::end_sample(Duration elapsed, Time now) {
  for (const auto& [name, use] : std::exchange(sample_, {})) {
    links_.try_emplace(name, limits_).first->second.add(use, elapsed, now);
  }
}

uint32_t LinkWidths::moves(std::string_view name) const {
  const auto found = links_.find(name);
  return found == links_.end() ? limits_.least : found->second.moves();
}

}  // namespace ferry::fleet
