#include "programs/controller/services/host_command.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <future>

namespace ferry::controller {
namespace {

TEST(HostCommand, WaitsOutAShortageOfDescriptors) {
  std::promise<Result<std::string>> printed;
  std::future result = printed.get_future();
  HostCommand command("echo", 1, 60s);
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit none{0, usual.rlim_max};

  setrlimit(RLIMIT_NOFILE, &none);
  command.run({HostId("h1")}, [&](auto line) { printed.set_value(line); });
  const std::future_status meanwhile = result.wait_for(200ms);
  setrlimit(RLIMIT_NOFILE, &usual);

  EXPECT_EQ(meanwhile, std::future_status::timeout);
  EXPECT_EQ(result.get(), "h1");
}

TEST(HostCommand, DropsARunThatIsNoLongerWantedWhenItsTurnComes) {
  std::promise<void> last;
  bool wanted = true;  // all on the command's thread
  std::string ran;
  HostCommand command("sleep 0.1; echo", 1, 60s);
  command.run({HostId("a")}, [&](auto line) { ran += *line, wanted = false; });
  command.run({.host = HostId("b"), .may_start = [&] { return wanted; }},
              [&](auto line) { ran += *line; });
  command.run({HostId("c")}, [&](auto line) { ran += *line, last.set_value(); });
  last.get_future().wait();
  EXPECT_EQ(ran, "ac");
}

}  // namespace
}  // namespace ferry::controller
