#include "programs/agent/retired_lanes.h"

namespace ferry::agent {
namespace {

constexpr Duration kLongestKept = 60s;
constexpr Duration kKeptAfterItsMove = 1h;
constexpr Duration kLookInterval = 3s;
constexpr int kLooksUntilHung = 3;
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
  watch(entry, fenced.move, net::now() + kKeptAfterItsMove);
  add(entry);
}

void RetiredLanes::watch(const Entry& entry, const std::function<Move()>& move, Time until) {
  entry.reactor->after(kLookInterval, [=] {
    if (entry.lane.expired()) return;
    const Move state = move();
    if (*entry.outlived < kLooksUntilHung) {
      *entry.outlived = state == Move::kConnected ? *entry.outlived + 1 : 0;
    }
    if (state != Move::kEnded) return watch(entry, move, net::now() + kKeptAfterItsMove);
    net::now() < until ? watch(entry, move, until) : entry.reset();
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
  for (const Entry& entry : std::exchange(entries_, {})) {
    *entry.outlived < kLooksUntilHung ? entry.reset() : entries_.push_back(entry);
  }
}

}  // namespace ferry::agent
