#include "programs/qemu/writes/log_socket.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

namespace ferry::qemu {
namespace {

TEST(LogSocket, AWriterFailsAndDoesNotWaitForEverIfNobodyReads) {
  const LogSocket socket = LogSocket::open().value();
  const std::string bytes(kMiB, 'x');
  while (::send(socket.writing_end.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL) > 0) {
  }
  EXPECT_TRUE(errno == ETIMEDOUT || errno == EPIPE) << errno;
}

}  // namespace
}  // namespace ferry::qemu
