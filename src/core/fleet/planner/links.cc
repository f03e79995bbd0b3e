#include "core/fleet/planner/links.h"

#include <cmath>

#include "base/units.h"

namespace ferry::fleet {
namespace {

// A link that is less full than this takes one more flow, because slowing the others a little costs
// less than leaving part of it idle.
constexpr double kFull = 0.9;
// Of its move's rate. Each pass then leaves about a third of what the last one did.
constexpr double kEasyWrites = 0.5;
// So a busy guest's move may be slowed by a fifth, for the same reason that kFull has.
constexpr double kMostCrowding = 1.25;
// Enough to start a guest on its destination, and to reserve its memory on a sound host.
constexpr double kSecondsToPrepare = 2;
constexpr double kSecondsToPrepareGib = 1;
// A move holds its links from its leader's order until its leader has heard of its end. That takes
// some tenths of a second, so one whose copy is this brief leaves them idle for most of its time.
constexpr double kBriefCopyS = 0.15;
constexpr uint32_t kMostBriefMoves = 4;

// Until a roll has patched room, each guest that goes sooner is one more that moves twice. And a
// canary's speed is judged by moves that have their links to themselves.
bool may_hurry_to(const Layout::Host& host) {
  return host.stage != Layout::Host::Stage::kWaiting && !host.is_canary;
}

}  // namespace

double least_share(double written, double rate) {
  return rate > 0 ? std::min(written / kEasyWrites / rate, 1.0) : 0;
}

bool crowds_out(double demand, double least_share) { return demand * least_share > kMostCrowding; }

Links::Crossing Links::Crossing::of(const Layout::Flow& flow) {
  return {flow.source,    flow.destination, flow.job,         flow.written_mbit,
          flow.may_share, flow.pages,       flow.seconds_left};
}

Links::Crossing Links::Crossing::of(const Layout::Guest& guest, Index destination) {
  const bool has_disks =
      std::ranges::any_of(guest.seats, [](const wire::Seat& seat) { return seat.disk_mib > 0; });
  return {guest.host,         destination,     guest.job,
          guest.written_mbit, guest.precopies, has_disks ? 0 : guest.pages,
          std::nullopt};
}

void Links::Load::add(const Load& more) {
  used += more.used;
  demand += more.demand;
  least_share = std::max(least_share, more.least_share);
  moves += more.moves;
  may_be_shared &= more.may_be_shared;
  busy_s = std::max(busy_s, more.busy_s);
  are_brief &= more.are_brief;
}

bool Links::Load::has_room(uint32_t width, bool is_brief) const {
  if (is_brief && are_brief) width = std::max(width, kMostBriefMoves);
  return used < kFull || (may_be_shared && moves < width);
}

// A link's only move has all that there is.
bool Links::Load::spares_writers(const Load& more) const {
  return demand == 0 || more.demand == 0 ||
         !crowds_out(demand + more.demand, std::max(least_share, more.least_share));
}

Links::Links(const Layout& layout)
    : layout_(layout), hosts_(layout.hosts.size()), racks_(layout.racks.size()) {}

bool Links::is_brief(const Crossing& crossing) const {
  const Layout::Host& to = layout_.hosts[crossing.destination];
  return crossing.job != kNone && layout_.jobs[crossing.job].may_widen() && crossing.pages > 0 &&
         may_hurry_to(to) && !to.is_soaking && to.rack == layout_.hosts[crossing.source].rack &&
         pace_of(layout_, crossing.source, crossing.destination, crossing.job)
                 .seconds(crossing.pages) < kBriefCopyS;
}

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

  const double out = part * (from.link_mbit ? mbit / from.link_mbit : 1);
  const double in = to.link_mbit ? mbit / to.link_mbit : 1;
  const bool may_be_shared = crossing.may_share && !to.is_canary;
  // Only the first pass is counted, and a busy guest's later ones may take as long again.
  const double busy_s =
      crossing.may_share ? crossing.seconds_left.value_or(pace.seconds(crossing.pages)) : HUGE_VAL;
  const bool brief = is_brief(crossing);
  Loads loads{.source = {out, out, needed, 1, may_be_shared, busy_s, brief},
              .destination = {in, in, needed, 1, may_be_shared, busy_s, brief}};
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
  pairs_.emplace(crossing.source, crossing.destination);
  has_writers_ |= crossing.written_mbit > 0;
}

bool Links::can_send(Index source, bool may_share) const {
  return hosts_[source].out.has_room(may_share ? layout_.hosts[source].width_out : 1,
                                     /*is_brief=*/may_share);
}

// The planner remembers a refusal for all idle sources of a rack, so this must not judge one of
// them.
//
// Two moves between the same hosts meet the same bottleneck, wherever it is. The second would add
// no speed, and each guest's stop would queue behind the other's pages.
bool Links::can_carry(const Crossing& crossing) const {
  const Index from = layout_.hosts[crossing.source].rack;
  const Index to = layout_.hosts[crossing.destination].rack;
  const Layout::Host& destination = layout_.hosts[crossing.destination];
  const bool may_share = crossing.may_share && may_hurry_to(destination) &&
                         !pairs_.contains({crossing.source, crossing.destination});
  const bool brief = may_share && is_brief(crossing);
  const auto has_room = [&](const Load& load, uint32_t width) {
    return load.has_room(may_share ? width : 1, brief);
  };
  if (!has_room(hosts_[crossing.source].out, layout_.hosts[crossing.source].width_out) ||
      !has_room(hosts_[crossing.destination].in, destination.width_in)) {
    return false;
  }
  if (from != to && (racks_[from].out.used >= kFull || racks_[to].in.used >= kFull)) return false;
  return (!has_writers_ && crossing.written_mbit == 0) ||
         spares_writers_beyond_source(crossing, loads_of(crossing));
}

bool Links::would_wait_long(const Layout::Guest& guest) const {
  return outlasts_preparation(hosts_[guest.host].out, guest);
}

bool Links::would_wait_long(const Layout::Guest& guest, Index destination) const {
  return outlasts_preparation(hosts_[destination].in, guest);
}

// A prepared move holds room, and is tied to its destination. In a wide roll, other hosts keep
// opening meanwhile, and room is what lets the next host begin.
bool Links::outlasts_preparation(const Load& load, const Layout::Guest& guest) const {
  const double gib = static_cast<double>(guest.pages) * kPageBytes / kGiB;
  return guest.precopies && layout_.jobs[guest.job].may_widen() &&
         load.busy_s > kSecondsToPrepare + kSecondsToPrepareGib * gib;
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
