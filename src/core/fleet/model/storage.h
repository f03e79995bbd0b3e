// Which of a VM's disks no other host can reach, by the hosts' censuses. This is only what they can
// tell without a move, so no plan rests on it.
#pragma once

#include <map>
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

 private:
  std::map<uint64_t, uint32_t> hosts_with_;  // by id
  bool all_have_told_ = true;
};

}  // namespace ferry::fleet
