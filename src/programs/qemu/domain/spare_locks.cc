#include "programs/qemu/domain/spare_locks.h"

#include <fcntl.h>
#include <google/protobuf/wrappers.pb.h>
#include <poll.h>

#include <array>

#include "programs/guest/server.h"
#include "programs/qemu/links/rendezvous.h"
#include "wire/packet.h"

namespace ferry::qemu {
namespace {

constexpr const char* kPlace = "lock/spares";
constexpr int kLookIntervalMs = 10;
constexpr int kPatienceForCallerMs = 1000;

Fd make_socket() { return Fd(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0)); }

bool is_ours(const Fd& socket) { return peer_of(socket.get()).uid == ::geteuid(); }

}  // namespace

void SpareLocks::deposit(const std::string& domain, const Fd& connection) {
  const Fd socket = make_socket();
  const sockaddr_un address = rendezvous_for(kPlace);
  if (::connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 ||
      !is_ours(socket)) {
    return;
  }
  google::protobuf::StringValue name;
  name.set_value(domain);
  std::ignore =
      wire::send_packet(socket.get(), name, std::array{connection.get(), guest::kControlBlockFd});
}

void SpareLocks::serve() {
  const Fd listener = make_socket();
  const sockaddr_un address = rendezvous_for(kPlace);
  // The last agent's process may have yet to end.
  while (::bind(listener.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    if (errno != EADDRINUSE) return;
    ::poll(nullptr, 0, kPatienceForCallerMs);
  }
  if (::listen(listener.get(), SOMAXCONN) != 0) return;
  for (bool holds_any = false;;) {
    pollfd called{listener.get(), POLLIN};
    if (::poll(&called, 1, holds_any ? kLookIntervalMs : -1) == 1) {
      take(Fd(::accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK)));
    }
    const MutexLock lock(mutex_);
    std::erase_if(held_, [this](const auto& each) {
      return ::access(host_.pin_of(each.first).c_str(), F_OK) != 0;
    });
    holds_any = !held_.empty();
  }
}

void SpareLocks::take(const Fd& caller) {
  pollfd readable{caller.get(), POLLIN};
  if (!is_ours(caller) || ::poll(&readable, 1, kPatienceForCallerMs) != 1) return;
  google::protobuf::StringValue name;
  std::vector<Fd> passed;
  if (!wire::receive_packet(caller.get(), name, &passed) || passed.size() != 2) return;
  const MutexLock lock(mutex_);
  held_[name.value()] = {std::move(passed[0]), std::move(passed[1])};
}

Fd SpareLocks::block_of(const std::string& domain) {
  const MutexLock lock(mutex_);
  const auto found = held_.find(domain);
  return Fd(found == held_.end() ? -1 : ::fcntl(found->second.block.get(), F_DUPFD_CLOEXEC, 0));
}

void SpareLocks::release(const std::string& domain) {
  const MutexLock lock(mutex_);
  held_.erase(domain);
}

}  // namespace ferry::qemu
