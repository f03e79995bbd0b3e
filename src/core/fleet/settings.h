#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>

#include "base/ids.h"
#include "base/units.h"
#include "wire/control.pb.h"

namespace ferry::fleet {

class Model;

struct Leadership {
  CellId cell;
  Term term;
  Time start;
  double start_unix_s = 0;           // the date then; Cell::set_date() corrects it
  std::function<uint64_t()> random;  // for ids and tickets, so unpredictable outside a simulation
  uint64_t store = 0;                // the store's id, which a restore from a backup changes
};

// A line of the hosts file.
struct ListedHost {
  std::string name;
  std::string rack;
};

// What a roll gets if its request doesn't say. The controller and `ferry plan` both use these.
constexpr uint32_t kDefaultCanaryHosts = 1;
constexpr uint32_t kDefaultSoakS = 600;
constexpr uint32_t kDefaultPatchDeadlineS = 3600;
constexpr uint32_t default_hosts_down(uint32_t hosts) { return std::max(1U, hosts * 5 / 100); }
// Likewise, what a controller gets if its options don't say.
constexpr uint32_t kDefaultPatchTimeLimitS = 3600;
constexpr uint32_t kDefaultMaxInFlight = 2000;

// How long a stopped guest may wait for its residue. See journal/whole-handover.md.
constexpr uint32_t kDefaultWholeHandoverMs = 100;
// A guest's own watchdogs and its peers' time limits must outlast the stop.
constexpr uint32_t kMostWholeHandoverMs = 5000;

struct Settings {
  bool power_probe = false;                  // whether anything answers Effects::probes
  bool patch_command = false;                // likewise, for Patch::Step::kPatch
  bool health_command = false;               // for Patch::Step::kCheckHealth
  bool before_move_command = false;          // and for Effects::approvals
  bool unmovable_command = false;            // and for Effects::unmovable_guests
  bool budgets_span_cells = false;           // whether anything calls Cell::claim_budgets()
  size_t most_to_look_ahead = 10'000;        // hosts times guests; see dispatch/look_ahead.h
  bool has_other_cells = false;              // and so each roll with a level is sent JobNews
  bool others_patch = false;                 // another live controller has a patch command
  bool others_check = false;                 // or a health command
  std::string_view lacking_move_command;     // the flag of one that only other controllers have
  wire::Mode default_mode = wire::POSTCOPY;  // a controller's own default is hybrid
  uint32_t whole_handover_ms = 0;            // and kDefaultWholeHandoverMs
  uint32_t max_in_flight = 0;                // this cell's share of the fleet's ceiling; 0 = none
  std::string patcher;                       // this controller, as the owner of patch locks

  Duration quiet_limit = 1800ms;  // without a report, a host is given no new work
  Duration silence_limit = 3s;    // and then is unreachable
  Duration presume_lost_after = 300s;
  Duration probe_interval = 2s;
  Duration own_stall = 1s;  // a longer gap between inputs means that we were frozen ourselves

  Duration settle_time = 2s;  // how long a new leader waits for its hosts before it plans

  Duration stuck_prepare = 10s;   // for a step that shows no progress; more in a crowd
  Duration stuck_precopy = 120s;  // the same limit for a pre-copy, which has pages to lose
  Duration stuck_job = 300s;  // without progress, a job needs attention, and a hold becomes a halt
  Duration plan_interval = 5ms;  // and as much again for each 200 hosts and guests

  size_t ended_migrations_kept = 5000;
  size_t deletions_kept = 5000;
  size_t ended_jobs_kept = 200;
  Duration time_to_read_job = 15min;  // an ended job is kept for this long, however many there are

  std::function<void(const Model&)> check;  // runs after every input: for tests and the simulator
};

}  // namespace ferry::fleet
