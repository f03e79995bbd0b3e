#pragma once

#include <cstddef>
#include <cstdint>

#include "base/units.h"

namespace ferry::fleet {

// No promise depends on any of these times: they decide only when to ask, wait or try elsewhere.
struct Settings {
  bool power_probe = false;    // whether anything answers Effects::probes
  uint32_t max_in_flight = 0;  // this cell's share of the fleet's ceiling; 0 = none

  Duration silence_limit = 3s;  // without a report, a host is unreachable
  Duration presume_lost_after = 300s;
  Duration probe_interval = 2s;
  Duration settle_time = 2s;        // how long a new leader waits for hosts before it plans
  Duration census_time = 10s;       // and for hosts that its store may never have heard of
  Duration flap_memory = 5s;        // how long a link must hold before it is used again
  Duration stuck_prepare = 5s;      // a prepare that is cut for this long is tried elsewhere
  Duration stuck_warm_pass = 120s;  // the same, once it has pages to lose
  Duration plan_interval = 5ms;

  size_t ended_migrations_kept = 5000;
  size_t ended_jobs_kept = 200;
};

}  // namespace ferry::fleet
