#include "programs/qemu/started/state_collector.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include "base/files.h"

namespace ferry::qemu {
namespace {

TEST(StateCollector, AllThatWasSentIsKeptThoughTheSenderKeepsItsEndOpen) {
  std::string state;
  for (int number = 0; number < 500'000; ++number) state += std::to_string(number);
  const Fd file(::memfd_create("state", MFD_CLOEXEC));
  StateCollector collector;
  const Fd qemu = collector.start(file).value();
  ASSERT_EQ(::write(qemu.get(), state.data(), state.size()), std::ssize(state));
  ASSERT_TRUE(collector.finish());
  EXPECT_TRUE(read_file("/proc/self/fd/" + std::to_string(file.get())).value() == state);
}

}  // namespace
}  // namespace ferry::qemu
