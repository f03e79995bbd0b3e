// libferry-qemu.so. It lives in a process that is not ours, so it uses nothing but the C library.
#include "programs/qemu/preload/preload.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <pthread.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <cstdlib>
#include <cstring>
#include <string_view>

#include "programs/qemu/links/rendezvous.h"
#include "programs/qemu/preload/preload_monitor.h"
#include "programs/qemu/preload/preload_ram.h"

namespace ferry::qemu::preload {
namespace {

int socket_fd = -1;
std::array<int, kSpares> spares{-1, -1, -1, -1};
sockaddr_un successor{};

// QEMU needs only its mapping. In a call on the file it could hold the file's lock for ever, and
// the agent's threads, which serve every guest, would wait for that.
int seal_image() {
  DIR* fds = ::opendir("/proc/self/fd");
  if (fds == nullptr) return errno;
  int error = 0;
  while (const dirent* entry = ::readdir(fds)) {  // NOLINT(concurrency-mt-unsafe): our own stream
    const int fd = std::atoi(entry->d_name);
    if (!is_image(fd)) continue;
    const int mere_path = ::openat(::dirfd(fds), entry->d_name, O_PATH | O_CLOEXEC);
    if (::dup3(mere_path, fd, O_CLOEXEC) < 0) error = errno;
    ::close(mere_path);
  }
  ::closedir(fds);
  return error;
}

int drop_spares() {
  for (int& fd : spares) {
    if (fd >= 0) ::close(fd);
    fd = -1;
  }
  return 0;
}

int keep_spares(const cmsghdr* fds, std::string_view address) {
  if (fds == nullptr || fds->cmsg_len != CMSG_LEN(sizeof spares) ||
      address.size() != sizeof successor) {
    return EINVAL;
  }
  drop_spares();
  // Safe: both sizes have just been checked.
  std::memcpy(spares.data(), CMSG_DATA(fds), sizeof spares);
  std::memcpy(&successor, address.data(), sizeof successor);
  return 0;
}

int obey(const Request& request, std::string_view events, const cmsghdr* fds) {
  if (request.kind == Request::kKeepSpares) return keep_spares(fds, events);
  if (request.kind == Request::kDropSpares) return drop_spares();
  if (request.kind == Request::kSealImage) return seal_image();
  if (request.kind == Request::kMatchArrival) return request.advice == kArrivalVersion ? 0 : EPROTO;
  if (request.kind != Request::kAdvise) return obey_about_libvirt(request.kind, events);
  // Safe: ferry-qemu names only the image, a shared file, whose contents no advice of its changes.
  void* address = reinterpret_cast<void*>(request.address);  // NOLINT(performance-no-int-to-ptr)
  return ::madvise(address, request.bytes, request.advice) == 0 ? 0 : errno;
}

// Returns once that ferry-qemu has ended.
void serve_requests() {
  struct {
    Request request;
    std::array<char, kMostEventBytes> events;
  } packet{};
  constexpr ssize_t kShortest = sizeof packet.request;
  while (true) {
    iovec bytes{&packet, sizeof packet};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof spares)> control{};
    msghdr message{.msg_iov = &bytes,
                   .msg_iovlen = 1,
                   .msg_control = control.data(),
                   .msg_controllen = control.size()};
    // Not by this library's own recvmsg(), which waits while QEMU is deaf.
    const ssize_t size = ::syscall(SYS_recvmsg, socket_fd, &message, MSG_CMSG_CLOEXEC);
    if (size < kShortest) return;
    const int error = obey(packet.request, std::string_view(packet.events.data(), size - kShortest),
                           CMSG_FIRSTHDR(&message));
    ::send(socket_fd, &error, sizeof error, MSG_NOSIGNAL);
  }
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
  ::sendmsg(socket_fd, &message, MSG_NOSIGNAL);
}

// The first packet. Only ferry-qemu keeps what is opened here, so its end stops any tracking.
void send_handles(int error, int log, int page_userfault) {
  const auto checked = [&](long fd) {
    if (fd < 0 && error == 0) error = errno;
    return static_cast<int>(fd);
  };
  std::array<int, kDescriptors> fds{};
  fds[kLog] = checked(::dup(log));
  fds[kMaps] = checked(::open("/proc/self/maps", O_RDONLY | O_CLOEXEC));
  fds[kPagemap] = checked(::open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC));
  for (const Descriptor each : {kTrackingUserfault, kSamplingUserfault}) {
    fds[each] = checked(::syscall(SYS_userfaultfd, O_CLOEXEC | UFFD_USER_MODE_ONLY));
  }
  fds[kPageUserfault] = page_userfault;
  send_descriptors(error, fds.data(), fds.size() - (page_userfault < 0 ? 1 : 0));
  for (int each = 0; each < kPageUserfault; ++each) ::close(fds[each]);
}

// Anybody can listen at that address, so the successor must have the last one's user.
void call_successor() {
  constexpr useconds_t kPauseUs = 100'000;
  const uid_t user = peer_of(socket_fd).uid;
  obey_about_libvirt(Request::kReleaseLibvirt, {});
  const auto* address = reinterpret_cast<const sockaddr*>(&successor);
  do {
    ::close(socket_fd);
    ::usleep(kPauseUs);
    socket_fd = ::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0);
  } while (::connect(socket_fd, address, sizeof successor) != 0 || peer_of(socket_fd).uid != user);
  send_handles(0, spares[kSpareLog], -1);
  send_descriptors(0, spares.data(), spares.size());
}

void* serve(void* /*unused*/) {
  for (serve_requests(); spares[kSpareLog] >= 0; serve_requests()) call_successor();
  return nullptr;
}

int start_thread() {
  // QEMU takes its signals through a signalfd, which needs them blocked in every thread.
  sigset_t all;
  sigset_t before;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_SETMASK, &all, &before);
  pthread_t thread{};
  const int error = ::pthread_create(&thread, nullptr, serve, nullptr);
  ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return error;
}

__attribute__((constructor)) void introduce() {
  // NOLINTBEGIN(concurrency-mt-unsafe): there is only one thread yet
  char* numbers = ::getenv(kDescriptorsVariable);
  if (numbers == nullptr) return;
  ::unsetenv("LD_PRELOAD");
  // NOLINTEND(concurrency-mt-unsafe)
  const auto next_number = [&] { return static_cast<int>(std::strtol(numbers, &numbers, 10)); };
  socket_fd = next_number();
  const int image_error = watch_image(next_number());
  const int errors_fd = next_number();
  const int fault_device_fd = next_number();
  watch_monitor(/*is_incoming=*/fault_device_fd >= 0, /*fakes_first_cont=*/next_number() == 1);

  const int error = image_error != 0 ? image_error : start_thread();
  // Not UFFD_USER_MODE_ONLY: the kernel touches guest memory too, for KVM and for every disk read.
  // QEMU keeps this one for life, because if its last copy closed, missing pages would read as
  // zeros.
  const int page_userfault = ::ioctl(fault_device_fd, USERFAULTFD_IOC_NEW, O_CLOEXEC | O_NONBLOCK);
  ::close(fault_device_fd);
  send_handles(error, STDERR_FILENO, page_userfault);
  ::dup2(errors_fd, STDERR_FILENO);
}

}  // namespace
}  // namespace ferry::qemu::preload
