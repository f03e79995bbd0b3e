#include "io/net/reactor.h"

#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <utility>

#include "base/check.h"

namespace ferry::net {
namespace {

void set_timer(int timer, Time at) {
  const Duration since_boot = at.time_since_epoch();
  const itimerspec setting{.it_value = {since_boot / 1s, (since_boot % 1s).count()}};
  ::timerfd_settime(timer, TFD_TIMER_ABSTIME, &setting, nullptr);
}

}  // namespace

Reactor::Reactor(const std::string& name, Task after_event)
    : epoll_(::epoll_create1(EPOLL_CLOEXEC)),
      wake_(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      timer_(::timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK)) {
  FERRY_CHECK(epoll_ && wake_ && timer_);
  // Edge-triggered, so that neither needs reading.
  watch(wake_.get(), EPOLLIN | EPOLLET, [this] { run_tasks(); });
  watch(timer_.get(), EPOLLIN | EPOLLET, [this] { run_tasks(); });
  std::thread([this, name, after_event = std::move(after_event)] {
    ::pthread_setname_np(::pthread_self(), name.c_str());
    run(after_event);
  }).detach();
}

void Reactor::post(Task task) {
  MutexLock lock(mutex_);
  const bool first = tasks_.empty();
  tasks_.push_back(std::move(task));
  ++unbegun_;
  lock.unlock();
  if (first) ::eventfd_write(wake_.get(), 1);
}

void Reactor::after(Duration delay, Task task) {
  const MutexLock lock(mutex_);
  const auto added = timed_tasks_.emplace(now() + delay, TimedTask{std::move(task)});
  if (added == timed_tasks_.begin()) set_timer(timer_.get(), added->first);
}

void Reactor::set_alarm(const void* owner, const std::atomic<Time>& at, Task task) {
  const MutexLock lock(mutex_);
  const Time first = timed_tasks_.empty() ? Time::max() : timed_tasks_.begin()->first;
  if (const auto earlier = alarms_.extract(owner)) timed_tasks_.erase(earlier.mapped());
  if (const Time time = at; time != Time::max()) {
    alarms_[owner] = timed_tasks_.emplace(time, TimedTask{std::move(task), owner});
  }
  if (!timed_tasks_.empty() && timed_tasks_.begin()->first != first) {
    set_timer(timer_.get(), timed_tasks_.begin()->first);
  }
}

void Reactor::run_tasks() {
  std::vector<Task> posted;
  std::vector<Task> due;
  {
    const MutexLock lock(mutex_);
    posted.swap(tasks_);
    const auto end = timed_tasks_.upper_bound(now());
    if (end != timed_tasks_.begin()) {
      for (auto timed = timed_tasks_.begin(); timed != end; ++timed) {
        due.push_back(std::move(timed->second.task));
        alarms_.erase(timed->second.owner);
      }
      timed_tasks_.erase(timed_tasks_.begin(), end);
      if (!timed_tasks_.empty()) set_timer(timer_.get(), timed_tasks_.begin()->first);
    }
  }
  for (const Task& task : posted) {
    --unbegun_;
    task();
  }
  for (const Task& task : due) task();
}

void Reactor::watch(int fd, uint32_t events, Task handler) {
  handlers_[fd] = std::make_shared<Task>(std::move(handler));
  epoll_event event{.events = events, .data = {.fd = fd}};
  ::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, fd, &event);
}

void Reactor::change(int fd, uint32_t events) {
  epoll_event event{.events = events, .data = {.fd = fd}};
  ::epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, fd, &event);
}

void Reactor::forget(int fd) {
  ::epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, fd, nullptr);
  const auto handler = handlers_.extract(fd);
}

bool Reactor::wait(epoll_event& event) {
  if (now() < poll_until_ || batch_until_ != Time::max()) {
    if (::epoll_wait(epoll_.get(), &event, 1, 0) == 1) return true;
    const Time until = std::exchange(batch_until_, Time::max());
    until == Time::max() ? std::this_thread::yield() : std::this_thread::sleep_until(until);
    return false;
  }
  return ::epoll_wait(epoll_.get(), &event, 1, -1) == 1;
}

void Reactor::run(const Task& after_event) {
  thread_id_ = std::this_thread::get_id();
  // One event at a time: a handler may close a descriptor whose number another then reuses.
  epoll_event event{};
  while (true) {
    if (!wait(event)) continue;
    (*std::shared_ptr(handlers_.at(event.data.fd)))();
    after_event();
  }
}

}  // namespace ferry::net
