#pragma once

#include <array>
#include <bitset>
#include <optional>
#include <utility>

#include "base/units.h"
#include "core/migration/effects.h"
#include "core/migration/page_list.h"
#include "core/migration/record.h"
#include "core/transport/patience.h"
#include "wire/frame.h"

namespace ferry::migration {

using HoldPoints = std::bitset<kHoldPointNames.size()>;

struct Settings {
  Duration silence_limit = 1500ms;
  HoldPoints hold_points;
  size_t state_part_bytes = 64 * kKiB;
  size_t list_part_bytes = kMostListBytes;
  uint64_t least_protected_step_pages = 4 * kMiB / kPageBytes;  // see Precopy
};

// A reason that came from outside, made short and safe to pass on.
std::string printable(std::string_view text);

// What a source and a destination have in common: one channel of lanes under one epoch, kept alive
// by heartbeats. Every input is followed by poll(), which gives what is to be done.
// Not thread-safe.
class Side {
 public:
  Side(const Side&) = delete;
  virtual ~Side() = default;

  // Part of a frame has arrived, so the lane is slow and not silent.
  virtual void on_bytes(LaneId lane, Time now);
  virtual void on_lane_failed(LaneId lane, std::string_view reason, Time now);
  // The peer broke the protocol. This channel is closed, and the migration carries on with the
  // next.
  void on_bad_frame(LaneId lane, std::string_view reason, Time now);
  // A frame came on a lane that was fenced.
  void count_stale_frame(Epoch frame_epoch);
  // Of the current channel's urgent lane, as it connected.
  void set_round_trip(Duration round_trip) { patience_.set_round_trip(round_trip); }
  // This host is short of CPU. Call it before each poll for as long as that lasts.
  void on_overworked(Time now);
  // If either end is overworked, bulk transfer is kept to a trickle until then.
  void hold_bulk_back(Time until) { bulk_held_until_ = until; }
  void release(HoldPoint point);
  virtual void on_verdict(const wire::Orders::Verdict& verdict) = 0;
  virtual void on_guest_answer(const GuestAnswer& answer) = 0;
  virtual void on_guest_died() = 0;
  virtual void on_disk_job(DiskJob job, Time now) = 0;

  Effects poll(Time now);
  // When poll() is next needed, if nothing else happens.
  virtual Time deadline() const;

  virtual wire::MigrationReport report(Time now) const;
  const wire::MigrationSpec& spec() const { return spec_; }
  Epoch epoch() const { return Epoch(record_.epoch); }
  bool is_current(LaneId lane) const { return open_ && lane.epoch == epoch(); }
  bool is_congested(Time now) const { return patience_.is_congested(now); }
  transport::Path path() const { return path_; }
  const std::string& forwarder() const { return forwarder_; }
  bool ended() const { return ended_; }

 protected:
  static constexpr std::string_view kSilence = "silence";  // a reason to close a channel

  Side(Record& record, wire::Role role, const Settings& settings, Time now);

  bool holds_bulk_back(Time now) const {
    return now < bulk_held_until_ && patience_.is_overworked(now);
  }
  // Every later frame will say so.
  void say_there_is_no_process() { has_no_process_ = true; }
  // Does whatever the state now allows.
  virtual void advance(Time now) = 0;
  // What the source tells the destination of an overloaded path; see ration.h.
  virtual uint64_t ration(Time /*now*/) { return 0; }
  // The channel has been fenced.
  virtual void on_channel_closed(Time now) = 0;

  // Promise 3: true only if the frame has the current epoch, and came on a lane of that epoch. A
  // frame on an older lane is counted. One whose epoch is not its lane's closes the channel.
  bool admit_frame(LaneId lane, const wire::Frame& frame, Time now);

  // Records the epoch, which must be higher than any before, and starts a channel with no lanes.
  void open_channel(Epoch epoch);
  void attach_lane(uint32_t index, Time now);
  transport::Patience& patience() { return patience_; }
  const transport::Patience& patience() const { return patience_; }
  // From here on, losing the channel counts as a pause.
  void mark_established();
  void close_channel(std::string_view reason, Time now);
  // Fences a working channel in order to move to a better path. This counts as a pause only if the
  // new channel fails.
  void retire_channel(Time now);
  // Why the last channel closed, unless pages have arrived since.
  const std::string& last_failure() const { return last_failure_; }
  void forget_failure() { last_failure_.clear(); }
  void set_path(transport::Path path, const std::string& forwarder);
  // A guest is handed over only on the best path, because it is safe on the source meanwhile.
  bool may_hand_over() const;
  bool has_lane(uint32_t index) const { return open_ && lanes_[index].has_value(); }
  // The urgent lane has been silent for the usual limit, and is kept only out of patience.
  bool misses_heartbeats(Time now) const;

  // Queues a Send effect. The caller fills in its message through the reference, which is valid
  // until the next effect.
  Send& send(uint32_t lane, Time now);
  void emit(Effect effect) { effects_.push_back(std::move(effect)); }
  void note(std::string_view event, LogFields fields = {}) {
    emit(Note{event, epoch(), std::move(fields)});
  }
  // False while a test holds the migration here.
  bool passes(HoldPoint point);
  // Fills in what every outcome of this side says.
  wire::Outcome describe(wire::Outcome outcome, wire::Outcome::Result result,
                         const wire::Reason& reason, Time now) const;
  void end(wire::Outcome outcome, wire::Outcome::Result result, const wire::Reason& reason,
           Time now);

  virtual bool committed() const = 0;
  const Settings& settings() const { return settings_; }
  uint64_t image_pages() const { return spec_.vm().pages(); }

 private:
  struct Lane {
    Time heard_at;
    Time sent_at;
    // Since it was last heard: see spare().
    Time spared_until;
    bool was_overdue = false;
  };

  Duration usual_limit(uint32_t lane) const;
  Time silent_at(uint32_t lane) const;
  Time give_up_at(uint32_t lane) const;
  void spare(uint32_t index, Time now);
  void watch_lanes(Time now);
  void count_pause();

  Record& record_;
  const wire::MigrationSpec spec_;
  const wire::Role role_;
  const Settings settings_;
  transport::Patience patience_;
  bool open_ = false;
  bool ended_ = false;
  bool has_no_process_ = false;
  transport::Path path_;
  std::string forwarder_;  // the host that `path_` goes through, if any
  std::string last_failure_;
  std::array<std::optional<Lane>, kMaxLanes> lanes_;
  std::optional<Time> paused_since_;
  Time polled_at_;
  Time told_of_overwork_at_;
  Time bulk_held_until_;
  HoldPoints reached_;
  HoldPoints released_;
  Effects effects_;
};

}  // namespace ferry::migration
