#include "core/fleet/planner/trial.h"

#include <tuple>

#include "core/fleet/planner/pace.h"
#include "core/fleet/planner/packing.h"
#include "core/fleet/planner/room.h"
#include "core/fleet/planner/spread.h"

namespace ferry::fleet {
namespace {

using Guest = Layout::Guest;

// What a guest needs is known only from its host's reports, so one on a silent host may suit any.
bool may_run_on(const Layout& layout, const Guest& guest, Index host) {
  return !layout.hosts[guest.host].steady || layout.can_run_on(guest, host);
}

// Those that could start for the canary now, in the order in which they should. A guest that the
// canary has refused comes last, since refusals count against a host only if their guests differ.
// A slow source would hide slow firmware. Otherwise the least loaded host is emptied first, as the
// next wave would.
std::vector<Guest*> line_up(const Layout& layout, std::vector<Guest*> guests, Index canary) {
  std::vector<uint64_t> load(layout.hosts.size());
  for (const Guest* guest : guests) load[guest->host] += guest->pages;
  std::erase_if(guests, [&](const Guest* guest) {
    return guest->destination != kNone || !guest->movable || !layout.hosts[guest->host].steady ||
           contains(guest->barred, canary) || !layout.can_run_on(*guest, canary);
  });
  std::ranges::stable_sort(guests, {}, [&](const Guest* guest) {
    return std::tuple(guest->risk_at(canary).tries, layout.hosts[guest->host].is_slow_source,
                      load[guest->host], guest->host, UINT64_MAX - guest->pages);
  });
  return guests;
}

}  // namespace

TrialPlan plan_trial(Layout& layout, Index job, std::span<const TrialHost> canaries) {
  TrialPlan trial;
  std::vector<Guest*> guests;
  for (Guest& guest : layout.guests) {
    if (guest.job == job) guests.push_back(&guest);
    trial.guests +=
        guest.job == job || (guest.avoids_canaries && layout.hosts[guest.host].job == job &&
                             layout.hosts[guest.host].stage != Layout::Host::Stage::kSettled);
  }
  if (trial.guests == 0) return trial;

  size_t all_guests = guests.size();
  for (const TrialHost& canary : canaries) all_guests += canary.guests;
  const size_t hosts = std::ranges::count(layout.hosts, job, &Layout::Host::job);
  const size_t share = (all_guests + hosts - 1) / hosts;

  Room room(layout);
  Spread spread(layout);
  for (const TrialHost& canary : canaries) {
    const auto avoids = [&](const Guest* guest) {
      return guest->is_at_rest || guest->awaits_its_step ||
             (guest->avoids_canaries && layout.hosts[canary.host].is_canary);
    };
    const auto suits = [&](const Guest* guest) {
      return guest->pages <= canary.memory_pages &&
             layout.hosts[canary.host].nodes.fits(guest->seats) &&
             may_run_on(layout, *guest, canary.host) && !spread.forbids(*guest, canary.host);
    };
    const auto has_room = [&](const Guest* guest) {
      return guest->pages <= layout.hosts[canary.host].free_pages &&
             !room.clashes(guest->label, canary.host);
    };
    const auto may_come = [&](const Guest* guest) {
      return suits(guest) && !avoids(guest) && (canary.is_freeing_room || has_room(guest));
    };
    if (canary.guests == 0 && std::ranges::none_of(guests, may_come)) {
      trial.left_empty.push_back(canary.host);
      if (!guests.empty() && std::ranges::none_of(guests, suits))
        trial.useless.push_back(canary.host);
    }
    size_t has = canary.guests;
    if (has >= share) continue;
    std::vector<Guest*> line = line_up(layout, guests, canary.host);
    std::erase_if(line, avoids);
    std::ranges::stable_partition(
        line, [&](const Guest* guest) { return !spread.narrows(*guest, canary.host); });
    for (Guest* guest : line) {
      // A group's spread narrows only for a canary that would otherwise stay empty.
      if (spread.narrows(*guest, canary.host) && (has > 0 || guest->keeps_spread)) continue;
      if (!room.fits(*guest, canary.host) || room.clashes(guest->label, canary.host)) {
        continue;
      }
      guest->destination = canary.host;
      room.place(*guest, canary.host);
      spread.place(*guest, canary.host);
      if (++has == share) break;
    }
  }
  return trial;
}

bool plan_yardstick(Layout& layout, Index job, uint64_t pages,
                    const std::function<bool(Index source, Index destination)>& counts) {
  std::vector<Guest*> guests;
  for (Guest& guest : layout.guests) {
    if (guest.job == job && guest.destination == kNone) guests.push_back(&guest);
  }
  std::ranges::stable_sort(guests, {}, [&](const Guest* guest) {
    const Layout::Host& source = layout.hosts[guest->host];
    return std::tuple(!source.steady, source.is_slow_source, guest->keeps_failing,
                      pages - std::min(pages, guest->pages), !guest->movable, guest->pages);
  });
  const Packing packing(layout);
  for (Guest* guest : guests) {
    for (Index index = 0; index < layout.hosts.size(); ++index) {
      const Layout::Host& host = layout.hosts[index];
      if (!host.open || !host.steady || host.last_resort || !packing.fits(*guest, index) ||
          !counts(guest->host, index) ||
          !packing.suits(*guest, index, Packing::Reach::kUnpatched) ||
          pace_of(layout, *guest, index).is_hopeless()) {
        continue;
      }
      guest->destination = index;
      guest->awaits_its_step = false;
      return true;
    }
  }
  return false;
}

Guest* plan_speed_test(const Layout& layout, Index host, std::vector<Guest*> guests,
                       const std::function<bool(Index)>& is_peer) {
  const auto is_bound_there = [&](const Guest* guest) {
    return guest->destination == host && is_peer(guest->host);
  };
  if (const auto bound = std::ranges::find_if(guests, is_bound_there); bound != guests.end()) {
    return *bound;
  }
  std::erase_if(guests, [&](const Guest* guest) {
    return guest->destination != kNone || guest->keeps_failing || guest->is_sick ||
           !layout.hosts[guest->host].steady;
  });
  std::ranges::stable_sort(guests, {}, [&](const Guest* guest) {
    const bool may_stay = layout.hosts[guest->host].stage == Layout::Host::Stage::kSettled;
    return std::tuple(guest->under_notice, may_stay, UINT64_MAX - guest->pages);
  });
  const Packing packing(layout);
  const auto send = [&](Guest& guest, Index index) {
    const Layout::Host& to = layout.hosts[index];
    if (!to.open || !to.steady || to.suspect || !packing.fits(guest, index) ||
        !packing.suits(guest, index, Packing::Reach::kUnpatched) ||
        pace_of(layout, guest, index).is_hopeless()) {
      return false;
    }
    guest.destination = index;
    guest.awaits_its_step = false;
    return true;
  };
  for (Guest* guest : guests) {
    if (is_peer(guest->host) && send(*guest, host)) return guest;
  }
  for (Guest* guest : guests) {
    const bool may_return = layout.hosts[host].open && layout.can_run_on(*guest, host) &&
                            !guest->avoids_canaries && !guest->keeps_spread;
    if (guest->host != host || !may_return) continue;
    for (Index index = 0; index < layout.hosts.size(); ++index) {
      const Layout::Host& peer = layout.hosts[index];
      if (is_peer(index) && !peer.is_canary && !layout.is_last_resort(guest->job, peer) &&
          send(*guest, index))
        return guest;
    }
  }
  return nullptr;
}

// Its own guests count, since they may come back.
bool could_be_tried(const Layout& layout, Index job, Index host, uint64_t memory_pages) {
  const auto may_come = [&](const Guest& guest) {
    return guest.job == job && !guest.is_at_rest && !guest.avoids_canaries &&
           (!layout.hosts[host].steady ||
            (guest.pages <= memory_pages && may_run_on(layout, guest, host)));
  };
  return std::ranges::any_of(layout.guests, may_come);
}

}  // namespace ferry::fleet
