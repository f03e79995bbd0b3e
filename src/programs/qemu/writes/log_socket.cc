#include "programs/qemu/writes/log_socket.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

namespace ferry::qemu {
namespace {

constexpr const char* kNoLoopback = "can't connect over the loopback";
constexpr timeval kPatience{.tv_sec = 1};

sockaddr* as_any(sockaddr_in& address) { return reinterpret_cast<sockaddr*>(&address); }

template <typename Value>
bool set(const Fd& socket, int level, int option, Value value) {
  return ::setsockopt(socket.get(), level, option, &value, sizeof value) == 0;
}

}  // namespace

Result<LogSocket> LogSocket::open() {
  const Fd listener(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  Fd reading_end(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t bytes = sizeof address;
  if (::bind(listener.get(), as_any(address), bytes) != 0 || ::listen(listener.get(), 8) != 0 ||
      ::getsockname(listener.get(), as_any(address), &bytes) != 0 ||
      !set(listener, SOL_SOCKET, SO_RCVTIMEO, kPatience) ||
      !set(reading_end, SOL_SOCKET, SO_SNDTIMEO, kPatience) ||
      ::connect(reading_end.get(), as_any(address), bytes) != 0 ||
      ::getsockname(reading_end.get(), as_any(address), &bytes) != 0) {
    return fail_with_errno(kNoLoopback);
  }
  // The VM's RAM will be written there, and any process of this host could have connected first.
  sockaddr_in peer{};
  Fd writing_end;
  while (peer.sin_port != address.sin_port || peer.sin_addr.s_addr != address.sin_addr.s_addr) {
    writing_end = Fd(::accept4(listener.get(), as_any(peer), &bytes, SOCK_CLOEXEC));
    if (!writing_end) return fail_with_errno(kNoLoopback);
  }
  if (!set(writing_end, SOL_SOCKET, SO_RCVTIMEO, timeval{}) ||
      !set(writing_end, IPPROTO_TCP, TCP_NODELAY, 1) ||
      !set(writing_end, IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(kLongestUnread / 1ms))) {
    return fail_with_errno(kNoLoopback);
  }
  return LogSocket{std::move(reading_end), std::move(writing_end)};
}

}  // namespace ferry::qemu
