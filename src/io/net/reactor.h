#pragma once

#include <sys/epoll.h>

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <thread>
#include <unordered_map>
#include <vector>

#include "base/clock.h"
#include "base/fd.h"
#include "base/mutex.h"
#include "base/units.h"

namespace ferry::net {

using ferry::now;

// One thread on bare epoll, for the page path, where every wake-up and system call counts.
// It runs until the process ends: an agent has nothing to do on its way out.
class Reactor {
 public:
  using Task = std::function<void()>;

  // `after_event` is called on the reactor's thread, and may put it to sleep.
  explicit Reactor(const std::string& name, Task after_event = [] {});

  // Thread-safe.
  void post(Task task);
  void after(Duration delay, Task task);
  // Runs the task at `at`, in place of the owner's earlier alarm; never, if that is Time::max().
  // The time is read under the reactor's lock, so of racing calls the last sets the latest value.
  void set_alarm(const void* owner, const std::atomic<Time>& at, Task task);
  bool is_current() const { return std::this_thread::get_id() == thread_id_; }
  // This is the reactor's thread, and every task that was posted has begun. So the caller may do
  // at once what it would otherwise post, and overtake nothing.
  bool is_callers_turn() const { return is_current() && unbegun_ == 0; }

  // These two are for the reactor's thread only, and say how it waits once nothing is ready.
  // Polls, which costs a whole core.
  void poll_until(Time time) { poll_until_ = time; }
  // Lets events gather for that long, to be handled in one wake-up. Of several calls, the shortest
  // counts.
  void batch_for(Duration duration) { batch_until_ = std::min(batch_until_, now() + duration); }

  // On the reactor's thread only. The handler runs while the descriptor is ready, and is kept alive
  // until forget(), which must come before the descriptor is closed.
  void watch(int fd, uint32_t events, Task handler);
  void change(int fd, uint32_t events);
  void forget(int fd);

 private:
  struct TimedTask {
    Task task;
    const void* owner = nullptr;  // of an alarm
  };
  using TimedTasks = std::multimap<Time, TimedTask>;

  [[noreturn]] void run(const Task& after_event);
  bool wait(epoll_event& event);
  void run_tasks();

  Fd epoll_;
  Fd wake_;
  Fd timer_;
  std::atomic<std::thread::id> thread_id_;
  std::atomic<size_t> unbegun_ = 0;  // posted tasks
  std::unordered_map<int, std::shared_ptr<Task>> handlers_;
  Time poll_until_;
  Time batch_until_ = Time::max();

  Mutex mutex_;
  std::vector<Task> tasks_ FERRY_GUARDED_BY(mutex_);
  TimedTasks timed_tasks_ FERRY_GUARDED_BY(mutex_);
  std::unordered_map<const void*, TimedTasks::iterator> alarms_ FERRY_GUARDED_BY(mutex_);
};

}  // namespace ferry::net
