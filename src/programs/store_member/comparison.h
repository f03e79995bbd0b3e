#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "programs/store_member/member_status.pb.h"
#include "programs/store_member/settings.h"

namespace ferry::store_member {

// For each member, by name, the others that hold the same records, and those that hold other ones.
// Two members are in neither if they could not be compared, as when one is silent.
struct Comparison {
  std::map<std::string, std::set<std::string>> alike, differing;
  std::string failure;  // why two that both answer could not be compared
};

// Compares every record and its history, by etcd's hash of them. No disk can make members of this
// release differ, but a fault in memory or in etcd can. Neither load nor delay can pass for a
// difference. Fails only if etcdctl is missing.
Result<Comparison> compare_members(const StoreSettings& settings, std::vector<Server> members);
// The same for those of these that run.
Result<Comparison> compare_members(const StoreSettings& settings,
                                   const std::vector<MemberStatus>& statuses);

}  // namespace ferry::store_member
