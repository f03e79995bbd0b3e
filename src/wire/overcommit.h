// A host whose agent has --overcommit says so among its offers. No VM needs it.
#pragma once

#include <algorithm>

#include "wire/machine.h"

namespace ferry::wire {

inline std::string offer_of_overcommit() { return feature(kMemoryLayout, "only the pages in use"); }

inline bool overcommits(const Hypervisor& host) {
  return std::ranges::count(host.offers(), offer_of_overcommit()) > 0;
}

}  // namespace ferry::wire
