// What each host and path has lately shown this leader: its speed, its outages and the moves that
// failed there. The planner turns it into the time that a move is expected to take
// (planner/pace.h). None of it is stored, and no verdict about a guest rests on it.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/units.h"
#include "core/fleet/model/link_widths.h"
#include "core/fleet/planner/layout.h"

namespace ferry::fleet {

struct Host;

// All times here are by Model::awake(), and all rates are in bytes a second.

// The latest spells in which a host was not heard, though it did not reboot.
class Outages {
 public:
  void add(Time began, Time ended);
  // Forgets those that ended after `time`, for the share alone: the fault was the leader's.
  void excuse_since(Time time);

  bool any_since(Time time) const { return !spells_.empty() && spells_.back().ended > time; }
  // For how long after the last one the host must be heard before it is given work.
  Duration time_to_settle() const;
  // The share of the time that it was down, in the worst stretch from the start of an outage until
  // now. A stretch's first outage is left out, since one outage shows no habit.
  double share_down(Time now) const;

 private:
  struct Spell {
    Time began;
    Time ended;
    bool is_excused = false;
  };
  std::vector<Spell> spells_;  // oldest first
};

// Failures in a row. Each doubles both the distrust and the time that it takes to fade.
class Setbacks {
 public:
  void add(Time now, double lost_s);
  Risk risk(Time now) const;
  bool is_forgotten(Time now) const;

 private:
  int count_ = 0;
  Time last_at_;
  double lost_s_ = 0;  // by the last
};

// The destinations that could not start or load one guest, in one job's moves since it last moved.
// A single failure proves little, since libvirt may have been restarting.
class Rejections {
 public:
  void add(std::string_view job, const Host& destination, std::string reason, Time now);
  // None until the failures have lasted, nor long after the last.
  std::vector<const Host*> lasting(Time now) const;
  Duration span() const { return last_at_ - first_at_; }
  Time last_at() const { return last_at_; }
  const std::string& job() const { return job_; }
  const std::string& last_reason() const { return last_reason_; }

 private:
  std::string job_;
  std::string last_reason_;
  uint32_t count_ = 0;
  Time first_at_;
  Time last_at_;
  std::vector<const Host*> by_;
};

// One direction of a host's link, if slow moves have been pinned on it.
struct Slowness {
  double rate = 0;  // 0 if none has
  double expected_rate = 0;
  Time seen_at;  // the latest of those moves
};

// A host's last few moves that completed with no pause and no cap, each timed from its release.
class Departures {
 public:
  void add(const Host& destination, double bytes, double seconds);

  struct Sum {
    double bytes = 0;
    double seconds = 0;

    double rate() const { return seconds > 0 ? bytes / seconds : 0; }
  };
  Sum sum(const std::function<bool(const Host&)>& counts_destination) const;

 private:
  std::vector<std::pair<const Host*, Sum>> moves_;  // oldest first
};

struct HostExperience {
  double bytes_sent = 0;
  double bytes_received = 0;
  Departures departures;
  Slowness sends;
  Slowness receives;
  std::set<std::string> failed_arrivals;  // their guests or sources, since a guest last arrived
  Setbacks refusals;
};

// A move went at less than half of the expected rate, while its links had room to spare. That alone
// doesn't tell which end is slow. Later moves of either host do.
struct SlowSpell {
  double rate = 0;
  double source_rate = 0;  // of all the source's moves together
  Time began_at;
  Time seen_at;
  std::pair<uint64_t, uint64_t> boots;  // of the two hosts
  // The best rate of a move that each end has made since with another host, if it was clearly more.
  double source_showed = 0;
  double destination_showed = 0;
  // Whether such a move has since left the source's rack, and whether one has entered the other.
  bool way_out_showed = false;
  bool way_in_showed = false;
};

struct PathExperience {
  const Host* source = nullptr;
  const Host* destination = nullptr;
  SlowSpell slow;  // its rate is 0 if there is none
  Setbacks failures;
};

// The rates of a rack's uplink, if slow moves have been pinned on it; otherwise 0.
struct StarvedUplink {
  double out = 0;
  double in = 0;
};

// One direction of a rack's uplink, which may carry so much less than its moves could send that
// they no longer gain on their guests. The planner then has them take turns (planner/precedence.h).
//
// Slow hosts look the same at first. But if those are the cause, the uplink's total falls as soon
// as some moves yield, and the guess is dropped.
class NarrowUplink {
 public:
  static constexpr Duration kWindow = 3s;  // as long as a cycle of transport::Turns

  // What one move over it has done since the last call.
  struct Sample {
    const Host* source = nullptr;
    const Host* destination = nullptr;
    Time at;
    Duration elapsed{};
    double bytes = 0;
    double rate_alone = 0;   // that its hosts' links and its cap would allow
    double least_share = 0;  // of that rate; see planner/links.h
    bool yields = false;
    bool awaits_split = false;  // so it rests between its passes
  };
  void add(const Sample& sample);
  void end_window(Time now);

  double rate() const { return rate_before_.value_or(rate_); }  // 0 unless it is narrow

 private:
  struct Window {
    double bytes = 0;
    double bytes_alone = 0;
    Time sampled_at;
    Duration length{};       // in which it had any move
    Duration yielded_for{};  // summed over its moves
    double least_share = 0;
    // With moves that had neither end in common, so that no one host explains a low total.
    Duration shared_for{};
    const Host* source = nullptr;  // of the first move at `sampled_at` that did not yield
    const Host* destination = nullptr;
    bool is_shared = false;  // at that time
  };

  void leave_out_outage(Time now);

  Window window_;
  double rate_ = 0;
  Time flowed_at_;                     // when a move last sent anything
  std::optional<double> rate_before_;  // if the rate has been lowered since then
  Time confirmed_at_;
  int idle_windows_ = 0;  // since moves last yielded to some purpose
  Time disproved_until_;
};

struct NarrowUplinks {
  NarrowUplink out;
  NarrowUplink in;
};

// The rates of a cell's latest moves, inside racks and between them.
class Crossings {
 public:
  void add(bool crosses, double bytes, double seconds);
  // Whether a guest does better to wait for a few moves inside its rack than to leave it.
  bool are_slow() const;

 private:
  struct Sum {
    double moves = 0;
    double bytes = 0;
    double seconds = 0;
  };
  Sum inside_;
  Sum between_;
};

struct CellWidths {
  LinkWidths from_racks{{.least = 2, .most = 256}};
  LinkWidths into_racks{{.least = 2, .most = 256}};
  std::optional<Time> sampled_at;
};

struct CellExperience {
  CellWidths widths;
  Crossings crossings;
  std::map<std::string, NarrowUplinks> narrow_uplinks;  // by rack
  std::optional<Time> sampled_at;                       // for those
  Time window_began_at;
  // By the names of source and destination. Only paths that have disappointed are listed.
  std::map<std::pair<std::string_view, std::string_view>, PathExperience> paths;
  std::vector<const Host*> slow_hosts;
  std::map<std::string, StarvedUplink> starved_uplinks;  // by rack
  double best_rate = 0;                                  // of any move
  const Host* first_source = nullptr;                    // whose move was measured
  bool has_second_source = false;  // so `best_rate` tells what this fleet can do
};

// One move's speed, over the last half second or more in which pages came.
struct Speedometer {
  double counted = 0;  // the bytes that its hosts' totals include
  double rate = 0;
  Time read_at;
  double bytes = 0;
  double span_s = 0;
  double sure_rate = 0;    // no more than over the reading before too, as pages may come in a burst
  double smooth_rate = 0;  // over about the last ten seconds
  // Its readings in a row that were slow, and its hosts' totals when they began.
  struct Streak {
    int readings = 0;
    Time began_at;
    double bytes_sent = 0;
    double bytes_received = 0;
  } slow;
  double carried = 0;  // the bytes that its links' widths include, with its later passes
};

}  // namespace ferry::fleet
