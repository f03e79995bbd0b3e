#include "io/net/lane_listener.h"

namespace ferry::net {
namespace {

constexpr size_t kMostPending = 256;
constexpr Duration kTimeToIntroduce = 5s;

}  // namespace

Result<> LaneListener::listen(EventLoop& accept_loop, const std::string& address) {
  auto listener = Listener::open(accept_loop, address, [this](Fd socket) {
    reactor_.post(
        [this, shared = std::make_shared<Fd>(std::move(socket))] { admit(std::move(*shared)); });
  });
  if (!listener) return fail(listener.error());
  listeners_.push_back(std::move(*listener));
  return {};
}

void LaneListener::admit(Fd socket) {
  if (pending_count_ >= kMostPending) {
    const auto most = std::ranges::max_element(
        pending_, {}, [](const auto& entry) { return entry.second.size(); });
    expel(std::string(most->first), std::shared_ptr(most->second.front()), "too many connections");
  }
  const std::string ip = peer_ip(socket.get());
  const auto lane =
      std::make_shared<Lane>(std::move(socket), credentials_, TlsStream::End::kServer);
  pending_[ip].push_back(lane);
  ++pending_count_;

  const std::weak_ptr<Lane> weak = lane;
  const auto on_frame = [this, ip, weak](const wire::Frame& frame) {
    const auto known = weak.lock();
    remove(ip, known.get());
    handlers_.on_first_frame(known, frame);
  };
  const auto on_fault = [this, ip, weak](const Lane::Fault& fault) {
    // A dialler opens several sockets at once and closes the spares, so a plain hang-up is no
    // refusal.
    if (remove(ip, weak.lock().get()) && fault.bad_bytes) handlers_.on_refused(fault.reason);
  };
  lane->attach(reactor_, {.on_frame = on_frame, .on_fault = on_fault});
  const auto give_up = [this, ip, weak] {
    if (const auto late = weak.lock()) expel(ip, late, "no hello in time");
  };
  reactor_.after(kTimeToIntroduce, [this, give_up] {
    handlers_.is_overworked() ? reactor_.after(kTimeToIntroduce, give_up) : give_up();
  });
}

bool LaneListener::remove(const std::string& ip, const Lane* lane) {
  const auto entry = pending_.find(ip);
  if (entry == pending_.end()) return false;
  const size_t removed =
      entry->second.remove_if([&](const auto& one) { return one.get() == lane; });
  if (entry->second.empty()) pending_.erase(entry);
  pending_count_ -= removed;
  return removed > 0;
}

void LaneListener::expel(const std::string& ip, const std::shared_ptr<Lane>& lane,
                         const std::string& reason) {
  if (!remove(ip, lane.get())) return;
  lane->close();
  handlers_.on_refused(reason);
}

}  // namespace ferry::net
