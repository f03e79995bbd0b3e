#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <string_view>
#include <vector>

#include "wire/seats.h"

namespace ferry::fleet {

using Index = uint32_t;  // into one of a Layout's lists
constexpr Index kNone = UINT32_MAX;

using Label = uint64_t;  // an anti-affinity label; 0 = none

inline Label label_of(std::string_view text) {
  return text.empty() ? 0 : std::hash<std::string_view>{}(text) | 1;
}

template <typename Value>
bool contains(const std::vector<Value>& values, const Value& value) {
  return std::ranges::find(values, value) != values.end();
}

// What outages or failures are expected to cost a move: so many tries, each of which loses as long
// as the move takes, or `loss_s` if that is less.
struct Risk {
  double tries = 1;
  double loss_s = 1e9;

  auto operator<=>(const Risk&) const = default;
};

// A cell at one moment: all that the planner knows.
struct Layout {
  struct Rack {
    uint32_t uplink_mbit = 0;   // 0 = unknown
    uint32_t uplink_flows = 2;  // how many it is thought to serve, if its speed is unknown
    // The speed of a move over it each way, if it has proved slow; otherwise 0.
    double sent_mbit = 0;
    double received_mbit = 0;
    // All that it carries each way, while that is known to hold busy guests back; otherwise 0.
    double narrow_out_mbit = 0;
    double narrow_in_mbit = 0;
  };

  // One that has lately been slow, or has failed.
  struct Path {
    Index destination = 0;
    double mbit = 0;  // 0 = not slow
    Risk risk;
  };

  struct Host {
    enum class Stage {
      kSettled,   // patched, or in no job
      kWaiting,   // a rolling job will empty it later
      kEmptying,  // or empty, and waiting for its turn to go down
      kDown,      // being patched
    };
    Index rack = 0;
    uint64_t free_pages = 0;  // less what is on its way here
    uint32_t link_mbit = 0;   // 0 = unknown
    bool steady = true;       // neither silent nor just back
    bool open = true;         // may be given guests, when steady
    Index job = kNone;
    Stage stage = Stage::kSettled;
    std::vector<Label> labels;   // of its guests, and of those on their way
    std::vector<Label> members;  // for a spread: each living guest once, where it is or is bound
    Index kind = 0;              // hosts of one kind can run the same guests
    // Its speed each way, if it has proved slow; otherwise 0.
    double sent_mbit = 0;
    double received_mbit = 0;
    Risk risk;                 // for a move to it, of its outages and refusals
    std::vector<Path> paths;   // from it
    bool last_resort = false;  // for all but the roll that has patched it
    bool suspect = false;      // its patch is in doubt, so only a rescue may use it at all
    Index hardware = 0;  // while it waits: which of its job's `hosts_to_begin` it counts against
    bool would_be_canary = false;
    bool is_canary = false;       // patched, and no host of its kind has passed
    bool is_soaking = false;      // so it may pass
    bool gave_way = false;        // it has soaked empty, and passes if its room is needed
    bool kept_closed = false;     // no roll opens it, even once it is patched
    bool blocked = false;         // it may have VMs that Ferry can't move, so no roll begins on it
    bool put_off = false;         // its roll does not begin on it for now, and waits for that
    bool goes_last = false;       // in its roll, if another host can go
    wire::NodeRoom nodes;         // less what is on its way here
    bool under_test = false;      // it may send though its job is held (jobs/speed.h)
    bool is_slow_source = false;  // as such a test has shown
    double best_mbit = 0;         // of its moves in its roll; 0 if none was measured
    bool has_sent = false;        // in its roll
    Label untried_kind = 0;       // its hardware, if its roll has yet to see a canary of that pass
    bool has_failed = false;      // in its job, or was skipped
    uint64_t used_pages = 0;      // with what is on its way here; a rehearsal does not update it
    double emptying_for_s = 0;    // as far as this leader has seen
    uint32_t cpus = 0;            // 0 = unknown
    uint32_t used_vcpus = 0;      // with what is on its way here
  };

  // A guest that a job has yet to move.
  struct Guest {
    Index host = 0;
    Index job = 0;
    uint64_t pages = 0;
    int32_t priority = 0;
    Label label = 0;
    bool movable = true;
    Index destination = kNone;  // if the operator, a canary's trial or make_room() chose it
    std::vector<Index> barred;  // hosts that still have an older image of it
    std::vector<std::pair<Index, Risk>> tried;  // hosts that it failed to reach, and the risk
    std::vector<Index> unfit_kinds;             // of hosts that it can't be moved to
    Index selection = kNone;                    // of the hosts that the operator lets it go to
    std::vector<Index> budgets;
    bool under_notice = false;    // and so not movable yet
    bool tests_its_host = false;  // which is under test
    bool avoids_canaries = false;
    bool keeps_spread = false;   // its policy forbids a move that narrows its group's spread
    bool may_step_aside = true;  // to make room for another guest
    wire::Seats seats;           // what it takes of its host's NUMA nodes
    Index owed_step = kNone;     // where a plan for that, which has begun, has yet to send it
    bool is_at_rest = false;     // it executes nothing, so it can't try a patch
    bool is_sick = false;
    bool keeps_failing = false;  // its moves do, as when they are vetoed
    uint64_t id = 0;
    bool awaits_its_step = false;  // of its job's course (course.h)
    double written_mbit = 0;       // how fast it writes, if it will be pre-copied; 0 = unknown
    uint32_t vcpus = 0;
    bool precopies = false;  // its move will be hybrid

    Risk risk_at(Index other) const {
      const auto found = std::ranges::find(tried, other, &std::pair<Index, Risk>::first);
      return found == tried.end() ? Risk() : found->second;
    }
  };

  // A move that is doing badly, and has not been handed over.
  struct Straggler {
    Index flow = 0;
    Guest guest;
    double worth_s = 0;  // it should leave if a move to another host would end sooner than this
  };

  struct Flow {
    enum class Stage {
      kParked,  // prepared or preparing, and told to wait
      kRunning,
      kEnding,   // off its links by the time that an order could arrive
      kStalled,  // cut off, so its links are idle
    };
    enum class Precedence { kGoes, kAwaitsSplit, kYields };  // see precedence.h
    Index source = 0;
    Index destination = 0;
    Index job = kNone;
    Stage stage = Stage::kRunning;
    Label label = 0;
    double seconds_left = 0;
    bool may_stay = false;    // its guest has yet to start on the destination
    double written_mbit = 0;  // as for a Guest
    double used_share = 1;  // of its source's link, if it has been seen to leave much of that idle
    // It is getting somewhere and nothing holds it, so that others may be made to wait for it.
    bool takes_turns = false;
    bool is_committed = false;
    bool window_closes = false;  // so soon that it can't wait for a turn
    double started_at = 0;
    Precedence precedence = Precedence::kGoes;  // as the last plan said
  };

  // A ceiling of 0 is none.
  struct Job {
    uint32_t max_in_flight = 0;
    uint32_t used_elsewhere = 0;  // of that ceiling, by other cells
    uint32_t max_per_host = 0;
    uint32_t max_per_rack = 0;
    uint32_t max_hosts_down = 0;
    uint32_t max_hosts_down_per_rack = 0;
    uint32_t bandwidth_mbit = 0;
    bool fill = false;
    bool rolling = false;
    bool precopies = false;  // its mode is hybrid
    bool paused = false;
    bool urgent = false;  // its guests go before all others
    bool awaits_freed_room =
        false;  // a guest has stepped aside, and its old host has yet to say so
    std::vector<uint32_t> hosts_to_begin;  // for each kind of hardware; empty = no limit
    // It is a large roll, and a host has proven its patch. Only then does it change its ways to end
    // sooner. A rehearsal never does, since it asks only whether the guests fit.
    bool is_in_full_swing = false;
    bool is_short_of_room = false;  // see gathering.h
    double patch_s = 0;             // the longest that one has taken; 0 = unknown

    // An outage freezes no guest in its pre-copy, so such moves cost no stall for being many at
    // once.
    bool may_widen() const { return is_in_full_swing && precopies && patch_s > 0; }
  };

  std::vector<Rack> racks;
  std::vector<Host> hosts;
  std::vector<Guest> guests;
  std::vector<Flow> flows;  // oldest first
  std::vector<Straggler> stragglers;
  std::vector<Job> jobs;
  double usual_mbit = 0;            // the most that this cell's moves reach; 0 = unknown
  double unclaimed_mbit = 1000;     // taken for a link of unknown speed
  bool crossings_are_slow = false;  // moves between racks, far more so than those inside one
  uint32_t max_in_flight = 0;
  std::vector<std::vector<bool>> selections;  // each says of every host whether it is selected
  std::vector<uint32_t> budgets;              // how many more guests of each group may move

  // What a sound host with its link would reach.
  double mbit_of(const Host& host) const {
    if (host.link_mbit == 0) return unclaimed_mbit;
    return usual_mbit > 0 ? std::min<double>(host.link_mbit, usual_mbit) : host.link_mbit;
  }

  bool can_run_on(const Guest& guest, Index host) const {
    return !contains(guest.unfit_kinds, hosts[host].kind) &&
           (guest.selection == kNone || selections[guest.selection][host]);
  }

  // Whether it is a canary that no roll is trying, so that to wait for it is in vain.
  bool stays_untried(const Host& host) const {
    return host.is_canary && (host.job == kNone || !jobs[host.job].rolling || host.has_failed);
  }

  bool is_last_resort(Index job, const Host& host) const {
    return host.last_resort && (host.job != job || host.stage == Host::Stage::kWaiting);
  }

  // A guest of a rolling job stays put until its host's turn, unless it is sent somewhere.
  bool is_due(const Guest& guest) const {
    return !jobs[guest.job].rolling || guest.destination != kNone || guest.tests_its_host ||
           hosts[guest.host].stage == Host::Stage::kEmptying;
  }
};

inline bool below(uint32_t count, uint32_t ceiling) { return ceiling == 0 || count < ceiling; }

}  // namespace ferry::fleet
