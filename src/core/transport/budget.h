#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "base/units.h"
#include "core/transport/rations.h"

namespace ferry::transport {

// What the pacers of one host share, as in the Congestion Manager (RFC 3124): its link, the least
// round trip to each other host, and its rations. None of this needs to survive a crash.
// Thread-safe.
class Budget {
 public:
  // One migration's place in the budget, for as long as it exists.
  class Share {
   public:
    Share(Budget& budget, std::string path);
    Share(const Share&) = delete;
    ~Share();

    Budget& budget() const { return budget_; }
    uint32_t migrations() const;  // that are leaving the host
    struct Part {
      uint32_t senders;  // the migrations that have sent bulk lately, with this one
      double link;       // the most that this one may send of what the host's link carries
      double most_pace;  // that it may take to send so much
    };
    struct Rates {
      double bulk = 0;
      double faults = 0;
    };
    // Tells the others that this migration is sending, and how fast.
    Part claim(Rates rates, Time now);
    void change_path(std::string path);

    void on_resumed(Time now);
    // Gives the least round trip ever seen on the path.
    Duration on_sample(const LaneSample& sample, Time now);
    // This migration's part of its ration, if it has one.
    std::optional<uint64_t> ration(Time now) const;
    bool is_overloaded(Time now) const;
    // As AnswerQueue::ask(). With no ration, every answer may go at once.
    std::optional<Time> ask_to_send(const AnswerQueue::Answer& answer, Time now);
    void on_receipt(uint64_t fetch, Time now);
    void leave_queue();
    // `wake` is called, on any thread and under the budget's lock, when it is worth asking again
    // sooner than ask_to_send() said.
    void set_wake(std::function<void()> wake);

    // The next multiple of `period` on the wall clock, which all hosts roughly agree on.
    Time next_beat(Duration period, Time now) const;

   private:
    friend class Budget;

    Rations::Limit& limit(Time now) const FERRY_REQUIRES(budget_.mutex_);
    // How many migrations its ration is divided among.
    uint32_t rationed(Time now) const FERRY_REQUIRES(budget_.mutex_);
    void wake_first(const AnswerQueue& queue) const;
    void leave_path() FERRY_REQUIRES(budget_.mutex_);

    Budget& budget_;
    // Under the budget's lock:
    std::string path_;
    Rates rates_;
    Time sent_at_ = Time::min();
    Time heard_at_ = Time::min();
    std::function<void()> wake_;
  };

  // `link_mbit` is the speed of the host's link, or 0 if that is unknown.
  explicit Budget(uint32_t link_mbit = 0);

  // How far the wall clock is ahead of the times that the pacers are given.
  void set_wall_clock_offset(Duration offset);
  // How many bulk lanes it takes to fill the host's link, on a path of this round trip.
  uint32_t lanes_to_fill(Duration round_trip) const;
  // Whether any path is.
  bool is_rationed(Time now) const;
  bool is_overloaded(Time now) const;
  bool is_starved(Time now) const;  // see is_starvation()

 private:
  const double link_;
  mutable Mutex mutex_;
  std::vector<const Share*> shares_ FERRY_GUARDED_BY(mutex_);
  std::map<std::string, Duration> least_round_trips_ FERRY_GUARDED_BY(mutex_);
  Rations rations_ FERRY_GUARDED_BY(mutex_);
  Duration wall_clock_offset_ FERRY_GUARDED_BY(mutex_){};
};

}  // namespace ferry::transport
