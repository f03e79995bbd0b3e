#pragma once

#include <vector>

#include "core/fleet/planner/layout.h"
#include "core/fleet/planner/node_rooms.h"
#include "core/fleet/planner/spread.h"

namespace ferry::fleet {

// A trial placement, to see what would fit.
class Packing {
 public:
  using Guests = std::vector<const Layout::Guest*>;

  // How far a guest may go. Each includes those before it, and prefers them.
  enum class Reach { kPatched, kUnpatched, kNarrowing };

  explicit Packing(const Layout& layout);

  uint64_t patched_room() const { return room_; }
  uint64_t patched_room(Index rack) const { return rack_room_[rack]; }
  uint64_t free_pages(Index host) const { return layout_.hosts[host].free_pages - taken_[host]; }
  bool fits(const Layout::Guest& guest, Index host) const {
    return guest.pages <= free_pages(host) && nodes_.fits(guest, host);
  }
  bool is_needed(Index host) const { return taken_[host] != 0; }

  // Whether the guest could go there, if there were room.
  bool suits(const Layout::Guest& guest, Index host, Reach reach) const;
  // The host that the guest would fill best, or kNone.
  Index find(const Layout::Guest& guest, Reach reach, Index except = kNone) const;
  // With `frees_room`, others may then take the guest's old room.
  void place(const Layout::Guest& guest, Index host, bool frees_room = false);
  // From now on a guest takes the tightest place within its reach, patched or not, in any rack.
  void prefer_holes() { prefers_holes_ = true; }
  void leave_out(Index host);  // of every later search
  size_t mark() const { return placed_.size(); }
  void go_back_to(size_t mark);

  // The largest first, and among equals those that only some hosts suit.
  static void sort_hardest_first(Guests& guests);
  // Places all of a host's guests, in that order, or else none of them.
  bool empty(Index source, Guests guests, Reach reach);

 private:
  struct Pool {
    std::vector<Index> all;
    std::vector<std::vector<Index>> by_rack;
  };
  struct Placed {
    Index host;
    const Layout::Guest* guest;
    bool frees_room;
    wire::Seats seats;  // on that host
  };

  bool is_good(Index host) const;
  void count(const Placed& placed, int sign);
  void take(Index host, uint64_t pages);
  Index tightest(const Layout::Guest& guest, const std::vector<Index>& hosts, Reach reach,
                 Index except) const;

  const Layout& layout_;
  Spread spread_;
  NodeRooms nodes_{layout_};
  Pool patched_;
  Pool unpatched_;
  std::vector<Placed> placed_;
  std::vector<uint64_t> taken_;  // modulo 2^64, since room may be freed too
  std::vector<uint64_t> rack_room_;
  uint64_t room_ = 0;
  bool prefers_holes_ = false;
};

}  // namespace ferry::fleet
