#pragma once

#include <fmt/format.h>

#include <string>

#include "tests/sim/paths.h"
#include "tests/sim/process.h"
#include "tests/sim/random.h"

namespace ferry::sim {

// The conditions of one run, apart from its faults.
struct Mix {
  Mix(Random& random, uint64_t intruder_percent, bool is_grey, bool may_have_policies);

  size_t hosts;
  size_t guests;
  size_t controllers;
  bool roomy;  // any host can take every guest
  bool power_probe;
  bool fallback;  // there is a second network
  uint32_t bulk_lanes;
  uint64_t hybrid_percent;  // of jobs
  Duration latency;
  Duration page_time;  // on a lane
  Duration install_time;
  Duration store_latency;
  Duration access_interval;
  uint64_t write_percent;
  uint64_t zeroing_percent;  // of the writes
  Duration storm;            // for how long new faults and jobs come
  // One host lies throughout the storm, and the other faults are those that give a liar its chance.
  bool intruder;
  // The storm is long, most jobs are rolls of the whole fleet, and what they flash is bad.
  bool bad_firmware;
  bool policies = false;  // some guests have one, and some jobs have `--to-hosts`
  bool busy = false;      // jobs overlap more often
  bool grey = false;      // there is no storm, but a grey host (grey_hosts.h)
  bool insider =
      false;  // the intruder knows every guest's id, so it can speak before the true host
};

// What the command line asks of every run.
struct Setup {
  bool tracing = false;
  uint64_t intruder_percent = 10;  // of the runs
  bool restores = false;  // a store that goes back gets a new id, as one from a backup does
  bool grey = false;
  // Draws policies and selectors, and checks each roll's width. It is off because the simulated
  // operator then errs in a few runs (journal/simulator-campaigns.md). Turn it on once that is
  // mended.
  bool policies = false;
  // Gives the first guests local disks. Most guests have none, so it has runs of its own
  // (journal/local-disks.md).
  bool disks = false;
};

// Thrown when a check fails. It ends the run.
struct Violation {
  std::string check;
  std::string details;
};

// What every part of a run shares.
struct Stage {
  Stage(uint64_t seed, Setup setup)
      : random(seed),
        mix(random, setup.intruder_percent, setup.grey, setup.policies),
        tracing(setup.tracing),
        restores(setup.restores),
        checks_widths(setup.policies),
        has_disks(setup.disks),
        forwarding(seed % 3 == 0) {}

  void reach(Path path) {
    ++paths[path.index];
    trace("  * {}", kPathNames[path.index]);
  }

  template <typename... Args>
  void trace(fmt::format_string<Args...> format, Args&&... args) const {
    if (!tracing) return;
    fmt::print("{:11.6f} {}\n", to_seconds(scheduler.elapsed()),
               fmt::format(format, std::forward<Args>(args)...));
  }

  Random random;
  const Mix mix;
  const bool tracing;
  const bool restores;
  const bool checks_widths;
  const bool has_disks;
  const bool forwarding;  // agents forward each other's lanes
  Scheduler scheduler;
  PathCounts paths{};
  uint32_t misstamping = 0;   // while it is not zero, some frames arrive with the wrong epoch
  uint32_t disobedience = 0;  // while it is not zero, guests refuse half of their commands
};

template <typename... Args>
void demand(bool holds, std::string_view check, fmt::format_string<Args...> details,
            Args&&... args) {
  if (holds) return;
  throw Violation{std::string(check), fmt::format(details, std::forward<Args>(args)...)};
}

}  // namespace ferry::sim
