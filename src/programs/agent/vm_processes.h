#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "wire/census.pb.h"

namespace ferry::agent {

// The processes that run VMs on this host, whoever started them. It needs no privilege.
class VmProcesses {
 public:
  // `root` has the kernel's proc and sys. It may wait for a process that hangs in the kernel.
  static VmProcesses find(const std::filesystem::path& root, bool only_own_network);

  // Adds those that still run, and belong neither to one of these guests nor to a domain of the
  // census. libvirt must have been asked after find(), so that it has listed each that is its own.
  void add_to(wire::Census& census, std::set<std::string> guests) const;
  // How much of their RAM those VMs have yet to take that were not started under Ferry.
  uint64_t count_untouched_pages(const wire::Census& census) const;

 private:
  struct Found {
    std::filesystem::path folder;
    std::string program;
    std::string domain;  // if some libvirt has started it
    uint64_t pages = 0;  // of RAM, unless that is an image of Ferry's
    uint64_t taken_pages = 0;
  };

  std::vector<Found> found_;
  std::string doubt_;  // why there may be others
};

}  // namespace ferry::agent
