// libferry-qemu.so. It lives in a process that is not ours, so it uses nothing but the C library
// and replaces none of its functions.
#include "programs/qemu/preload.h"

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <pthread.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <cstdlib>
#include <cstring>

namespace ferry::qemu::preload {
namespace {

void* follow_advice(void* /*unused*/) {
  Advice request{};
  while (::recv(kSocketFd, &request, sizeof request, 0) == sizeof request) {
    // Safe: ferry-qemu names only the image, a shared file, whose contents no advice of its
    // changes.
    void* address = reinterpret_cast<void*>(request.address);  // NOLINT(performance-no-int-to-ptr)
    const int error =
        ::madvise(address, request.bytes, static_cast<int>(request.advice)) == 0 ? 0 : errno;
    ::send(kSocketFd, &error, sizeof error, MSG_NOSIGNAL);
  }
  return nullptr;
}

int start_thread() {
  // QEMU takes its signals through a signalfd, which needs them blocked in every thread.
  sigset_t all;
  sigset_t before;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_SETMASK, &all, &before);
  pthread_t thread{};
  const int error = ::pthread_create(&thread, nullptr, follow_advice, nullptr);
  ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return error;
}

void send_descriptors(int error, const int* fds, size_t count) {
  iovec bytes{&error, sizeof error};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(kDescriptors * sizeof(int))> control{};
  msghdr message{.msg_iov = &bytes, .msg_iovlen = 1};
  if (error == 0) {
    message.msg_control = control.data();
    message.msg_controllen = CMSG_SPACE(count * sizeof(int));
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    *header = {CMSG_LEN(count * sizeof(int)), SOL_SOCKET, SCM_RIGHTS};
    // Safe: `control` has room for kDescriptors, which no caller exceeds.
    std::memcpy(CMSG_DATA(header), fds, count * sizeof(int));
  }
  ::sendmsg(kSocketFd, &message, MSG_NOSIGNAL);
}

__attribute__((constructor)) void introduce() {
  ::unsetenv("LD_PRELOAD");  // NOLINT(concurrency-mt-unsafe): there is only one thread yet
  int error = start_thread();
  const auto checked = [&](long fd) {
    if (fd < 0 && error == 0) error = errno;
    return static_cast<int>(fd);
  };
  std::array<int, kDescriptors> fds{};
  fds[kMaps] = checked(::open("/proc/self/maps", O_RDONLY | O_CLOEXEC));
  fds[kPagemap] = checked(::open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC));
  for (const Descriptor each : {kTrackingUserfault, kSamplingUserfault}) {
    fds[each] = checked(::syscall(SYS_userfaultfd, O_CLOEXEC | UFFD_USER_MODE_ONLY));
  }
  // Not UFFD_USER_MODE_ONLY: the kernel touches guest memory too, for KVM and for every disk read.
  // QEMU keeps this one for life, because if its last copy closed, missing pages would read as
  // zeros.
  fds[kPageUserfault] = ::ioctl(kFaultDeviceFd, USERFAULTFD_IOC_NEW, O_CLOEXEC | O_NONBLOCK);
  send_descriptors(error, fds.data(), fds.size() - (fds[kPageUserfault] < 0 ? 1 : 0));
  ::close(kFaultDeviceFd);
  for (int each = 0; each < kPageUserfault; ++each) ::close(fds[each]);
}

}  // namespace
}  // namespace ferry::qemu::preload
