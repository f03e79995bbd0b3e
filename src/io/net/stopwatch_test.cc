#include "io/net/stopwatch.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>

#include "base/fd.h"

namespace ferry::net {
namespace {

TEST(Stopwatch, TimesEachWriteOnceAndLeavesNothingForEpoll) {
  const Fd listener(::socket(AF_INET, SOCK_STREAM, 0));
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* name = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  ASSERT_EQ(::bind(listener.get(), name, size), 0);
  ASSERT_EQ(::listen(listener.get(), 1), 0);
  ASSERT_EQ(::getsockname(listener.get(), name, &size), 0);
  const Fd sender(::socket(AF_INET, SOCK_STREAM, 0));
  ASSERT_EQ(::connect(sender.get(), name, size), 0);

  Stopwatch stopwatch(sender.get());
  stopwatch.run(true);
  pollfd stamps{.fd = sender.get()};
  for (int write = 0; write < 3; ++write) {
    ASSERT_EQ(::send(sender.get(), "page", 4, MSG_EOR), 4);
    Stopwatch::Samples samples;
    while (samples.count == 0) {
      ASSERT_EQ(::poll(&stamps, 1, 10'000), 1);
      stopwatch.collect();
      samples = stopwatch.take_samples();
    }
    EXPECT_GE(samples.quickest, 0ns);
    EXPECT_LT(samples.quickest, 10s);
    EXPECT_EQ(::poll(&stamps, 1, 0), 0);
    EXPECT_EQ(stopwatch.take_samples().count, 0U);
  }
}

}  // namespace
}  // namespace ferry::net
