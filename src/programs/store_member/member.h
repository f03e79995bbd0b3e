#pragma once

#include <atomic>

#include "programs/store_member/settings.h"

namespace ferry::store_member {

// Keeps this machine's etcd in the store until `stop` is set. Throws CommandError if it can't
// start.
//
// A member can't tell whether its disk is old, and Raft is unsafe with a voter that has forgotten
// what it promised. So while the others have a majority, a starting member leaves the cluster,
// gives up its disk, joins as a learner, and is promoted once it has caught up. If the others have
// no majority, it waits to hear from all of them; see choose_who_restarts().
void run_store_member(const StoreSettings& settings, const std::atomic<bool>& stop);

// A number above that of every earlier store. It is at least the Unix time in milliseconds, because
// an earlier store's disks may all be unreachable.
uint64_t new_store_number(uint64_t highest_known);

}  // namespace ferry::store_member
