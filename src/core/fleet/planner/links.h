#pragma once

#include <vector>

#include "core/fleet/planner/pace.h"

namespace ferry::fleet {

// The share of `rate` that a guest's move needs, if its passes are to gain quickly. That is twice
// what the guest writes, but no more than all. Both arguments are in one unit.
double least_share(double written, double rate);
// Whether moves that could send `demand` times what a link carries leave one short of that share.
bool crowds_out(double demand, double least_share);

// How much of each link some set of flows takes, each at the speed that it is expected to reach.
class Links {
 public:
  struct Crossing {
    Index source;
    Index destination;
    Index job;
    double written_mbit = 0;  // these two as in a Layout::Flow
    double used_share = 1;

    static Crossing of(const Layout::Flow& flow);
    static Crossing of(const Layout::Guest& guest, Index destination);
  };

  explicit Links(const Layout& layout);

  void add(const Crossing& crossing);

  bool can_send(Index source) const;
  // Whether each link has room, and no busy guest would be crowded out beyond the source's.
  bool can_carry(const Crossing& crossing) const;
  // Whether no busy guest would be crowded out on any link, be it this one or another.
  bool spares_writers(const Crossing& crossing) const;

 private:
  // One direction of a link. For example, an uplink of 1,200 Mbit/s has two moves between links of
  // 1,000, so its demand is 1.67. A guest that writes 450 Mbit/s needs a share of 0.9, and gets
  // 0.6.
  struct Load {
    double used = 0;
    double demand = 0;  // 0 if its speed is unknown
    double least_share = 0;

    void add(const Load& more);
    bool spares_writers(const Load& more) const;
  };
  struct Link {
    Load out;
    Load in;
  };
  struct Loads {
    Load source;
    Load destination;
    Load way_out;  // these two are empty inside a rack
    Load way_in;
  };

  Loads loads_of(const Crossing& crossing) const;
  bool spares_writers_beyond_source(const Crossing& crossing, const Loads& more) const;

  const Layout& layout_;
  std::vector<Link> hosts_;
  std::vector<Link> racks_;
  bool has_writers_ = false;
};

}  // namespace ferry::fleet
