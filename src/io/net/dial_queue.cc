#include "io/net/dial_queue.h"

#include <algorithm>
#include <utility>

namespace ferry::net {
namespace {

constexpr size_t kMostHandshakes = 2;
// A peer that takes the connection and then says nothing must not hold up the rest.
constexpr Duration kLongestTurn = 250ms;
// After one dial's SYN, the next waits this long to see whether it starts a handshake.
constexpr Duration kSynGap = 2ms;

}  // namespace

void DialQueue::wait(Reactor& reactor, const std::string& address, bool is_urgent, Send send) {
  waiters_.push_back({address, is_urgent, std::move(send)});
  admit(reactor);
}

DialQueue::Turn DialQueue::begin_handshake(Reactor& reactor) {
  const Turn turn = ++turns_;
  handshakes_.insert(turn);
  reactor.after(kLongestTurn, [this, &reactor, turn] { end_handshake(reactor, turn); });
  resting_ = false;
  admit(reactor);
  return turn;
}

void DialQueue::end_handshake(Reactor& reactor, Turn turn) {
  if (handshakes_.erase(turn) > 0) admit(reactor);
}

// Urgent lanes go first, and among them the address that has waited longest for a turn.
void DialQueue::admit(Reactor& reactor) {
  while (!resting_ && handshakes_.size() < kMostHandshakes && !waiters_.empty()) {
    const auto next = std::ranges::min_element(waiters_, {}, [this](const Waiter& waiter) {
      return std::pair(!waiter.is_urgent, last_turn_[waiter.address]);
    });
    const Send send = std::move(next->send);
    last_turn_[next->address] = ++turns_;
    waiters_.erase(next);
    if (!send()) continue;
    resting_ = true;
    reactor.after(kSynGap, [this, &reactor] {
      resting_ = false;
      admit(reactor);
    });
  }
  if (waiters_.empty()) last_turn_.clear();
}

}  // namespace ferry::net
