#include "programs/guest/sandbox.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <array>
#include <csignal>

#include "base/check.h"

namespace ferry::guest {
namespace {

[[noreturn]] void try_to_escape() {
  constexpr size_t kBytes = 4096;
  const int image = ::memfd_create("image", 0);
  FERRY_CHECK(::ftruncate(image, kBytes) == 0);
  void* memory = ::mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_SHARED, image, 0);
  FERRY_CHECK(memory != MAP_FAILED);
  const std::string path = "/proc/self/fd/" + std::to_string(image);
  const int read_only = ::open(path.c_str(), O_RDONLY);
  const pid_t parent = ::getppid();
  const auto refused = [](int64_t result) { return result < 0 && errno == EPERM; };

  FERRY_CHECK(enter_sandbox(std::array{STDERR_FILENO}).has_value());
  FERRY_CHECK(refused(::open(path.c_str(), O_RDWR)));
  FERRY_CHECK(::mmap(nullptr, kBytes, PROT_WRITE, MAP_SHARED, read_only, 0) == MAP_FAILED);
  FERRY_CHECK(refused(::ftruncate(image, 0)));
  FERRY_CHECK(refused(::write(image, "x", 1)));
  FERRY_CHECK(refused(::fallocate(image, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, kBytes)));
  FERRY_CHECK(refused(::madvise(memory, kBytes, MADV_REMOVE)));
  FERRY_CHECK(refused(::socket(AF_UNIX, SOCK_STREAM, 0)));
  FERRY_CHECK(refused(::kill(parent, 0)));
  FERRY_CHECK(refused(::tgkill(parent, parent, 0)));
  ::syscall(SYS_exit_group, 0);  // a sanitizer's work at exit would be refused
  __builtin_unreachable();
}

TEST(SandboxDeathTest, LeavesNoWayOut) {
  EXPECT_EXIT(try_to_escape(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace ferry::guest
