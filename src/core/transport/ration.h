#pragma once

#include <deque>
#include <optional>

#include "core/transport/lane.h"

namespace ferry::transport {

// From this rate on, in bytes a second, a migration's pacer has enough rounds to steer by the
// queue.
constexpr double kAmpleRate = 1e6;
// After so long with no loss, the link may have recovered, and a low rate grows as in a slow start.
constexpr Duration kLongCalm = 1s;

// A limit on all that one host sends while its network is overloaded, as when a rebooted switch
// comes back with a fraction of its uplink. Even one fault at a time from each guest is then too
// much, and each migration gets too few round trips to find its own share. So the host finds one
// rate from the losses on all of its lanes, and spaces all of its answers, faults included, to that
// rate (answer_queue.h). This is Swift's pacing below one packet a round trip, done for a whole
// host.
//
// A host that is short of CPU sends many a packet again that was only late. Whatever such a loss
// did to the ration is undone once TCP knows that (as in RFC 3708), so only real losses keep it
// alive.
//
// On a far path (flight.h) it gets too few round trips to recover from a wrong cut. So there, an
// outage's losses only prolong it, and the time that an answer spends on its way is not counted.
class Ration {
 public:
  // A migration resumes, perhaps among a crowd and on a link that has lost most of its speed.
  void expect_crowd(Time now);
  void on_sample(const LaneSample& sample, uint32_t migrations, Time now);
  // Bytes a second for the host, or nothing while there is no overload.
  std::optional<double> rate(Time now) const;
  // Losses have shown that the ration is more than a precaution.
  bool is_needed(Time now) const { return lost_at_ && rate(now); }
  // A while has passed since the ration began, or last heard of a loss.
  bool is_calm(Time now) const;

 private:
  struct Rationed {
    double rate;
    Time until;
  };
  struct Period {
    Time began_at;
    double delivered_bytes = 0;
    double lost_bytes = 0;
    double lost_in_a_queue = 0;
    Duration far_round_trip{};  // the path's, if it is far
  };

  // A period's losses, and how things stood before them.
  struct Setback {
    Time at;
    double bytes;
    std::optional<Rationed> rationed;
    std::optional<Time> lost_at;
  };

  void take_back(double bytes, Time now);
  bool follows_an_outage(Time now);
  bool is_stray(const Period& period, Time now);
  void end_period(const Period& period, uint32_t migrations, Time now);

  std::optional<Rationed> rationed_;
  std::optional<Period> period_;
  std::optional<Time> lost_at_;
  std::deque<Setback> setbacks_;  // that may yet be undone, the latest last
  Time cut_at_;
  std::optional<Time> sampled_at_;
  Time outage_told_at_;              // by then, TCP has reported the last outage's losses
  double stray_bytes_ = 0;           // may yet be lost, and be no sign of overload
  std::optional<Time> heavy_since_;  // every period since has had heavy loss
};

}  // namespace ferry::transport
