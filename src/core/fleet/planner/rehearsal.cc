#include "core/fleet/planner/rehearsal.h"

#include <numeric>
#include <ranges>
#include <utility>

#include "core/fleet/planner/make_room.h"
#include "core/fleet/planner/spread.h"
#include "core/fleet/planner/waves.h"

namespace ferry::fleet {
namespace {

using Stage = Layout::Host::Stage;

void carry(Layout& layout, Layout::Guest& guest, Index destination) {
  Layout::Host& from = layout.hosts[guest.host];
  Layout::Host& to = layout.hosts[destination];
  from.free_pages += guest.pages;
  to.free_pages -= guest.pages;
  from.nodes.take(guest.seats, -1);
  guest.seats = to.nodes.place(guest.seats);
  if (guest.label) {
    std::erase(from.labels, guest.label);
    to.labels.push_back(guest.label);
    move_member(layout, guest.label, guest.host, destination);
  }
  guest.host = destination;
}

bool turn_hosts(Layout& layout, Index job, bool& stuck) {
  std::vector<bool> occupied(layout.hosts.size());
  for (const Layout::Guest& guest : layout.guests) occupied[guest.host] = true;
  bool changed = false;
  for (Index index = 0; index < layout.hosts.size(); ++index) {
    Layout::Host& host = layout.hosts[index];
    if (host.job != job || host.stage != Stage::kEmptying || occupied[index]) continue;
    host.stage = Stage::kSettled;
    host.open = !host.kept_closed;
    changed = true;
  }

  const Wave wave = plan_wave(layout, job);
  apply(wave, layout);
  stuck = wave.stuck;
  return changed || !wave.begin.empty() || wave.give_back != kNone;
}

}  // namespace

Rehearsal rehearse(Layout layout, Index job, std::vector<Layout::Guest> bystanders) {
  Layout::Job& rules = layout.jobs[job];
  rules = {.max_hosts_down = rules.max_hosts_down,
           .max_hosts_down_per_rack = rules.max_hosts_down_per_rack,
           .fill = true,
           .rolling = rules.rolling,
           .urgent = rules.urgent};
  layout.max_in_flight = 0;
  layout.stragglers.clear();
  for (Layout::Host& host : layout.hosts) host.is_canary = layout.stays_untried(host);
  for (const Layout::Flow& flow : std::exchange(layout.flows, {})) {
    std::erase(layout.hosts[flow.source].labels, flow.label);
  }

  // Where each guest that is left in the layout, and each bystander, was at first.
  std::vector<Index> original;
  std::vector<Index> original_bystander(bystanders.size());
  std::iota(original_bystander.begin(), original_bystander.end(), layout.guests.size());
  for (Index index = 0; index < layout.guests.size(); ++index) {
    if (layout.guests[index].job == job) original.push_back(index);
  }
  std::erase_if(layout.guests, [&](const Layout::Guest& guest) { return guest.job != job; });
  for (std::vector<Layout::Guest>* guests : {&layout.guests, &bystanders}) {
    for (Layout::Guest& guest : *guests) {
      guest.movable = true;
      guest.under_notice = false;
      guest.barred.clear();
      guest.budgets.clear();  // budgets change only how long the job takes
    }
  }

  const bool has_hosts = std::ranges::count(layout.hosts, job, &Layout::Host::job) > 0;
  Rehearsal rehearsal;
  // The bound only guards against hosts being given back and begun again for ever.
  for (size_t rounds_left = 4 * layout.hosts.size() + 4;; --rounds_left) {
    bool stuck = false;
    const bool turned = rules.rolling && turn_hosts(layout, job, stuck);
    Moves moves = plan_moves(layout);
    bool lacks_room = rules.rolling ? stuck : has_hosts && fits_nowhere(layout, job, moves);
    const auto owes_step = [](const Layout::Guest& guest) { return guest.owed_step != kNone; };
    const bool goes_on = !rules.rolling && std::ranges::any_of(bystanders, owes_step);
    if ((lacks_room || goes_on) && rounds_left > 0) {
      const auto joined = make_room(layout, job, bystanders, lacks_room);
      for (Layout::Guest& guest : bystanders) guest.owed_step = kNone;
      if (joined) {
        lacks_room = true;
        for (const Index index : *joined) original.push_back(original_bystander[index]);
        for (const Index index : *joined | std::views::reverse) {
          bystanders.erase(bystanders.begin() + index);
          original_bystander.erase(original_bystander.begin() + index);
        }
        moves = plan_moves(layout);
      }
    }
    if ((!turned && moves.starts.empty()) || rounds_left == 0) {
      for (Index index = 0; index < layout.guests.size(); ++index) {
        const Layout::Guest& guest = layout.guests[index];
        Wait wait = moves.waits[index];
        if (stuck && wait == Wait::kHostsTurn) wait = why_no_turn(layout, guest);
        rehearsal.unplaced.push_back({original[index], guest.host, wait});
      }
      std::ranges::stable_partition(rehearsal.unplaced, [](const Rehearsal::Unplaced& guest) {
        return guest.wait != Wait::kHostStuck;
      });
      return rehearsal;
    }

    std::vector<bool> has_moved(layout.guests.size());
    for (const Moves::Start& start : moves.starts) {
      has_moved[start.guest] = true;
      Layout::Guest& guest = layout.guests[start.guest];
      rehearsal.moves.push_back({original[start.guest], guest.host, start.destination});
      guest.may_step_aside &= !lacks_room;
      carry(layout, guest, start.destination);
      guest.destination = kNone;
    }
    // What remains of a plan for making room is kept, as a leader keeps it.
    for (Index index = 0; index < layout.guests.size(); ++index) {
      Layout::Guest& guest = layout.guests[index];
      const Layout::Host& host = layout.hosts[guest.host];
      if (lacks_room) guest.owed_step = std::exchange(guest.destination, kNone);
      if (host.job == job && host.stage != Stage::kSettled) continue;
      if (!has_moved[index] && !lacks_room) continue;
      bystanders.push_back(guest);
      original_bystander.push_back(original[index]);
      guest.job = original[index] = kNone;
    }
    std::erase(original, kNone);
    std::erase_if(layout.guests, [](const Layout::Guest& guest) { return guest.job == kNone; });
  }
}

}  // namespace ferry::fleet
