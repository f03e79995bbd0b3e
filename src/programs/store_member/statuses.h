#pragma once

#include <optional>

#include "programs/store_member/etcd.h"
#include "programs/store_member/member_status.pb.h"
#include "programs/store_member/settings.h"

namespace ferry::store_member {

// Reading a disk is slow, and only a store without a majority needs it.
enum class Detail { kBrief, kWithLog };

// Asks every member at once, this one included. Those that don't answer are left out, and so are
// running ones that don't count this one as a member. `query` is added to each request.
std::vector<MemberStatus> ask_for_statuses(const StoreSettings& settings, Detail detail,
                                           const std::string& query = "");

// A member that is part of a working majority.
struct HealthyPeer {
  Server server;
  std::vector<EtcdMember> members;
};

// Decides which store gives way when members are in different ones.
struct Standing {
  size_t voters = 0;  // none unless it works, or most members run it and so are about to elect
  uint64_t store = 0;
  std::optional<HealthyPeer> peer;

  bool operator<(const Standing& other) const {
    return std::tie(voters, store) < std::tie(other.voters, other.store);
  }
};

// The members that etcd counts, but that are at no address in the settings.
std::vector<EtcdMember> unlisted_among(std::vector<EtcdMember> members,
                                       const StoreSettings& settings);

size_t running_voters(const std::vector<MemberStatus>& statuses, uint64_t store);
Standing standing_of(uint64_t store, const StoreSettings& settings,
                     const std::vector<MemberStatus>& statuses);
// Has no voters if no store works.
Standing strongest_store(const StoreSettings& settings, const std::vector<MemberStatus>& statuses);

}  // namespace ferry::store_member
