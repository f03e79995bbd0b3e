#include "core/fleet/planner/links.h"

namespace ferry::fleet {
namespace {

// A link that is less full than this takes one more flow, because slowing the others a little costs
// less than leaving part of it idle.
constexpr double kFull = 0.9;
// Of its move's rate. Each pass then leaves about a third of what the last one did.
constexpr double kEasyWrites = 0.5;
// So a busy guest's move may be slowed by a fifth, for the same reason that kFull has.
constexpr double kMostCrowding = 1.25;

}  // namespace

double least_share(double written, double rate) {
  return rate > 0 ? std::min(written / kEasyWrites / rate, 1.0) : 0;
}

bool crowds_out(double demand, double least_share) { return demand * least_share > kMostCrowding; }

Links::Crossing Links::Crossing::of(const Layout::Flow& flow) {
  return {flow.source, flow.destination, flow.job, flow.written_mbit, flow.used_share};
}

Links::Crossing Links::Crossing::of(const Layout::Guest& guest, Index destination) {
  return {guest.host, destination, guest.job, guest.written_mbit};
}

void Links::Load::add(const Load& more) {
  used += more.used;
  demand += more.demand;
  least_share = std::max(least_share, more.least_share);
}

// A link's only move has all that there is.
bool Links::Load::spares_writers(const Load& more) const {
  return demand == 0 || more.demand == 0 ||
         !crowds_out(demand + more.demand, std::max(least_share, more.least_share));
}

Links::Links(const Layout& layout)
    : layout_(layout), hosts_(layout.hosts.size()), racks_(layout.racks.size()) {}

Links::Loads Links::loads_of(const Crossing& crossing) const {
  const Layout::Host& from = layout_.hosts[crossing.source];
  const Layout::Host& to = layout_.hosts[crossing.destination];
  const uint32_t cap = crossing.job == kNone ? 0 : layout_.jobs[crossing.job].bandwidth_mbit;
  const double mbit = slower(slower(from.link_mbit, to.link_mbit), cap);
  const double likely_mbit = mbit > 0 ? mbit : layout_.unclaimed_mbit;
  const double needed = least_share(crossing.written_mbit, likely_mbit);
  // A slow flow leaves the rest of its source's link to others. It fills its destination's, and
  // perhaps an uplink, unless the destination is known to be the cause.
  const Pace pace = pace_of(layout_, crossing.source, crossing.destination, crossing.job);
  const double part = pace.is_slow() ? pace.mbit / pace.sound_mbit : 1;

  const double out =
      std::min(part * (from.link_mbit ? mbit / from.link_mbit : 1), crossing.used_share);
  const double in = to.link_mbit ? mbit / to.link_mbit : 1;
  Loads loads{.source = {out, out, needed}, .destination = {in, in, needed}};
  if (from.rack == to.rack) return loads;

  const auto load_on = [&](const Layout::Rack& rack, double narrow_mbit) {
    const double full =
        rack.uplink_mbit && mbit > 0 ? mbit / rack.uplink_mbit : kFull / rack.uplink_flows + 1e-9;
    const double carried_mbit = slower<double>(rack.uplink_mbit, narrow_mbit);
    const double demand = carried_mbit > 0 ? likely_mbit / carried_mbit : 0;
    const double its_part = to.received_mbit > 0 ? part : 1;
    return Load{its_part * full, its_part * demand, needed};
  };
  loads.way_out = load_on(layout_.racks[from.rack], layout_.racks[from.rack].narrow_out_mbit);
  loads.way_in = load_on(layout_.racks[to.rack], layout_.racks[to.rack].narrow_in_mbit);
  return loads;
}

void Links::add(const Crossing& crossing) {
  const Loads loads = loads_of(crossing);
  hosts_[crossing.source].out.add(loads.source);
  hosts_[crossing.destination].in.add(loads.destination);
  racks_[layout_.hosts[crossing.source].rack].out.add(loads.way_out);
  racks_[layout_.hosts[crossing.destination].rack].in.add(loads.way_in);
  has_writers_ |= crossing.written_mbit > 0;
}

bool Links::can_send(Index source) const { return hosts_[source].out.used < kFull; }

// The planner remembers a refusal for all sources of a rack, so this must not judge one of them.
bool Links::can_carry(const Crossing& crossing) const {
  const Index from = layout_.hosts[crossing.source].rack;
  const Index to = layout_.hosts[crossing.destination].rack;
  if (!can_send(crossing.source) || hosts_[crossing.destination].in.used >= kFull) return false;
  if (from != to && (racks_[from].out.used >= kFull || racks_[to].in.used >= kFull)) return false;
  return (!has_writers_ && crossing.written_mbit == 0) ||
         spares_writers_beyond_source(crossing, loads_of(crossing));
}

bool Links::spares_writers(const Crossing& crossing) const {
  const Loads more = loads_of(crossing);
  return hosts_[crossing.source].out.spares_writers(more.source) &&
         spares_writers_beyond_source(crossing, more);
}

bool Links::spares_writers_beyond_source(const Crossing& crossing, const Loads& more) const {
  return hosts_[crossing.destination].in.spares_writers(more.destination) &&
         racks_[layout_.hosts[crossing.source].rack].out.spares_writers(more.way_out) &&
         racks_[layout_.hosts[crossing.destination].rack].in.spares_writers(more.way_in);
}

}  // namespace ferry::fleet
