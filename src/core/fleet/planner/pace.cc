#include "core/fleet/planner/pace.h"

#include <cmath>

#include "base/units.h"

namespace ferry::fleet {
namespace {

// An outage stops a split guest, and a second that a guest loses is worth many of the job's.
constexpr double kWeightOfOutages = 20;

}  // namespace

double Pace::seconds(uint64_t pages) const {
  const double plain_s = static_cast<double>(pages) * kPageBytes / from_mbit(mbit);
  return plain_s + (risk.tries - 1) * std::min(plain_s, risk.loss_s);
}

int Pace::halvings() const {
  const double times = risk.tries * best_mbit / mbit / 1.5;
  return times < 1 ? 0 : std::ilogb(times) + 1;
}

Pace pace_of(const Layout& layout, Index source, Index destination, Index job) {
  const Layout::Host& from = layout.hosts[source];
  const Layout::Host& to = layout.hosts[destination];
  const double cap = job == kNone ? 0 : layout.jobs[job].bandwidth_mbit;
  Pace pace{.risk = to.risk};
  pace.best_mbit = slower(slower(layout.mbit_of(from), from.sent_mbit), cap);
  pace.sound_mbit = slower(pace.best_mbit, layout.mbit_of(to));
  pace.mbit = slower(pace.sound_mbit, to.received_mbit);
  if (from.rack != to.rack) {
    pace.mbit = slower(
        pace.mbit, slower(layout.racks[from.rack].sent_mbit, layout.racks[to.rack].received_mbit));
  }
  for (const Layout::Path& path : from.paths) {
    if (path.destination != destination) continue;
    pace.mbit = slower(pace.mbit, path.mbit);
    pace.risk = std::max(pace.risk, path.risk);
  }
  return pace;
}

Pace pace_of(const Layout& layout, const Layout::Guest& guest, Index destination) {
  Pace pace = pace_of(layout, guest.host, destination, guest.job);
  pace.risk = std::max(pace.risk, guest.risk_at(destination));
  return pace;
}

bool is_grey(const Layout& layout, const Layout::Host& host) {
  const double mbit = layout.mbit_of(host);
  return Pace{slower(mbit, host.received_mbit), mbit, mbit, host.risk}.is_grey();
}

Risk risk_of_outages(double share_down) { return {1 + kWeightOfOutages * share_down}; }

}  // namespace ferry::fleet
