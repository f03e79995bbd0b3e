// When a rolling job may take more hosts, and when it must stop. Bad firmware is the likeliest
// disaster of a roll, so it proves the patch on a canary, widens step by step, and halts at the
// first sign of harm. This knows nothing of the cell but the few figures that it is given.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/units.h"
#include "core/fleet/api.pb.h"

namespace ferry::fleet {

// Fills in the limits that an operator's request leaves out. To the rest of this folder, a limit
// that is absent is no limit.
void add_default_limits(api::JobRequest& request);

// If the job's window has yet to open at this Unix time, a sentence that says so; else empty.
std::string why_too_early(const api::JobRequest& request, double unix_s);

// What has gone wrong since the job began, or was last resumed.
struct Harm {
  std::vector<std::string> lost_guests;
  std::vector<std::string> failed_hosts;  // "HOST: WHY", of those neither retried nor skipped
  uint32_t failed_moves = 0;              // each completed move cancels one
  std::string last_move_failure;
};

// Why the job must halt; empty if it may go on.
std::string why_halt(const api::JobRequest& request, const Harm& harm, double unix_s);

// A roll's hosts in one cell, by how far they are.
struct RollCounts {
  uint32_t waiting = 0;    // not begun
  uint32_t under_way = 0;  // begun and not yet patched and healthy; canaries among them
  uint32_t patched = 0;

  uint32_t canaries = 0;           // begun, and not failed or given up
  uint32_t canaries_healthy = 0;   // patched, checked, and reporting now
  uint32_t canaries_loaded = 0;    // those of them that run a guest
  bool has_guests_to_try = false;  // unpatched hosts have some, even if none can move just now
};

// What the roll may do now.
struct Allowance {
  uint32_t hosts_to_begin = UINT32_MAX;
  bool only_canaries_go_down = false;
  bool feeding_canaries = false;  // send them guests from unpatched hosts
};

// The canaries are patched, given guests, and left to soak. The soak starts again if a canary falls
// silent, or if the leader changes, since the new one did not watch it.
class Canaries {
 public:
  api::Canary::State step(const api::JobRequest& request, const RollCounts& counts, Time now);
  Duration soak_left(const api::JobRequest& request, Time now) const;

 private:
  std::optional<Time> soaking_since_;
};

Allowance allowance_for(const api::JobRequest& request, api::Canary::State state,
                        const RollCounts& counts);

// After its canary a roll is narrow for some waves, so its pace says little until it has widened.
// `widest` is the most hosts that it could have under way. This gives the share of those that it
// may have now; and how many more waves it will need because the next ones are narrow.
double share_of_full_width(uint32_t patched, double widest);
double waves_lost_to_widening(uint32_t patched, double widest);

// Tells a bad host from a bad guest or a bad source: a host is blamed only for failures that have
// nothing but the host in common.
class Strikes {
 public:
  // `cause` is the guest or the source that might be to blame instead.
  void note_failure(const std::string& host, const std::string& cause);
  void note_arrival(const std::string& host);
  void note_death(const std::string& host, const std::string& vm);
  // If the host has reached the limit, returns why it should get no more guests, and clears its
  // strikes.
  std::string take_verdict(const std::string& host, uint32_t limit);

 private:
  struct Record {
    std::set<std::string> causes;  // of the moves that have failed since one last arrived
    std::set<std::string> dead;
  };
  std::map<std::string, Record> hosts_;
};

}  // namespace ferry::fleet
