#pragma once

// Protobuf messages, one to a packet, over Unix sockets that can also pass descriptors. Every
// descriptor made here is close-on-exec, and a peer's death never raises SIGPIPE.

#include <google/protobuf/message_lite.h>
#include <sys/socket.h>

#include <filesystem>
#include <span>
#include <vector>

#include "base/fd.h"
#include "base/result.h"
#include "base/units.h"

namespace ferry::wire {

constexpr size_t kMaxPacketBytes = 32 * kKiB;
constexpr size_t kMaxPacketFds = 8;

enum class Transfer {
  kDone,
  kWouldBlock,  // a non-blocking socket is not ready, or a blocking one timed out
  kClosed,      // the peer is gone
};

// The message must not encode to zero bytes, because an empty packet reads as the end of the
// stream.
Result<Transfer> send_packet(int socket, const google::protobuf::MessageLite& message,
                             std::span<const int> fds = {});

// Fails on a packet that is too large or malformed. Passed descriptors replace the contents of
// `fds`, or are closed if it is null.
Result<Transfer> receive_packet(int socket, google::protobuf::MessageLite& message,
                                std::vector<Fd>* fds = nullptr);

// `type` is as for socket(2), and may include SOCK_NONBLOCK. The path's folder may be longer than
// a socket address can hold. Listening replaces whatever is at the path.
Result<Fd> listen_on_path(const std::filesystem::path& path, int type = SOCK_SEQPACKET);
Result<Fd> connect_to_path(const std::filesystem::path& path, int type = SOCK_SEQPACKET);

}  // namespace ferry::wire
