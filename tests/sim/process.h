#pragma once

#include <vector>

#include "base/scheduler.h"

namespace ferry::sim {

using Task = Scheduler::Task;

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
