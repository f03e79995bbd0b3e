// Which of a VM's disks no other host can reach, by the hosts' censuses. Only a move proves that
// two hosts have the same file, so this is a sign and no more.
#pragma once

#include <map>
#include <set>
#include <string_view>

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// The reports must outlive it.
class SharedStorage {
 public:
  explicit SharedStorage(const Model& model);

  // A folder that has a disk of that VM, and that no other host has. Null if there is none, or if
  // a host for real VMs has not told of its folders.
  const wire::Census::Storage* find_unshared(const Host& host, std::string_view name) const;
  // A folder on the host's own disks that has a disk of that VM, and that no other host is known to
  // have or to mount; or null.
  const wire::Census::Storage* find_local(const Host& host, std::string_view name) const;

 private:
  std::map<uint64_t, uint32_t> hosts_with_;  // by id
  std::set<std::string_view> mounted_;       // the paths that some host has from a server
  bool all_have_told_ = true;
};

}  // namespace ferry::fleet
