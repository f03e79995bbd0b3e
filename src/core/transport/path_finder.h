#pragma once

#include <array>
#include <optional>
#include <variant>
#include <vector>

#include "base/units.h"
#include "core/transport/lane.h"

namespace ferry::transport {

// Tries other paths beside the channel, and says when the channel should give way to one.
//
// A probe is a new connection, and so a new port and a new route through the fabric, as in
// Protective ReRoute (Wetherall et al., SIGCOMM 2023). It is proved once a padded ping and its
// padded pong have crossed it. Until then nothing is fenced, and the source has changed nothing, so
// a needless probe costs one handshake. There is at most one for each path:
//
// - The present path is probed once a ping is overdue, and a worse path somewhat later. Either
//   probe replaces the channel if it is proved while the ping is still unanswered.
// - A better path is probed all the time. Its probe replaces the channel in the same case, and also
//   once it has answered promptly for a while.
//
// Small segments are tried only on a network where a full-sized connection opened and then stalled.
// A host that is short of CPU looks the same, so a move that they bar goes back at the first proof.
//
// Forwarders are tried only for a guest that is at stake, and one after another. One that
// answers but passes only a trickle gives way to the next, after a time that doubles.
class PathFinder {
 public:
  struct Channel {
    bool has_lane = false;  // without an urgent lane, it dials its path itself
    bool congested = false;
    bool guest_at_stake = true;  // it is split, or may be stopped at any moment
    Duration round_trip{};
    bool is_barred = false;           // the guest may not be handed over on this path
    bool is_starved = false;          // see is_starvation()
    bool is_overworked = false;       // either host is, so any handshake may take seconds
    bool is_only_overworked = false;  // and nothing shows that the link is congested
    uint64_t pages_missing = 0;       // of a guest that has been handed over
    bool is_down = false;             // it has been given up, and has not dialled again
  };
  struct PingProbe {
    LaneId probe;
    wire::LaneMessage::Ping ping;
  };
  using Effect = std::variant<DialProbe, PingProbe, CloseProbe>;
  using Effects = std::vector<Effect>;
  struct Choice {
    LaneId probe;
    Path path;
    bool planned;  // the channel works, but this path is better, or may be faster
    size_t padding;
  };

  // Probes that are under way are dropped if the addresses differ. `fallback` may be empty.
  void set_addresses(const std::string& main, const std::string& fallback);
  // Replaces the forwarders, but for the one that the channel goes through.
  void set_forwarders(const google::protobuf::RepeatedPtrField<wire::Forwarder>& named);
  wire::Orders::Route route() const;
  Endpoint endpoint(Path path) const;

  // The source was pinged or dialled. The wait counts from the first time since it last answered.
  void on_asked(Time now);
  // Something other than a heartbeat has arrived on a lane of the channel, in whole or in part.
  void on_heard(uint32_t lane, Time now);
  // The channel's own dial got as far as TCP's handshake, was turned away, or got all the way.
  void on_dial_connected(Time now);
  void on_dial_failed();
  void on_dial_done();
  // Pages have been installed, or the wait for them starts afresh.
  void on_progress(Time now) { progress_at_ = now; }
  Time progress_at() const { return progress_at_; }
  // Bulk lanes keep failing beside a sound urgent lane. No probe would show that, since probes are
  // marked as urgent. So small segments are taken on suspicion, for a while.
  void on_bulk_lost(Time now);
  bool unanswered() const { return asked_at_.has_value(); }

  bool wants(LaneId probe) const;
  void on_probe_connected(LaneId probe, Time now);
  void on_probe_up(LaneId probe, Time now, size_t padding = kMostPaddingBytes);
  void on_probe_frame(LaneId probe, const wire::LaneMessage& message, Time now);
  void on_probe_failed(LaneId probe, Time now);

  Effects poll(const Channel& channel, Time now);
  // The probe that should become the next epoch's urgent lane, as of the last poll.
  std::optional<Choice> choice(Time now) const;
  // As of the last poll, a probe is under way that a channel which is down should wait for.
  bool has_stand_in() const;
  void take(const Choice& choice, Time now);
  // The first moment after `now` at which poll() or choice() may change.
  Time deadline(Time now) const;

  Path path() const { return path_; }
  // See MigrationReport.
  uint32_t trickles(Time now) const;
  // Connections open, and then nothing of full size gets through.
  bool stalls(Time now) const;

 private:
  struct Probe {
    LaneId id;
    size_t padding = kMostPaddingBytes;
    std::optional<Time> connected_at;
    std::optional<Time> waiting_since;  // for its handshake, or for a pong
    std::optional<Time> proved_at;      // by its latest pong
    Time trusted_at;
    Time steady_since;
  };
  struct Candidate {
    Path path;
    std::optional<Probe> probe;
    Time retry_at;
    uint32_t timeouts = 0;  // in a row
  };

  // The present forwarder is relieved at its end, unless the missing pages have fallen to `goal`.
  struct Stay {
    Time ends_at;
    uint64_t goal;
  };

  bool is_refuge(Path path) const;
  bool stands_in(const Candidate& candidate) const;
  void judge_forwarder(Time now);
  Candidate* find(LaneId probe);
  bool is_congested(Path path) const;
  Duration patience(Path path) const;
  Time all_silent_since() const;
  Time overdue_at(Path path) const;
  Time doubted_at(Path path) const;
  Time wanted_at(Path path) const;
  Time forwarder_wanted_at(Path path) const;
  Time relief_wanted_at(Path path) const;
  Time next_ping_at(const Candidate& candidate) const;
  Time timeout_at(const Candidate& candidate) const;
  void remember_wait(Duration wait, Time now);
  void ping(Probe& probe, Time now);
  void drop(Candidate& candidate);

  std::array<std::string, 2> addresses_;  // by Path::fallback, like the next
  std::array<std::optional<Time>, 2> stalled_since_;
  std::array<wire::Forwarder, kMostForwarders> forwarders_;  // one with no address is absent
  std::array<Candidate, 4 + kMostForwarders> candidates_{{{{false, false}},
                                                          {{false, true}},
                                                          {{true, false}},
                                                          {{true, true}},
                                                          {{.forwarder = 1}},
                                                          {{.forwarder = 2}},
                                                          {{.forwarder = 3}}}};
  Path path_;
  uint64_t probes_ = 0;
  Effects effects_;

  Channel channel_;
  std::optional<Time> asked_at_;
  std::optional<Time> connected_at_;  // the channel's own dial, until its first answer
  bool is_prompt_ = false;            // that answer came at once, and every pong since
  Time bulk_heard_at_;
  Duration longest_wait_{};  // lately
  Time longest_wait_at_;
  uint32_t lost_probes_ = 0;   // on the present path, since it was last calm
  uint32_t lost_detours_ = 0;  // how often it has beaten the probes through forwarders, likewise
  Time troubled_at_;
  Time progress_at_;
  uint32_t returns_ = 0;  // to a better path, lately
  Time returned_at_;
  std::optional<Stay> stay_;
  std::optional<Time> size_suspected_until_;
  uint32_t reliefs_ = 0;  // of one forwarder by another, since the channel was last direct
};

}  // namespace ferry::transport
