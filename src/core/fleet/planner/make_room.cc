#include "core/fleet/planner/make_room.h"

#include "core/fleet/planner/packing.h"

namespace ferry::fleet {
namespace {

using Guest = Layout::Guest;
using Guests = Packing::Guests;
using Reach = Packing::Reach;
using Stage = Layout::Host::Stage;

// These bound the work. The hosts that are tried are the lightest, and for a hole the emptiest.
constexpr size_t kMostSources = 32;
constexpr size_t kMostHoles = 16;

struct Step {
  const Guest* guest;
  Index destination;
};
using Steps = std::vector<Step>;

uint64_t pages_of(const Guests& guests) {
  uint64_t pages = 0;
  for (const Guest* guest : guests) pages += guest->pages;
  return pages;
}

std::pair<size_t, uint64_t> cost_of(const Steps& steps) {
  uint64_t pages = 0;
  for (const Step& step : steps) pages += step.guest->pages;
  return {steps.size(), pages};
}

// What a plan may use, though it would rather not.
struct Leeway {
  bool last_resorts = false;
  bool failing_guests = false;
};
// Waiting for a guest costs only time, so that comes before a host whose patch is in doubt.
constexpr Leeway kLeeways[] = {{false, false}, {false, true}, {true, false}, {true, true}};

class RoomMaker {
 public:
  RoomMaker(const Layout& layout, Index job, std::span<const Guest> bystanders, Leeway leeway)
      : layout_(layout), leeway_(leeway), packing_(layout), guests_(layout.hosts.size()) {
    for (const Guest& guest : layout.guests) {
      if (guest.job == job) guests_[guest.host].push_back(&guest);
    }
    const Stage to_empty = layout.jobs[job].rolling ? Stage::kWaiting : Stage::kEmptying;
    for (Index index = 0; index < layout.hosts.size(); ++index) {
      const Layout::Host& host = layout.hosts[index];
      if (!leeway.last_resorts && layout.is_last_resort(job, host)) {
        packing_.leave_out(index);
      } else if (host.steady && host.open && !host.suspect) {
        holes_.push_back(index);
      }
      const bool is_for_later =
          layout.jobs[job].rolling &&
          (host.put_off || std::ranges::any_of(guests_[index], &Guest::under_notice));
      if (host.steady && host.job == job && host.stage == to_empty && !host.blocked &&
          !is_for_later && !guests_[index].empty()) {
        sources_.push_back(index);
      }
    }
    for (const Guest& guest : bystanders) guests_[guest.host].push_back(&guest);
    for (Guests& guests : guests_) Packing::sort_hardest_first(guests);
    std::ranges::stable_sort(sources_, {}, [&](Index host) { return pages_of(guests_[host]); });
    std::ranges::stable_sort(holes_, std::greater<>(),
                             [&](Index host) { return layout.hosts[host].free_pages; });
  }

  // None if a step is no longer possible, or if they are no longer needed or enough.
  Steps rest_of_earlier_plan() {
    Guests left;
    for (const Guests& guests : guests_) {
      std::ranges::copy_if(guests, std::back_inserter(left),
                           [](const Guest* guest) { return guest->owed_step != kNone; });
    }
    const auto fits_as_it_is = [&](Index source) {
      return packing_.empty(source, guests_[source], Reach::kNarrowing);
    };
    if (left.empty() || std::ranges::any_of(sources_, fits_as_it_is)) return {};
    const auto can_go = [&](const Guest* guest) {
      return is_willing(*guest) && contains(holes_, guest->owed_step) &&
             packing_.fits(*guest, guest->owed_step) &&
             packing_.suits(*guest, guest->owed_step, Reach::kUnpatched);
    };
    Steps steps;
    while (!left.empty()) {
      const auto next = std::ranges::find_if(left, can_go);
      if (next == left.end()) return {};
      steps.push_back({*next, (*next)->owed_step});
      packing_.place(**next, (*next)->owed_step, /*frees_room=*/true);
      left.erase(next);
    }
    const size_t after_them = packing_.mark();
    const auto can_be_emptied = [&](Index source) {
      packing_.go_back_to(after_them);
      return may_be_emptied(source) && !empty(source, steps).empty();
    };
    return !steps.empty() && std::ranges::any_of(sources_, can_be_emptied) ? steps : Steps();
  }

  Steps cheapest() {
    Steps best;
    size_t tried = 0;
    for (const Index source : sources_) {
      if (!may_be_emptied(source)) continue;
      Steps steps = empty(source, {});
      packing_.go_back_to(0);
      if (!steps.empty() && (best.empty() || cost_of(steps) < cost_of(best))) best = steps;
      if (++tried == kMostSources) break;
    }
    return best;
  }

 private:
  bool is_willing(const Guest& guest) const {
    return guest.may_step_aside && guest.destination == kNone &&
           (leeway_.failing_guests || !guest.keeps_failing);
  }

  bool may_be_emptied(Index source) const {
    uint64_t free_pages = 0;
    for (const Index host : holes_) free_pages += host == source ? 0 : packing_.free_pages(host);
    const auto suits_a_host = [&](const Guest* guest) {
      return std::ranges::any_of(
          holes_, [&](Index host) { return packing_.suits(*guest, host, Reach::kNarrowing); });
    };
    return pages_of(guests_[source]) <= free_pages &&
           std::ranges::all_of(guests_[source], suits_a_host);
  }

  // `steps`, and the further ones with which all of the host's guests fit; none if they can't.
  Steps empty(Index source, Steps steps) {
    for (const Guest* guest : guests_[source]) {
      if (const Index host = packing_.find(*guest, Reach::kNarrowing); host != kNone) {
        packing_.place(*guest, host);
        continue;
      }
      const Steps more = cheapest_hole(*guest, steps);
      if (more.empty()) return {};
      for (const Step& step : more) {
        packing_.place(*step.guest, step.destination, /*frees_room=*/true);
        steps.push_back(step);
      }
      packing_.place(*guest, more.front().guest->host);
    }
    return steps;
  }

  Steps cheapest_hole(const Guest& guest, const Steps& earlier) {
    Steps best;
    size_t tried = 0;
    for (const Index host : holes_) {
      Guests willing = guests_[host];
      std::erase_if(willing, [&](const Guest* one) {
        return !is_willing(*one) || std::ranges::count(earlier, one, &Step::guest) > 0;
      });
      if (packing_.free_pages(host) + pages_of(willing) < guest.pages) continue;
      if (!packing_.suits(guest, host, Reach::kNarrowing)) continue;
      const size_t before = packing_.mark();
      Steps steps = dig(guest, host, std::move(willing));
      packing_.go_back_to(before);
      if (!steps.empty() && (best.empty() || cost_of(steps) < cost_of(best))) best = steps;
      if (++tried == kMostHoles) break;
    }
    return best;
  }

  // Each step takes the smallest guest that is enough, or else the largest that fits elsewhere.
  Steps dig(const Guest& guest, Index host, Guests willing) {
    Steps steps;
    while (!packing_.fits(guest, host)) {
      const uint64_t lacking = guest.pages - std::min(guest.pages, packing_.free_pages(host));
      // Only its NUMA nodes lack room then.
      if (lacking == 0) std::erase_if(willing, [](const Guest* one) { return one->seats.empty(); });
      std::optional<Step> next;
      for (const Guest* one : willing) {
        if (next && one->pages < lacking) break;
        const Index destination = packing_.find(*one, Reach::kUnpatched, /*except=*/guest.host);
        if (destination == kNone || layout_.hosts[destination].suspect) continue;
        next = Step{one, destination};
      }
      if (!next) return {};
      packing_.place(*next->guest, next->destination, /*frees_room=*/true);
      std::erase(willing, next->guest);
      steps.push_back(*next);
    }
    return steps;
  }

  const Layout& layout_;
  const Leeway leeway_;
  Packing packing_;
  std::vector<Guests> guests_;  // of each host, the largest first
  std::vector<Index> sources_;
  std::vector<Index> holes_;
};

Steps find_steps(const Layout& layout, Index job, std::span<const Guest> bystanders,
                 bool is_stuck) {
  const bool any_last_resort = std::ranges::any_of(layout.hosts, &Layout::Host::last_resort);
  const bool any_fails = std::ranges::any_of(layout.guests, &Guest::keeps_failing) ||
                         std::ranges::any_of(bystanders, &Guest::keeps_failing);
  for (const Leeway leeway : kLeeways) {
    if ((leeway.last_resorts && !any_last_resort) || (leeway.failing_guests && !any_fails))
      continue;
    // The search is greedy, and may not find again the plan whose first steps have been taken.
    Steps steps = RoomMaker(layout, job, bystanders, leeway).rest_of_earlier_plan();
    if (steps.empty() && is_stuck) steps = RoomMaker(layout, job, bystanders, leeway).cheapest();
    if (!steps.empty()) return steps;
  }
  return {};
}

}  // namespace

bool fits_nowhere(const Layout& layout, Index job, const Moves& moves) {
  if (std::ranges::count(layout.flows, job, &Layout::Flow::job) > 0) return false;
  bool any = false;
  for (Index index = 0; index < layout.guests.size(); ++index) {
    if (layout.guests[index].job != job) continue;
    if (!cannot_fit(moves.waits[index])) return false;
    any = true;
  }
  return any;
}

std::optional<std::vector<Index>> make_room(Layout& layout, Index job,
                                            std::span<const Guest> bystanders, bool is_stuck) {
  Steps steps = find_steps(layout, job, bystanders, is_stuck);
  if (steps.empty()) return std::nullopt;
  // Much can change in a notice period, and the others would then have moved in vain.
  const auto may_go_now = [](const Step& step) { return !step.guest->under_notice; };
  if (!std::ranges::all_of(steps, may_go_now)) std::erase_if(steps, may_go_now);
  const auto destination_of = [&](const Guest& guest) {
    const auto step = std::ranges::find(steps, &guest, &Step::guest);
    return step == steps.end() ? guest.destination : step->destination;
  };
  for (Guest& guest : layout.guests) guest.destination = destination_of(guest);
  std::vector<Guest> joining;
  std::vector<Index> joined;
  for (Index index = 0; index < bystanders.size(); ++index) {
    const Index destination = destination_of(bystanders[index]);
    if (destination == kNone) continue;
    joining.emplace_back(bystanders[index]).destination = destination;
    joined.push_back(index);
  }
  layout.guests.insert(layout.guests.end(), joining.begin(), joining.end());
  return joined;
}

}  // namespace ferry::fleet
