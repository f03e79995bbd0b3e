#include "agent/guest_link.h"

#include "wire/packet.h"

namespace ferry::agent {

GuestLink::GuestLink(Runtime& runtime, Fd socket, std::function<void(std::string)> on_trouble)
    : runtime_(runtime), socket_(std::move(socket)), on_trouble_(std::move(on_trouble)) {}

std::shared_ptr<GuestLink> GuestLink::open(Runtime& runtime, Fd socket,
                                           std::function<void(std::string)> on_trouble) {
  auto link = std::make_shared<GuestLink>(runtime, std::move(socket), std::move(on_trouble));
  runtime.urgent.post([link] {
    link->runtime_.urgent.watch(link->socket_.get(), EPOLLIN, [link] { link->receive(); });
  });
  return link;
}

void GuestLink::attach(OnAnswer on_answer) {
  wire::GuestCommand command;
  command.mutable_attach();
  send(command, std::move(on_answer));
}

void GuestLink::stop(OnAnswer on_answer) {
  wire::GuestCommand command;
  command.mutable_stop();
  send(command, std::move(on_answer));
}

void GuestLink::resume() {
  wire::GuestCommand command;
  command.mutable_resume();
  send(command, nullptr);
}

void GuestLink::start(const std::string& state, OnAnswer on_answer) {
  wire::GuestCommand command;
  command.mutable_start()->set_state(state);
  send(command, std::move(on_answer));
}

void GuestLink::send(const wire::GuestCommand& command, OnAnswer on_answer) {
  const std::lock_guard lock(mutex_);
  awaited_.push_back(std::move(on_answer));
  // A command can't just be dropped. Hanging up makes it trouble that is reported.
  if (wire::send_packet(socket_.get(), command) != wire::Transfer::kDone) {
    ::shutdown(socket_.get(), SHUT_RDWR);
  }
}

void GuestLink::receive() {
  wire::GuestStatus status;
  std::vector<Fd> fds;
  const Result<wire::Transfer> received = wire::receive_packet(socket_.get(), status, &fds);
  if (received == wire::Transfer::kWouldBlock) return;

  std::unique_lock lock(mutex_);
  if (received == wire::Transfer::kDone && !awaited_.empty()) {
    const OnAnswer on_answer = std::move(awaited_.front());
    awaited_.pop_front();
    lock.unlock();
    if (on_answer) on_answer(status, std::move(fds));
    return;
  }
  const std::deque<OnAnswer> unanswered = std::exchange(awaited_, {});
  lock.unlock();
  if (received != wire::Transfer::kClosed) runtime_.counters.add(Counter::kBadGuestMessages);
  runtime_.urgent.forget(socket_.get());
  on_trouble_(received ? "its socket closed or spoke out of turn" : received.error());
}

}  // namespace ferry::agent
