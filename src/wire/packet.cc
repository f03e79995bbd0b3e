#include "wire/packet.h"

#include <fcntl.h>
#include <sys/un.h>

#include <array>
#include <cerrno>
#include <cstring>
#include <string>

#include "base/check.h"

namespace ferry::wire {
namespace {

struct alignas(cmsghdr) ControlBuffer {
  std::array<char, CMSG_SPACE(kMaxPacketFds * sizeof(int))> bytes{};
};

Result<Transfer> transfer_from_errno(std::string_view what) {
  if (errno == EAGAIN) return Transfer::kWouldBlock;
  if (errno == EPIPE || errno == ECONNRESET) return Transfer::kClosed;
  return fail_with_errno(what);
}

std::vector<Fd> take_fds(msghdr& header) {
  std::vector<Fd> fds;
  for (cmsghdr* part = CMSG_FIRSTHDR(&header); part != nullptr; part = CMSG_NXTHDR(&header, part)) {
    if (part->cmsg_level != SOL_SOCKET || part->cmsg_type != SCM_RIGHTS) continue;
    for (size_t at = 0; CMSG_LEN(at) < part->cmsg_len; at += sizeof(int)) {
      int fd = -1;
      // Safe: the kernel wrote whole descriptors, up to cmsg_len.
      std::memcpy(&fd, CMSG_DATA(part) + at, sizeof fd);
      fds.emplace_back(fd);
    }
  }
  return fds;
}

// Makes a socket and calls `use`, which is bind or connect, with the path's address.
Result<Fd> open_socket(const std::filesystem::path& path, int type,
                       int (*use)(int, const sockaddr*, socklen_t)) {
  sockaddr_un address{.sun_family = AF_UNIX};
  std::string name = path;
  Fd folder;
  if (name.size() >= sizeof address.sun_path && path.has_parent_path()) {
    folder = Fd(::open(path.parent_path().c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
    if (!folder) return fail_with_errno(path.string());
    name = "/proc/self/fd/" + std::to_string(folder.get()) + "/" + path.filename().string();
  }
  if (name.size() >= sizeof address.sun_path) return fail(path.string() + ": name too long");
  name.copy(address.sun_path, name.size());

  Fd socket(::socket(AF_UNIX, type | SOCK_CLOEXEC, 0));
  if (!socket || use(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0) {
    return fail_with_errno(path.string());
  }
  return socket;
}

}  // namespace

Result<Transfer> send_packet(int socket, const google::protobuf::MessageLite& message,
                             std::span<const int> fds) {
  FERRY_CHECK(fds.size() <= kMaxPacketFds);
  std::string bytes = message.SerializeAsString();
  if (bytes.empty() || bytes.size() > kMaxPacketBytes) return fail("a packet's size is wrong");

  iovec data{.iov_base = bytes.data(), .iov_len = bytes.size()};
  msghdr header{.msg_iov = &data, .msg_iovlen = 1};
  ControlBuffer control;
  if (!fds.empty()) {
    header.msg_control = control.bytes.data();
    header.msg_controllen = CMSG_SPACE(fds.size_bytes());
    cmsghdr* rights = CMSG_FIRSTHDR(&header);
    rights->cmsg_level = SOL_SOCKET;
    rights->cmsg_type = SCM_RIGHTS;
    rights->cmsg_len = CMSG_LEN(fds.size_bytes());
    // Safe: the number of descriptors was checked against what the control buffer holds.
    std::memcpy(CMSG_DATA(rights), fds.data(), fds.size_bytes());
  }
  if (TEMP_FAILURE_RETRY(::sendmsg(socket, &header, MSG_NOSIGNAL)) < 0) {
    return transfer_from_errno("sending a packet");
  }
  return Transfer::kDone;
}

Result<Transfer> receive_packet(int socket, google::protobuf::MessageLite& message,
                                std::vector<Fd>* fds) {
  std::array<char, kMaxPacketBytes> bytes;
  ControlBuffer control;
  iovec data{.iov_base = bytes.data(), .iov_len = bytes.size()};
  msghdr header{.msg_iov = &data,
                .msg_iovlen = 1,
                .msg_control = control.bytes.data(),
                .msg_controllen = control.bytes.size()};
  const ssize_t size = TEMP_FAILURE_RETRY(::recvmsg(socket, &header, MSG_CMSG_CLOEXEC));
  if (size < 0) return transfer_from_errno("receiving a packet");

  std::vector<Fd> passed = take_fds(header);
  if (size == 0) return Transfer::kClosed;
  if ((header.msg_flags & MSG_TRUNC) != 0) return fail("a packet is too large");
  if ((header.msg_flags & MSG_CTRUNC) != 0) return fail("no room for a packet's descriptors");
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(size))) {
    return fail("a packet is malformed");
  }
  if (fds != nullptr) *fds = std::move(passed);
  return Transfer::kDone;
}

Result<Fd> listen_on_path(const std::filesystem::path& path, int type) {
  ::unlink(path.c_str());
  Result<Fd> socket = open_socket(path, type, ::bind);
  if (socket && ::listen(socket->get(), SOMAXCONN) != 0) return fail_with_errno(path.string());
  return socket;
}

Result<Fd> connect_to_path(const std::filesystem::path& path, int type) {
  return open_socket(path, type, ::connect);
}

}  // namespace ferry::wire
