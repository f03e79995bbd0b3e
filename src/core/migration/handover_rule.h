#pragma once

#include <cstdint>
#include <optional>

#include "base/units.h"

namespace ferry::migration {

constexpr uint64_t kFewDirtyPages = 8;  // post-copy brings these in one round trip

// When a pre-copy ends: once waiting can no longer lower the guest's expected loss by enough to be
// worth the time. The loss is the time that the guest's rest, its pages with no good copy, takes to
// send, and the outage that may catch it split meanwhile. A second of waiting is worth it if it
// saves the guest 50 ms.
//
// Waiting can help in two ways. The passes may be gaining on the guest. Or the path may be worse
// than usual, so that a pass says little of the guest, and a split would be dear. Trouble that has
// lasted for t seconds is taken to end, and calm that has lasted so long to break, at a rate of
// 1/t.
//
// For example, a rest of 2 s is worth 40 s of waiting for a slow link to recover. After an outage
// of 4 s, it risks 2 * 4 / t. That falls by less than 50 ms a second once t is 12.6 s.
//
// Safety doesn't depend on any of this, so a new agent starts afresh.
class HandoverRule {
 public:
  // P186: no pass is begun that would take the later passes beyond so many times the guest's data.
  static constexpr double kMostRecopied = 8;
  static constexpr double kMostRecopiedInAHurry = 0.5;
  // A first pass that leaves this share of the data has levelled off, as a later one has that
  // leaves all it copied. A guest that writes evenly is then 1.9 times as fast as its link. A
  // second pass would save about its price, and no number of them would leave under 47%.
  static constexpr double kLevelOfFirstPass = 0.55;
  // To shorten such a rest takes passes that cost the guest faults, so they must gain more.
  static constexpr Duration kBriefRest = 100ms;

  // The source's view, before each decision.
  struct Link {
    Time now;
    double pages_per_s = 0;  // at which a rest would go now; 0 if that is not known yet
    Duration round_trip{};
    uint64_t pages_that_fit = 0;  // in the stop of a whole handover
    bool is_idle = false;         // the destination has all that it was told to fetch
    bool is_congested = false;
    uint64_t pages_within_limit = UINT64_MAX;  // a guest whose rest is larger has to stay
  };
  // The end of a pass. Sizes are in pages.
  struct Outcome {
    uint64_t rest;
    double share_left;  // one less the pages that the next pass should save, for each that it sends
    uint64_t data;
    uint64_t recopied;
    bool costs_faults = false;  // however long the rest is
  };
  enum class Verdict { kHandOver, kGains, kAwaitsPath };

  static bool gains(double share_left, bool costs_faults);

  void observe(const Link& link);
  void on_sent(uint64_t pages, Time now);
  // The move has lost its path, or waits for its turn.
  void on_hindered() { pass_.was_hindered = true; }
  // The destination is back, after it was last heard at `since`.
  void on_outage(Time since, Time now);
  // A guest that is not handed over by the deadline stays. If that is near, or the move is urgent,
  // the move is in a hurry: it never waits for its path, and it has the lower bound.
  void hand_over_by(Time deadline, bool is_urgent);

  Verdict judge(const Outcome& outcome) const;
  // Whether the path alone is a reason not to split this guest now.
  bool awaits_path(const Outcome& outcome) const;
  void begin_pass(Verdict why, const Outcome& outcome);
  // A hurry has come up since this later pass began, and can't wait for its end.
  bool cuts_pass_short() const;

  const Link& link() const { return link_; }
  bool is_brief(uint64_t rest) const;
  // What the link could have sent in this pass, while it waited for the source or for a round trip.
  uint64_t idle_pages() const;
  // By on_hindered(), or by congestion for half of its time.
  // A moment of that does not spoil a long pass.
  bool pass_was_hindered() const;
  bool pass_awaits_path() const { return pass_.awaits_path; }

 private:
  struct Pass {
    std::optional<Time> began_at;
    uint64_t pages = 0;
    Duration idle{};
    Duration congested{};
    uint32_t recoveries = 0;  // of the usual rate, after a slow window
    bool was_hindered = false;
    bool awaits_path = false;  // it is made for that reason
    bool may_be_cut = false;   // it is a later pass, and not a brief one
    bool is_patient = false;   // a move in a hurry would not have begun it
  };
  struct Outage {
    Duration length;
    Time ended_at;
  };

  Duration pass_time() const { return link_.now - pass_.began_at.value_or(link_.now); }
  bool pass_was_slow() const;
  bool pass_wavered() const { return pass_.recoveries >= 2; }
  bool path_is_poor() const;
  bool is_in_a_hurry() const;
  bool is_within_bound(const Outcome& outcome) const;
  double seconds_to_send(uint64_t pages) const;

  Link link_;
  Pass pass_;
  Time deadline_ = Time::max();
  bool is_urgent_ = false;
  Duration awaited_{};  // the path, in earlier passes
  std::optional<Outage> outage_;
  // The usual rate is the best that the move has kept up for a whole window.
  double usual_pages_per_s_ = 0;
  Time window_began_at_;
  uint64_t window_pages_ = 0;
  bool last_window_was_slow_ = false;
  bool last_pass_wavered_ = false;
};

}  // namespace ferry::migration
