#pragma once

#include <string>
#include <vector>

#include "programs/store_member/etcd.h"
#include "programs/store_member/statuses.h"

// A member that rejoins does so under a new id, and its old one must go. But a write must reach a
// majority of the listed members' disks, and two of five are a majority once two ids have gone. So
// an old id first becomes an *empty seat*: a voter at an address where nobody answers. Only the
// member that has just taken etcd's one place for a learner removes such seats.
namespace ferry::store_member {

// Later seats have higher numbers.
std::string url_of_empty_seat(uint64_t number);
bool is_empty_seat(const EtcdMember& listed);

// Gives up this member's place in the peer's store, and adds it as the learner. Answers with all
// members.
Result<std::vector<EtcdMember>> come_back_as_learner(const StoreSettings& settings,
                                                     const HealthyPeer& peer);

// For a voter that has resumed from its disk, and that its store may know at another address.
Result<> reclaim_seat(const StoreSettings& settings);

}  // namespace ferry::store_member
