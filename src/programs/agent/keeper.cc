#include "programs/agent/keeper.h"

#include <fcntl.h>
#include <google/protobuf/wrappers.pb.h>
#include <sys/prctl.h>

#include <array>
#include <csignal>

#include "wire/packet.h"

namespace ferry::agent {
namespace {

// Any other key is a number, a space and a name, since a name may be used again.
constexpr const char* kListener = "listener";

// A packet without a descriptor drops its key.
void send(const Fd& socket, const std::string& key, int fd = -1) {
  google::protobuf::StringValue message;
  message.set_value(key);
  std::ignore = wire::send_packet(socket.get(), message, {&fd, fd < 0 ? 0U : 1U});
}

std::map<std::string, Fd> receive_all(const Fd& socket) {
  std::map<std::string, Fd> held;
  google::protobuf::StringValue key;
  std::vector<Fd> fds;
  while (wire::receive_packet(socket.get(), key, &fds) == wire::Transfer::kDone) {
    fds.empty() ? void(held.erase(key.value())) : void(held[key.value()] = std::move(fds[0]));
  }
  return held;
}

[[noreturn]] void serve(const Fd& agent) {
  ::prctl(PR_SET_NAME, "ferry-keeper");
  ::close_range(0, agent.get() - 1, 0);
  ::close_range(agent.get() + 1, ~0U, 0);
  std::map<std::string, Fd> held = receive_all(agent);
  if (const auto listener = held.extract(kListener); listener && !held.empty()) {
    const Fd next(::accept(listener.mapped().get(), nullptr, nullptr));
    for (const auto& [key, fd] : held) send(next, key, fd.get());
  }
  std::_Exit(0);
}

}  // namespace

Keeper::Keeper() {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) return;
  socket_ = Fd(ends[0]);
  const Fd theirs(ends[1]);
  if (::fork() == 0) {
    sigset_t none;
    ::sigemptyset(&none);
    ::pthread_sigmask(SIG_SETMASK, &none, nullptr);
    serve(theirs);
  }
  ::fcntl(socket_.get(), F_SETFL, O_NONBLOCK);
}

void Keeper::take_over(const std::filesystem::path& socket_path) {
  if (const Result<Fd> last = wire::connect_to_path(socket_path)) {
    const timeval patience{.tv_sec = 1};
    ::setsockopt(last->get(), SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);
    for (const auto& [key, fd] : receive_all(*last)) {
      const std::string name = key.substr(key.find(' ') + 1);
      unclaimed_[name] = keep(name, fd.get());
    }
  }
  if (const Result<Fd> listener = wire::listen_on_path(socket_path)) {
    send(socket_, kListener, listener->get());
  }
}

Keeper::Kept Keeper::claim(const std::string& name) { return std::move(unclaimed_[name]); }

Keeper::Kept Keeper::keep(const std::string& name, int fd) {
  auto copy = std::make_unique<Fd>(::fcntl(fd, F_DUPFD_CLOEXEC, 0));
  if (!*copy) return nullptr;
  const std::string key = std::to_string(++last_number_) + " " + name;
  send(socket_, key, fd);
  return {copy.release(), [this, key](const Fd* unused) {
            send(socket_, key);
            delete unused;
          }};
}

}  // namespace ferry::agent
