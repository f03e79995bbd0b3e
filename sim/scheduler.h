#pragma once

#include <functional>
#include <vector>

#include "base/units.h"

namespace ferry::sim {

using Task = std::function<void()>;

// Fake time. Tasks due at the same moment run in the order in which they were added.
class Scheduler {
 public:
  Time now() const { return now_; }
  Duration elapsed() const { return now_ - kStart; }
  void after(Duration delay, Task task);
  // There must be one.
  void run_next();

  uint64_t steps() const { return steps_; }
  // Of when every step so far ran: equal for equal runs.
  uint64_t digest() const { return digest_; }

 private:
  static constexpr Time kStart{1h};

  struct Entry {
    Time at;
    uint64_t order;
    Task task;
  };
  static bool later(const Entry& a, const Entry& b) {
    return a.at != b.at ? a.at > b.at : a.order > b.order;
  }

  Time now_ = kStart;
  std::vector<Entry> heap_;
  uint64_t added_ = 0;
  uint64_t steps_ = 0;
  uint64_t digest_ = 0;
};

// Something that can be killed, frozen, and wrong about the time.
class Process {
 public:
  explicit Process(Scheduler& scheduler) : scheduler_(scheduler) {}

  // The task is dropped if the process dies first, and waits while it is frozen.
  template <typename Callable>
  void after(Duration delay, Callable task) {
    scheduler_.after(delay, [this, life = life_, task = std::move(task)]() mutable {
      if (life != life_) return;
      frozen() ? parked_.push_back(std::move(task)) : task();
    });
  }

  void start() { alive_ = true; }
  void kill();
  // Freezes nest, and outlast a restart.
  void freeze() { ++freezes_; }
  void thaw();
  void jump_clock(Duration ahead) { skew_ += ahead; }

  bool alive() const { return alive_; }
  bool frozen() const { return freezes_ > 0; }
  uint64_t life() const { return life_; }
  Time now() const { return scheduler_.now() + skew_; }

 private:
  Scheduler& scheduler_;
  bool alive_ = false;
  uint64_t life_ = 0;
  uint32_t freezes_ = 0;
  Duration skew_{};
  std::vector<Task> parked_;
};

}  // namespace ferry::sim
