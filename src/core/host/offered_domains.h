#pragma once

#include <set>
#include <string>

#include "base/units.h"
#include "wire/control.pb.h"

namespace ferry::host {

// Keeps the XML of a host's offered VMs from making its report too long to send. The leader needs
// each only until that VM's destination has connected, so the VMs can take turns.
class OfferedDomains {
 public:
  static constexpr size_t kMostBytes = 8 * kMiB;

  // Takes out the XML for which there is no room.
  void limit(wire::Report& report);

 private:
  std::set<std::string> shown_;  // the VMs whose XML the last report had
};

}  // namespace ferry::host
