// Gives a roll's canaries guests, since an empty host proves only that its patch boots.
#pragma once

#include <span>
#include <vector>

#include "core/fleet/planner/layout.h"

namespace ferry::fleet {

// A canary that is back from its patch.
struct TrialHost {
  Index host = 0;
  uint64_t memory_pages = 0;     // 0 if it is out of service
  uint32_t guests = 0;           // that it runs, or that are on their way to it
  bool is_freeing_room = false;  // it has an image that is to go
};

struct TrialPlan {
  std::vector<Index> left_empty;  // canaries that have no running guest, and can get none
  std::vector<Index> useless;     // of those, the ones that can't run any of the guests
  size_t guests = 0;              // of the job, and those of its hosts that no job may send there
};

// Makes a canary the destination of some of the job's guests, until it has as many as the job's
// hosts have on average. Those guests then go nowhere else, even if the canary refuses them.
TrialPlan plan_trial(Layout& layout, Index job, std::span<const TrialHost> canaries);

// Sends one guest of the job over a path that `counts`: the smallest that has so many pages, or
// else the largest. Returns false if none can go, and none could by waiting.
bool plan_yardstick(Layout& layout, Index job, uint64_t pages,
                    const std::function<bool(Index source, Index destination)>& counts);

// Gives one of `guests` a destination, so that the host's speed shows: the largest that can come
// from one of its peers, and best one that must move anyway. If none can, one of the host's own
// goes to a peer, to come back. Returns that guest, or null.
Layout::Guest* plan_speed_test(const Layout& layout, Index host, std::vector<Layout::Guest*> guests,
                               const std::function<bool(Index)>& is_peer);

// Whether the host, with that much memory, could get a running guest once it is patched and open.
bool could_be_tried(const Layout& layout, Index job, Index host, uint64_t memory_pages);

}  // namespace ferry::fleet
