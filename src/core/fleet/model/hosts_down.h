// A cell's share of the hosts that a roll may have down; 0 = no limit.
#pragma once

#include "core/fleet/records.pb.h"

namespace ferry::fleet {

// Release 0.4 stores it as `wider_share` if it exceeds the limit for a rack. That holds only for
// the ceiling that it names.
inline uint32_t share_of_hosts_down(const records::Job& job) {
  const bool is_current = job.wider_share().of_ceiling() == job.view().request().max_hosts_down();
  return job.has_wider_share() && is_current ? job.wider_share().hosts() : job.max_hosts_down();
}

inline void set_share_of_hosts_down(records::Job& job, uint32_t hosts) {
  job.set_max_hosts_down(hosts);
  job.clear_wider_share();
}

}  // namespace ferry::fleet
