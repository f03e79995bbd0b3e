#include "core/fleet/planner/packing.h"

#include "core/fleet/planner/pace.h"

namespace ferry::fleet {

using Stage = Layout::Host::Stage;

Packing::Packing(const Layout& layout)
    : layout_(layout),
      spread_(layout),
      taken_(layout.hosts.size()),
      rack_room_(layout.racks.size()) {
  patched_.by_rack.resize(layout.racks.size());
  unpatched_.by_rack.resize(layout.racks.size());
  for (Index index = 0; index < layout.hosts.size(); ++index) {
    const Layout::Host& host = layout.hosts[index];
    if (!host.open || !host.steady) continue;
    Pool& pool = is_good(index) ? patched_ : unpatched_;
    pool.all.push_back(index);
    pool.by_rack[host.rack].push_back(index);
    if (&pool != &patched_) continue;
    room_ += host.free_pages;
    rack_room_[host.rack] += host.free_pages;
  }
}

// A wave doesn't count on the room of a grey host, any more than on that of an unpatched one.
bool Packing::is_good(Index host) const {
  return layout_.hosts[host].stage == Stage::kSettled && !is_grey(layout_, layout_.hosts[host]);
}

bool Packing::suits(const Layout::Guest& guest, Index host, Reach reach) const {
  if (host == guest.host || !layout_.can_run_on(guest, host)) return false;
  if (guest.avoids_canaries && layout_.hosts[host].is_canary) return false;
  if (guest.label == 0) return true;
  const auto is_kin = [&](const Placed& placed) {
    return placed.host == host && placed.guest->label == guest.label;
  };
  const bool may_narrow = reach == Reach::kNarrowing && !guest.keeps_spread;
  return (may_narrow || !spread_.narrows(guest, host)) &&
         !contains(layout_.hosts[host].labels, guest.label) &&
         std::ranges::none_of(placed_, is_kin);
}

Index Packing::tightest(const Layout::Guest& guest, const std::vector<Index>& hosts, Reach reach,
                        Index except) const {
  Index best = kNone;
  uint64_t least = UINT64_MAX;
  for (const Index index : hosts) {
    const uint64_t pages = free_pages(index);
    if (index == except || pages < guest.pages || pages >= least) continue;
    if (!suits(guest, index, reach) || !nodes_.fits(guest, index)) continue;
    best = index;
    least = pages;
  }
  return best;
}

// In the guest's own rack, if there is room there.
Index Packing::find(const Layout::Guest& guest, Reach reach, Index except) const {
  const Index rack = layout_.hosts[guest.host].rack;
  const auto search = [&](const Pool& pool, Reach within) {
    const Index near = prefers_holes_ ? kNone : tightest(guest, pool.by_rack[rack], within, except);
    return near != kNone ? near : tightest(guest, pool.all, within, except);
  };
  Index host = search(patched_, Reach::kPatched);
  if (reach != Reach::kPatched && (host == kNone || prefers_holes_)) {
    const Index hole = search(unpatched_, Reach::kUnpatched);
    if (host == kNone || (hole != kNone && free_pages(hole) < free_pages(host))) host = hole;
  }
  if (host != kNone || reach != Reach::kNarrowing || guest.label == 0) return host;
  host = search(patched_, reach);
  return host != kNone ? host : search(unpatched_, reach);
}

void Packing::take(Index host, uint64_t pages) {
  taken_[host] += pages;
  if (!is_good(host)) return;
  room_ -= pages;
  rack_room_[layout_.hosts[host].rack] -= pages;
}

void Packing::count(const Placed& placed, int sign) {
  const uint64_t pages = sign * placed.guest->pages;
  take(placed.host, pages);
  if (placed.frees_room) take(placed.guest->host, -pages);
  spread_.place(*placed.guest, placed.host, sign);
  if (placed.seats.empty()) return;
  nodes_.edit(placed.host).take(placed.seats, sign);
  if (placed.frees_room) nodes_.edit(placed.guest->host).take(placed.guest->seats, -sign);
}

void Packing::place(const Layout::Guest& guest, Index host, bool frees_room) {
  wire::Seats seats = guest.seats;
  if (!seats.empty()) seats = nodes_.edit(host).find(seats).value_or(seats);
  count(placed_.emplace_back(Placed{host, &guest, frees_room, std::move(seats)}), 1);
}

void Packing::leave_out(Index host) {
  Pool& pool = is_good(host) ? patched_ : unpatched_;
  if (std::erase(pool.by_rack[layout_.hosts[host].rack], host) > 0) std::erase(pool.all, host);
}

void Packing::go_back_to(size_t mark) {
  for (; placed_.size() > mark; placed_.pop_back()) count(placed_.back(), -1);
}

void Packing::sort_hardest_first(Guests& guests) {
  std::ranges::stable_sort(guests, std::greater<>(), [](const Layout::Guest* guest) {
    return std::pair(guest->pages, guest->label != 0 || guest->selection != kNone);
  });
}

bool Packing::empty(Index source, Guests guests, Reach reach) {
  sort_hardest_first(guests);
  const size_t before = mark();
  for (const Layout::Guest* guest : guests) {
    const Index host = find(*guest, reach);
    if (host == kNone) {
      go_back_to(before);
      return false;
    }
    place(*guest, host);
  }
  if (!is_good(source)) leave_out(source);
  return true;
}

}  // namespace ferry::fleet
