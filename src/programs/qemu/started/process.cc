#include "programs/qemu/started/process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <array>
#include <csignal>
#include <cstring>
#include <ranges>
#include <thread>

#include "base/check.h"
#include "base/clock.h"
#include "base/stopped_process.h"
#include "io/memory/shared_file.h"
#include "programs/qemu/checks/host.h"
#include "programs/qemu/links/rendezvous.h"
#include "programs/qemu/messages.pb.h"
#include "wire/packet.h"

namespace ferry::qemu {
namespace {

constexpr size_t kKeptErrorBytes = kKiB;
constexpr const char* kFlashFails = "Could not update PFLASH";
constexpr Duration kTimeToFinishExiting = 200ms;

struct Ends {
  Fd ours;
  Fd theirs;
};

Ends make_socket_pair() {
  std::array ends{-1, -1};
  ::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data());
  return {Fd(ends[0]), Fd(ends[1])};
}

Ends make_pipe_to_them() {
  std::array ends{-1, -1};
  std::ignore = ::pipe2(ends.data(), O_CLOEXEC);
  return {Fd(ends[1]), Fd(ends[0])};
}

using Descriptors = std::array<Fd, preload::kDescriptors>;

// One of the library's packets. Gives its size, as recv() does.
ssize_t receive_descriptors(const Fd& library, int& error, Descriptors& received) {
  iovec bytes{&error, sizeof error};
  std::array<int, preload::kDescriptors> fds{};
  fds.fill(-1);
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof fds)> control{};
  msghdr message{.msg_iov = &bytes,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const ssize_t count = ::recvmsg(library.get(), &message, MSG_CMSG_CLOEXEC);
  if (count <= 0) return count;
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message)) {
    // Safe: the control buffer's padding may hold one descriptor too many, so this is capped.
    const size_t size = std::min<size_t>(sizeof fds, header->cmsg_len - CMSG_LEN(0));
    std::memcpy(fds.data(), CMSG_DATA(header), size);
  }
  for (size_t index = 0; index < fds.size(); ++index) received[index] = Fd(fds[index]);
  return count;
}

}  // namespace

Result<Fd> Process::listen(const VmId& domain) {
  Fd socket(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
  const sockaddr_un address = rendezvous_for(domain.value);
  if (::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 ||
      ::listen(socket.get(), 1) != 0) {
    return fail_with_errno("can't wait for the domain's QEMU");
  }
  return socket;
}

void Process::turn_away(const Fd& listener, const std::string& reason) {
  if (pollfd readable{listener.get(), POLLIN}; ::poll(&readable, 1, 0) != 1) return;
  const Fd emulator(::accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
  Equipment nothing;
  nothing.set_refusal(reason);
  std::ignore = wire::send_packet(emulator.get(), nothing);
}

CodedResult<Process::Unequipped> Process::equip(Fd emulator, pid_t pid, int image_fd, bool incoming,
                                                bool fakes_first_cont) {
  library_ = std::move(emulator);
  if (const Result<> held = hold_pidfd(pid); !held) return fail(held.error());

  Ends monitor = make_socket_pair();
  Ends lifeline = make_pipe_to_them();
  Ends errors = make_socket_pair();
  std::vector fds{image_fd, monitor.theirs.get(), lifeline.theirs.get(), errors.theirs.get()};
  const Result<Fd> fault_device = incoming ? open_fault_device() : Fd();
  if (!fault_device) return fail(fault_device.error());
  if (incoming) fds.push_back(fault_device->get());
  Equipment equipment;
  for (const wire::Region& each : regions_) equipment.add_region_bytes(each.pages() * kPageBytes);
  equipment.set_image_bytes(::lseek(image_fd, 0, SEEK_END));
  equipment.set_fakes_first_cont(fakes_first_cont);
  equipment.set_arrival_version(preload::kArrivalVersion);
  if (wire::send_packet(library_.get(), equipment, fds) != wire::Transfer::kDone) {
    return fail("can't pass descriptors to QEMU");
  }
  monitor_ = std::move(monitor.ours);
  lifeline_ = std::move(lifeline.ours);
  qemus_lifeline_ = std::move(lifeline.theirs);

  CodedResult<Unequipped, Fd> log = take_handles(incoming);
  // It may go on without the image, and then must not end with this guest.
  if (log.failed_as(Unequipped::kDidNotStart)) pidfd_ = Fd();
  if (!log) return log.failure();
  if (incoming &&
      ask_library({preload::Request::kMatchArrival, preload::kArrivalVersion}).value_or(0) != 0) {
    return fail(preload::kReplacedInArrival);
  }
  pass_errors_on(std::move(errors.ours), std::move(*log));
  return {};
}

Result<> Process::hold_pidfd(pid_t pid) {
  pid_ = pid;
  pidfd_ = Fd();
  // The agent looks for it under this number, to freeze QEMU if this process hangs.
  const Fd pidfd(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0)));
  pidfd_ = Fd(::dup3(pidfd.get(), kHypervisorPidFd, O_CLOEXEC));
  if (!pidfd_) return fail_with_errno("can't open QEMU's process");
  return {};
}

void Process::pass_errors_on(Fd errors, Fd log) {
  log_ = Fd(::fcntl(log.get(), F_DUPFD_CLOEXEC, 0));
  {
    const MutexLock lock(errors_mutex_);
    errors_.clear();  // an earlier QEMU's
    unread_errors_ = Fd(::fcntl(errors.get(), F_DUPFD_CLOEXEC, 0));
  }
  std::thread([this, from = std::move(errors), to = std::move(log)] {
    copy_errors(from, to);
  }).detach();
}

void Process::leave_spares(const VmId& domain, int monitor) {
  std::array<int, preload::kSpares> fds{};
  fds[preload::kSpareLog] = log_.get();
  fds[preload::kSpareMonitor] = monitor;
  fds[preload::kSpareLifeline] = qemus_lifeline_.get();
  {
    const MutexLock lock(errors_mutex_);
    fds[preload::kSpareErrors] = unread_errors_.get();
  }
  const sockaddr_un address = rendezvous_for(domain.value + kSuccessorSuffix);
  const std::string_view bytes(reinterpret_cast<const char*>(&address), sizeof address);
  has_spares_ = ask_library({preload::Request::kKeepSpares}, bytes, fds).value_or(EPIPE) == 0;
}

Result<> Process::take_over(const VmId& domain, const Survivor& qemu) {
  constexpr const char* kEnded = "QEMU ended";
  const auto its_pid = static_cast<pid_t>(qemu.pid);
  if (!qemu.lives() || !hold_pidfd(its_pid)) return fail(kEnded);
  const Result<Fd> listener = listen(VmId(domain.value + kSuccessorSuffix));
  if (!listener) return fail(listener.error());
  while (!library_) {
    std::array<pollfd, 2> watched{{{pidfd_.get(), POLLIN}, {listener->get(), POLLIN}}};
    if (::poll(watched.data(), watched.size(), -1) <= 0) continue;
    if (watched[0].revents != 0) return fail(kEnded);
    Fd caller(::accept4(listener->get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (caller && peer_of(caller.get()).pid == its_pid) library_ = std::move(caller);
  }
  CodedResult<Unequipped, Fd> log = take_handles(/*incoming=*/false);
  if (!log) return fail(log.error());
  handles_.page_userfault = Fd();  // with one, the VM would wait for its pages again
  int error = 0;
  Descriptors spares;
  struct stat pipe{};
  if (receive_descriptors(library_, error, spares) <= 0 ||
      ::fstat(spares[preload::kSpareLifeline].get(), &pipe) != 0 || !S_ISFIFO(pipe.st_mode)) {
    return fail("QEMU has lost its links to ferry-qemu");
  }
  qemus_lifeline_ = std::move(spares[preload::kSpareLifeline]);
  Result<Fd> lifeline = memory::reopen(qemus_lifeline_.get(), O_WRONLY | O_NONBLOCK);
  if (!lifeline) return fail(lifeline.error());
  lifeline_ = std::move(*lifeline);
  monitor_ = std::move(spares[preload::kSpareMonitor]);
  pass_errors_on(std::move(spares[preload::kSpareErrors]), std::move(*log));
  return {};
}

// Returns libvirt's log of the domain.
CodedResult<Process::Unequipped, Fd> Process::take_handles(bool incoming) {
  // A program that did not load the library would say nothing, and keep the socket open.
  constexpr int kPatienceMs = 60'000;
  pollfd readable{library_.get(), POLLIN};
  if (::poll(&readable, 1, kPatienceMs) != 1) return fail("QEMU did not load our library");

  int error = 0;
  Descriptors fds;
  const ssize_t received = receive_descriptors(library_, error, fds);
  if (received < 0) return fail_with_errno("can't hear from QEMU");
  if (received == 0) return {Unequipped::kDidNotStart, "QEMU did not start"};
  handles_ = {std::move(fds[preload::kMaps]), std::move(fds[preload::kPagemap]),
              std::move(fds[preload::kTrackingUserfault]),
              std::move(fds[preload::kSamplingUserfault]), std::move(fds[preload::kPageUserfault])};
  Fd log = std::move(fds[preload::kLog]);
  if (error != 0) return fail(fmt::format("QEMU can't use userfaultfd: {}", std::strerror(error)));
  if (incoming && !handles_.page_userfault) return fail("QEMU can't use /dev/userfaultfd");
  return log;
}

// QEMU's errors pass through here, because only root may read libvirt's log.
void Process::copy_errors(const Fd& errors, const Fd& log) {
  std::array<char, kKeptErrorBytes> bytes{};
  // They are read under the lock, so that check_flash() finds each in one place or the other.
  while (::recv(errors.get(), bytes.data(), 1, MSG_PEEK) > 0) {
    MutexLock lock(errors_mutex_);
    const ssize_t count = ::recv(errors.get(), bytes.data(), bytes.size(), MSG_DONTWAIT);
    if (count <= 0) return;
    errors_.append(bytes.data(), count);
    flash_has_failed_ |= errors_.find(kFlashFails) != std::string::npos;
    errors_.erase(0, std::max(errors_.size(), kKeptErrorBytes) - kKeptErrorBytes);
    lock.unlock();
    std::ignore = ::write(log.get(), bytes.data(), count);
  }
}

Result<> Process::check_flash() const {
  std::string unread(64 * kKiB, '\0');
  const MutexLock lock(errors_mutex_);
  const ssize_t count =
      ::recv(unread_errors_.get(), unread.data(), unread.size(), MSG_PEEK | MSG_DONTWAIT);
  unread.resize(std::max<ssize_t>(count, 0));
  if (!flash_has_failed_ && (errors_ + unread).find(kFlashFails) == std::string::npos) return {};
  return fail("QEMU can't write its UEFI variables to this host's disk");
}

Result<int> Process::ask_library(const preload::Request& request, std::string_view events,
                                 std::span<const int> fds) const {
  FERRY_CHECK(fds.size() <= size_t{preload::kSpares});
  if (events.size() > preload::kMostEventBytes) return EMSGSIZE;
  std::string packet(reinterpret_cast<const char*>(&request), sizeof request);
  packet += events;
  iovec bytes{packet.data(), packet.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(preload::kSpares * sizeof(int))> control{};
  msghdr message{.msg_iov = &bytes, .msg_iovlen = 1};
  if (!fds.empty()) {
    message.msg_control = control.data();
    message.msg_controllen = CMSG_SPACE(fds.size_bytes());
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    *header = {CMSG_LEN(fds.size_bytes()), SOL_SOCKET, SCM_RIGHTS};
    // Safe: their number has been checked.
    std::memcpy(CMSG_DATA(header), fds.data(), fds.size_bytes());
  }
  const MutexLock lock(library_mutex_);
  int error = 0;
  if (::sendmsg(library_.get(), &message, MSG_NOSIGNAL) != std::ssize(packet) ||
      ::recv(library_.get(), &error, sizeof error, 0) != sizeof error) {
    return fail("QEMU has ended");
  }
  return error;
}

Result<> Process::advise(uint64_t address, uint64_t bytes, int advice) const {
  const Result<int> error = ask_library({preload::Request::kAdvise, advice, address, bytes});
  if (!error) return fail(error.error());
  // A kernel without huge pages rejects advice about them.
  if (*error == 0 || (*error == EINVAL && advice != MADV_DONTNEED)) return {};
  return fail(fmt::format("madvise in QEMU: {}", std::strerror(*error)));
}

bool Process::ask(preload::Request::Kind kind, std::string_view events) const {
  return ask_library({kind}, events).value_or(EPIPE) == 0;
}

void Process::end() const { ::syscall(SYS_pidfd_send_signal, pidfd_.get(), SIGKILL, nullptr, 0); }

// It is O_ASYNC that has the kernel kill QEMU when the pipe closes.
void Process::tie(bool is_tied) const {
  FERRY_CHECK(::fcntl(qemus_lifeline_.get(), F_SETFL, O_NONBLOCK | (is_tied ? O_ASYNC : 0)) == 0);
}

// With the spares, QEMU would wait for somebody to read its errors.
void Process::let_go() {
  tie(false);
  ask(preload::Request::kDropSpares);
  pidfd_ = Fd();
}

bool Process::is_frozen() const { return has_a_stopped_thread(pid_); }

Result<> Process::seal_image() const {
  const Result<int> error = ask_library({preload::Request::kSealImage});
  if (!error) return fail(error.error());
  if (*error == 0) return {};
  return fail(
      fmt::format("can't take the image's descriptors from QEMU: {}", std::strerror(*error)));
}

Result<> Process::set_hearing(preload::Request::Kind hearing) const {
  const Result<int> done = ask_library({hearing});
  return done ? Result<>() : fail(done.error());
}

Result<> freeze_process(int pidfd, pid_t pid) {
  if (::syscall(SYS_pidfd_send_signal, pidfd, SIGSTOP, nullptr, 0) != 0) {
    return fail_with_errno("can't freeze QEMU");
  }
  const Time give_up_at = now() + 1s;
  while (!has_a_stopped_thread(pid)) {
    if (now() > give_up_at) return fail("QEMU has yet to stop");
    std::this_thread::sleep_for(50us);
  }
  return {};
}

void thaw_process(int pidfd) { ::syscall(SYS_pidfd_send_signal, pidfd, SIGCONT, nullptr, 0); }

std::string Process::explain_end() const {
  std::this_thread::sleep_for(kTimeToFinishExiting);
  const MutexLock lock(errors_mutex_);
  std::string explanation = "QEMU ended";
  for (const auto part : std::views::split(errors_, '\n')) {
    std::string_view line(part.begin(), part.end());
    // Each of its errors begins with the time and its own name. Other lines are only notices.
    const size_t name = line.find("qemu-system");
    if (name == std::string_view::npos) continue;
    line.remove_prefix(line.find(' ', name) + 1);
    if (!line.starts_with("warning:")) explanation += fmt::format("; {}", line);
  }
  return explanation;
}

}  // namespace ferry::qemu
