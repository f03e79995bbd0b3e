#pragma once

#include <map>
#include <random>

#include "core/forecast/figures.h"
#include "core/forecast/image.h"
#include "core/forecast/path.h"
#include "core/forecast/ramp.h"
#include "core/migration/destination.h"
#include "core/migration/source.h"

namespace ferry::forecast {

// One migration, from its order to its end. It runs the real Source and Destination, with minimal
// stand-ins for their agents and the guest. After any call that changes it, call advance().
class Move {
 public:
  struct Order {
    uint64_t pages = 0;
    api::Mode mode = api::postcopy;
    // Unless set, the two sides see a large image as fewer, larger pages, so that their maps are
    // small.
    bool exact = false;
    uint64_t seed = 0;
  };

  struct Account {
    double bytes = 0;
    double split_s = 0;
    double stall_s = 0;
    double calm_stall_s = 0;
    std::vector<double> resume_s;  // from each heal to the sides' agreeing
    std::vector<double> reconcile_bytes;
  };

  Move(const Order& order, const Figures& figures, Time now);

  // The move is prepared from the start, but sends nothing until this is called.
  void release();
  void cut(Time now, Duration length);
  void set_speed(double bytes_per_s, Time now) {
    path_.set_speed(bytes_per_s / page_bytes_, ramp_time(bytes_per_s), now);
  }

  // Does all that is due, and says when more will be.
  Time advance(Time now);

  bool is_flowing(Time now) const { return path_.is_flowing(now) && !destination_.ended(); }
  bool has_begun() const { return began_at_.has_value(); }
  bool is_split() const { return stopped_at_.has_value(); }
  // Since when the destination has been without a channel.
  std::optional<Time> paused_at() const { return paused_at_; }
  double bytes_arrived(Time now) const;
  bool ended() const { return source_.ended() && destination_.ended(); }
  const Account& account() const { return account_; }

 private:
  struct Records {
    Records(uint64_t pages, const Order& order);
    migration::SourceRecord source{};
    migration::DestinationRecord destination{};
  };

  Time sides_deadline() const { return std::min(source_.deadline(), destination_.deadline()); }
  bool only_heartbeats_are_due(Time now) const;
  void set_sides_clock(Time now);
  void poll_source(Time now);
  void poll_destination(Time now);
  void deliver_to_source(migration::Send sent, Time now);
  void deliver_to_destination(migration::Send sent);
  void connect(Time now);
  void begin_later_passes(Time now);
  void stop_guest(Time now);
  void block_guest();
  void take_note(const migration::Note& note, Time now);
  void settle_account(Time now);

  const Figures& figures_;
  const api::Mode mode_;
  const bool exact_;
  const uint64_t pages_;
  const double page_bytes_;
  std::minstd_rand random_;
  Records records_;
  Image image_;
  migration::Source source_;
  migration::Destination destination_;
  Path path_;

  Time sides_now_;
  Duration skipped_{};  // how far the two sides' clock is behind the forecast's
  Time prepared_at_;
  bool released_ = false;
  std::multimap<Time, migration::LaneId> dials_;  // keyed by the time of each lane's next try
  uint64_t awaited_page_;
  bool blocked_ = false;
  std::optional<Time> began_at_;
  Time stop_at_ = Time::max();         // when the later passes end
  std::optional<double> stale_share_;  // the share of the image that they leave to post-copy
  std::optional<Time> stopped_at_;
  Time started_at_;
  std::optional<Time> paused_at_;
  Account account_;
};

}  // namespace ferry::forecast
