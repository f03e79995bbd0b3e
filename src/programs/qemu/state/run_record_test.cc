#include "programs/qemu/state/run_record.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include "base/clock.h"
#include "programs/guest/memory.h"
#include "programs/guest/server.h"

namespace ferry::qemu {
namespace {

bool eventually(const std::function<bool()>& fact) {
  for (const Time give_up_at = now() + 20s; !fact(); std::this_thread::sleep_for(1ms)) {
    if (now() > give_up_at) return false;
  }
  return true;
}

// As in KVM's asynchronous page fault, the thread that waits for the page is no vCPU's.
TEST(RunRecord, AFaultOfAnotherThreadIsAStall) {
  const Fd placeholder(::fcntl(STDERR_FILENO, F_DUPFD, guest::kPageLogFd));
  const memory::PageLog log = memory::PageLog::create(1).value();
  ASSERT_EQ(::dup2(log.fd(), guest::kPageLogFd), guest::kPageLogFd);
  guest::Identity identity;
  identity.shape.pages = identity.shape.vcpus = 1;
  RunRecord record(guest::Record::create("", identity).value(), 1);

  void* page = ::mmap(nullptr, kPageBytes, PROT_READ, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  const uffdio_range range{reinterpret_cast<uint64_t>(page), kPageBytes};
  const Fd faults(static_cast<int>(::syscall(SYS_userfaultfd, UFFD_USER_MODE_ONLY)));
  ASSERT_TRUE(guest::register_image(faults.get(), range.start, range.len));
  record.on_run(unix_time());
  record.start_sampling(::getpid(), {::gettid()}, faults.get());
  const auto stall = [&](Duration ahead) { return log.stalls().mean_wait(1, unix_time() + ahead); };
  EXPECT_EQ(stall(0s), 0s);

  const std::jthread worker([page] { EXPECT_EQ(*static_cast<const char*>(page), 0); });
  EXPECT_TRUE(eventually([&] { return stall(0s) > 50ms; }));
  uffdio_zeropage arrival{.range = range};
  ::ioctl(faults.get(), UFFDIO_ZEROPAGE, &arrival);
  EXPECT_TRUE(eventually([&] { return stall(0s) == stall(1h); }));
}

}  // namespace
}  // namespace ferry::qemu
