#include "programs/qemu/started/state_collector.h"

#include <sys/socket.h>

#include <array>
#include <vector>

#include "base/units.h"

namespace ferry::qemu {
namespace {

Result<> copy(int socket, int file) {
  std::vector<char> bytes(256 * kKiB);
  while (const ssize_t count = ::read(socket, bytes.data(), bytes.size())) {
    if (count < 0 && errno == EINTR) continue;
    if (count < 0 || ::write(file, bytes.data(), count) != count) {
      return fail_with_errno("can't write the VM's state");
    }
  }
  return {};
}

}  // namespace

Result<Fd> StateCollector::start(const Fd& file) {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return fail_with_errno("can't make a socket");
  }
  socket_ = Fd(ends[0]);
  copied_ = std::async(std::launch::async, [from = ends[0], to = file.get()] {
    Result<> copied = copy(from, to);
    ::shutdown(from, SHUT_RDWR);  // after a failure, QEMU would otherwise wait for ever
    return copied;
  });
  return Fd(ends[1]);
}

Result<> StateCollector::finish() {
  if (!copied_.valid()) return {};
  ::shutdown(socket_.get(), SHUT_RD);  // what has been sent can still be read
  return copied_.get();
}

}  // namespace ferry::qemu
