#pragma once

#include <functional>
#include <memory>

#include "base/units.h"

namespace boost::asio {
class io_context;
}

namespace ferry::net {

// One background thread that runs tasks in order, with every signal blocked. Whatever uses a loop
// must be destroyed before the loop is.
class EventLoop {
 public:
  using Task = std::function<void()>;

  EventLoop();
  ~EventLoop();

  // All three are thread-safe. On the loop's own thread, the last two run the task at once.
  void post(Task task);
  void dispatch(Task task);
  void run_and_wait(const Task& task);

  // Queues costly work that can wait. Call it on the loop's own thread. Such work takes turns with
  // everything else, and the newest goes first, because in a flood the oldest callers have given
  // up.
  void post_background(Task task);
  // Queues a later step of background work. It goes before any new work, so that what was begun
  // gets finished.
  void post_continuation(Task task);

  boost::asio::io_context& context();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Runs one task later. Used, and destroyed while set, only on its loop's thread; once it is
// cancelled, set again or destroyed, the earlier task never runs.
class Timer {
 public:
  explicit Timer(EventLoop& loop);
  ~Timer();

  void after(Duration delay, EventLoop::Task task);
  // Each run may come up to an eighth of a period early, so that thousands of timers share a few
  // wake-ups.
  void every(Duration period, EventLoop::Task task);
  void cancel();

 private:
  struct State;
  std::shared_ptr<State> state_;
};

// Between half and one and a half times `mean`, so that many hosts don't act in step.
Duration jittered(Duration mean);

}  // namespace ferry::net
