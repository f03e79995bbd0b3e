#include "io/net/event_loop.h"

#include <algorithm>
#include <boost/asio/dispatch.hpp>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <csignal>
#include <future>
#include <random>
#include <thread>
#include <utility>
#include <vector>

#include "base/clock.h"

namespace ferry::net {

namespace asio = boost::asio;

// Background work gets as much time as other work has just had, within these bounds. A fixed turn
// would either delay other work too long, or be too rare to get through a flood on a busy loop.
constexpr Duration kShortestTurn = 5ms;
constexpr Duration kLongestTurn = 200ms;

struct EventLoop::State {
  asio::io_context context{1};
  asio::executor_work_guard<asio::io_context::executor_type> keep_running{context.get_executor()};
  std::vector<Task> background;
  std::vector<Task> continuations;
  bool background_posted = false;
  std::thread thread;

  bool has_background() const { return !background.empty() || !continuations.empty(); }

  void post_background() {
    if (!has_background() || std::exchange(background_posted, true)) return;
    asio::post(context, [this, posted = now()] {
      do_background(std::clamp<Duration>(now() - posted, kShortestTurn, kLongestTurn));
    });
  }

  void do_background(Duration turn) {
    const Time end = now() + turn;
    while (has_background() && now() < end) {
      std::vector<Task>& pile = continuations.empty() ? background : continuations;
      const Task task = std::move(pile.back());
      pile.pop_back();
      task();
    }
    background_posted = false;
    post_background();
  }
};

EventLoop::EventLoop() : state_(std::make_unique<State>()) {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  state_->thread = std::thread([this] { state_->context.run(); });
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

EventLoop::~EventLoop() {
  state_->context.stop();
  state_->thread.join();
}

void EventLoop::post(Task task) { asio::post(state_->context, std::move(task)); }

void EventLoop::dispatch(Task task) { asio::dispatch(state_->context, std::move(task)); }

void EventLoop::run_and_wait(const Task& task) {
  const auto done = std::make_shared<std::promise<void>>();
  const auto waiting = done->get_future();
  dispatch([&task, done] {
    task();
    done->set_value();
  });
  waiting.wait();
}

void EventLoop::post_background(Task task) {
  state_->background.push_back(std::move(task));
  state_->post_background();
}

void EventLoop::post_continuation(Task task) {
  state_->continuations.push_back(std::move(task));
  state_->post_background();
}

asio::io_context& EventLoop::context() { return state_->context; }

struct Timer::State {
  explicit State(asio::io_context& context) : timer(context) {}

  asio::steady_timer timer;
  // Asio can't cancel a wait that has already expired, so each wait checks that it is the last.
  uint64_t setting = 0;
};

Timer::Timer(EventLoop& loop) : state_(std::make_shared<State>(loop.context())) {}

Timer::~Timer() = default;

void Timer::after(Duration delay, EventLoop::Task task) {
  state_->timer.expires_after(delay);
  state_->timer.async_wait([weak = std::weak_ptr(state_), setting = ++state_->setting,
                            task = std::move(task)](boost::system::error_code) {
    const auto state = weak.lock();
    if (state && state->setting == setting) task();
  });
}

void Timer::every(Duration period, EventLoop::Task task) {
  const Duration past_slot = now().time_since_epoch() % (period / 8);
  after(period - past_slot, [this, period, task = std::move(task)] {
    every(period, task);
    task();
  });
}

void Timer::cancel() {
  ++state_->setting;
  state_->timer.cancel();
}

Duration jittered(Duration mean) {
  thread_local std::minstd_rand random(std::random_device{}());
  return from_seconds(to_seconds(mean) * std::uniform_real_distribution(0.5, 1.5)(random));
}

}  // namespace ferry::net
