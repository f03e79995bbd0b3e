#include "programs/agent/retired_lanes.h"

namespace ferry::agent {
namespace {

constexpr Duration kLongestKept = 60s;
constexpr Duration kKeptAfterItsMove = 1h;
constexpr size_t kMostKept = 512;

}  // namespace

void RetiredLanes::Entry::reset() const {
  reactor->post([entry = *this] {
    const auto open = entry.lane.lock();
    if (!open || open->closed()) return;
    entry.on_reset();
    open->reset();
  });
}

void RetiredLanes::take(net::Reactor& reactor, const std::shared_ptr<net::Lane>& lane) {
  lane->attach(reactor, {});
  const Entry entry{&reactor, lane};
  reactor.after(kLongestKept, [entry] { entry.reset(); });
  add(entry);
}

void RetiredLanes::take_fenced(net::Reactor& reactor, const std::shared_ptr<net::Lane>& lane,
                               Fenced fenced) {
  lane->attach(reactor, {.on_frame = [count = std::move(fenced.on_frame)](
                                         const wire::Frame& frame) { count(frame.epoch); }});
  lane->outlast_silence();
  const Entry entry{&reactor, lane, std::move(fenced.on_reset)};
  watch(entry, fenced.move_lasts, net::now() + kKeptAfterItsMove);
  add(entry);
}

void RetiredLanes::watch(const Entry& entry, const std::function<bool()>& move_lasts, Time until) {
  entry.reactor->after(kLongestKept, [=] {
    if (entry.lane.expired()) return;
    if (move_lasts()) return watch(entry, move_lasts, net::now() + kKeptAfterItsMove);
    net::now() < until ? watch(entry, move_lasts, until) : entry.reset();
  });
}

void RetiredLanes::add(const Entry& entry) {
  const MutexLock lock(mutex_);
  std::erase_if(entries_, [](const Entry& one) { return one.lane.expired(); });
  entries_.push_back(entry);
  if (entries_.size() > kMostKept) {
    entries_.front().reset();
    entries_.pop_front();
  }
}

void RetiredLanes::reset_all() {
  const MutexLock lock(mutex_);
  for (const Entry& entry : std::exchange(entries_, {})) entry.reset();
}

}  // namespace ferry::agent
