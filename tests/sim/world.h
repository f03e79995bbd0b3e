#pragma once

#include "tests/sim/checker.h"
#include "tests/sim/conduct.h"
#include "tests/sim/disks.h"
#include "tests/sim/fault_injector.h"
#include "tests/sim/grey_hosts.h"
#include "tests/sim/liar.h"
#include "tests/sim/operator.h"
#include "tests/sim/patch_command.h"
#include "tests/sim/placements.h"
#include "tests/sim/soaks.h"
#include "tests/sim/trials.h"

namespace ferry::sim {

// One run: a small fleet, a time of faults and jobs (the storm), and then a time without faults
// (the calm), in which everything must settle.
struct World : Stage {
  static constexpr size_t kMostGuests = 6;
  static constexpr uint64_t kMostPages = 330;

  World(uint64_t seed, Setup setup);

  // Throws a Violation if a promise is broken.
  void run();
  void run_for(Duration length);

  bool storming() const { return scheduler.elapsed() < kLeadIn + mix.storm; }
  Machine& machine(const std::string& name) { return machines.at(name.back() - '0'); }
  const fleet::Cell* leading_cell() const;
  // The command is dropped if there is no leader.
  void command(const api::Command& command);

  const Node store_node = mix.hosts + mix.controllers;
  Network network{*this};
  Checker checker{*this};
  Disks disks{*this};
  Store store;
  std::deque<Machine> machines;
  std::deque<Controller> controllers;
  Conduct conduct{*this};
  Placements placements{*this};
  Widths widths{*this};
  Trials trials{*this};
  FaultInjector fault_injector{*this};
  Liar liar{*this};
  Operator person{*this};
  PatchCommand patch_command{*this};

 private:
  // About how long the first leader waits for hosts before it takes commands.
  static constexpr Duration kLeadIn = 2s;

  void place_guests();
  void run_storm();
  // Runs until `unsettled` returns nothing, and fails the run if that takes too long.
  void await(std::string_view check,
             const std::function<std::string(const fleet::Cell&)>& unsettled);
  std::string unsettled(const fleet::Cell& leader) const;
  void trace_views(const fleet::Cell& leader) const;
  void demand_last_job();

  Time next_look_at_;
  std::optional<GreyHosts> grey_hosts_;
};

}  // namespace ferry::sim
