#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "base/units.h"
#include "core/migration/rations.h"

namespace ferry::migration {

// Whether the switches send the urgent lane's packets, which are marked DSCP EF, ahead of bulk.
enum class Priorities { kDetect, kHonoured, kIgnored };

// What the pacers of one host share, as in the Congestion Manager (RFC 3124). It counts the
// migrations that are sending, so that together they take one flow's share. It keeps what is known
// of the path to each other host, so that a new migration need not measure it again. And it holds
// the host's rations. None of this needs to survive a crash. Thread-safe.
class Budget {
 public:
  struct Knowledge {
    Duration least_round_trip = Duration::max();
    double capacity = 0;   // bytes a second, for all of this host's migrations on the path
    Time suspected_until;  // the later this is, the more signs of other traffic there have been
    bool has_priorities = false;
  };

  // One migration's place in the budget, for as long as it exists.
  class Share {
   public:
    Share(Budget& budget, std::string path);
    Share(const Share&) = delete;
    ~Share();

    struct Crowd {
      uint32_t migrations = 0;  // that are leaving the host,
      uint32_t sending = 0;     // those of them that have sent bulk lately,
      uint32_t on_path = 0;     // and those of these that share this path. Each counts this one.
    };
    Crowd crowd(Time now) const;
    Knowledge recall(Time now) const;
    // Also counts this migration as sending.
    void record(const Knowledge& knowledge, Time now);
    void change_path(std::string path);

    void on_resumed(Time now);
    void on_sample(const LaneSample& sample, Time now);
    // This migration's part of its ration, if it has one.
    std::optional<uint64_t> ration(Time now) const;
    bool is_overloaded(Time now) const;
    // As AnswerQueue::ask(). With no ration, every answer may go at once.
    std::optional<Time> ask_to_send(const AnswerQueue::Answer& answer, Time now);
    void on_receipt(uint64_t fetch);
    void leave_queue();
    // `wake` is called, on any thread and under the budget's lock, when it is worth asking again
    // sooner than ask_to_send() said.
    void set_wake(std::function<void()> wake);

    Priorities priorities() const { return budget_.priorities_; }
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
    Time sent_at_ = Time::min();
    Time heard_at_ = Time::min();
    std::function<void()> wake_;
  };

  explicit Budget(Priorities priorities = Priorities::kDetect) : priorities_(priorities) {}

  // How far the wall clock is ahead of the times that the pacers are given.
  void set_wall_clock_offset(Duration offset);
  // Whether any path is.
  bool is_rationed(Time now) const;
  bool is_overloaded(Time now) const;

 private:
  struct Entry {
    Knowledge knowledge;
    Time recorded_at;
  };

  const Priorities priorities_;
  mutable Mutex mutex_;
  std::vector<const Share*> shares_ FERRY_GUARDED_BY(mutex_);
  std::map<std::string, Entry> paths_ FERRY_GUARDED_BY(mutex_);
  Rations rations_ FERRY_GUARDED_BY(mutex_);
  Duration wall_clock_offset_ FERRY_GUARDED_BY(mutex_){};
};

}  // namespace ferry::migration
