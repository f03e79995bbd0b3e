#include "core/fleet/planner/gathering.h"

namespace ferry::fleet {
namespace {

using Stage = Layout::Host::Stage;

// Each host that is emptied brings its own hole along. In a cell with more free memory than this
// for each page in use, that alone widens the waves quickly enough.
constexpr double kMostFreeShare = 0.2;
// Some room is always on hosts that are emptying, or in pieces too small for the next guest.
constexpr double kSlack = 1.25;
// With this many times the room for a wave, none need be saved.
constexpr double kAmple = 1.5;
// With fewer waves to go, the extra moves take about as long as the waves that they would save.
constexpr double kLeastWavesToGo = 5;

}  // namespace

RoomStock::RoomStock(const Layout& layout, Index job) : width_(layout.jobs[job].max_hosts_down) {
  for (const Layout::Host& host : layout.hosts) {
    const auto free = static_cast<double>(host.free_pages);
    used_ += static_cast<double>(host.used_pages);
    if (host.job == job && host.stage == Stage::kWaiting) {
      ++waiting_hosts_;
      waiting_load_ += static_cast<double>(host.used_pages);
      if (host.open) in_holes_ += free;
    } else if (host.open ||
               (host.job == job && host.stage != Stage::kSettled && !host.kept_closed)) {
      in_hand_ += free;
    }
  }
}

double RoomStock::room_for_a_full_wave() const {
  const double share = below(waiting_hosts_, width_) ? 1 : 1.0 * width_ / waiting_hosts_;
  return kSlack * share * waiting_load_;
}

bool RoomStock::is_short() const {
  return in_hand_ + in_holes_ <= kMostFreeShare * used_ &&
         in_hand_ < kAmple * room_for_a_full_wave();
}

bool RoomStock::is_worth_gathering() const {
  return in_hand_ < room_for_a_full_wave() && waiting_load_ >= kLeastWavesToGo * in_hand_;
}

void RoomStock::begin(const Layout::Host& host) {
  --waiting_hosts_;
  waiting_load_ -= static_cast<double>(host.used_pages);
  if (host.open) in_holes_ -= static_cast<double>(host.free_pages);
  if (!host.kept_closed) in_hand_ += static_cast<double>(host.free_pages);
}

}  // namespace ferry::fleet
