#include "programs/agent/retired_lanes.h"

namespace ferry::agent {
namespace {

constexpr Duration kLongestKept = 60s;
constexpr size_t kMostKept = 512;

net::Reactor::Task closer(std::weak_ptr<net::Lane> lane) {
  return [lane = std::move(lane)] {
    if (const auto open = lane.lock()) open->reset();
  };
}

}  // namespace

void RetiredLanes::take(net::Reactor& reactor, const std::shared_ptr<net::Lane>& lane,
                        std::function<void(Epoch)> on_frame) {
  lane->attach(reactor, {.on_frame = [on_frame = std::move(on_frame)](const wire::Frame& frame) {
                 on_frame(frame.epoch);
               }});
  reactor.after(kLongestKept, closer(lane));

  const MutexLock lock(mutex_);
  std::erase_if(entries_, [](const Entry& entry) { return entry.lane.expired(); });
  entries_.push_back({&reactor, lane});
  if (entries_.size() > kMostKept) {
    entries_.front().reactor->post(closer(entries_.front().lane));
    entries_.pop_front();
  }
}

void RetiredLanes::reset_all() {
  const MutexLock lock(mutex_);
  for (const Entry& entry : std::exchange(entries_, {})) entry.reactor->post(closer(entry.lane));
}

}  // namespace ferry::agent
