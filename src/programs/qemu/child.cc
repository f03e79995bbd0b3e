#include "programs/qemu/child.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <cstring>
#include <filesystem>
#include <ranges>
#include <thread>

#include "base/clock.h"
#include "base/stopped_process.h"
#include "base/units.h"
#include "programs/qemu/confinement.h"
#include "programs/qemu/preload.h"

namespace ferry::qemu {
namespace {

constexpr int kFirstPassedFd = preload::kSocketFd;
constexpr size_t kOutputBytes = 64 * kKiB;
constexpr int kMsToFinishExiting = 200;
constexpr const char* kLibraryName = "libferry-qemu.so";

Result<std::pair<Fd, Fd>> make_socket_pair(int type) {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, type | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return fail_with_errno("can't make a socket");
  }
  return std::pair(Fd(ends[0]), Fd(ends[1]));
}

// The library is beside this program in a build, and in ../lib/ferry once installed.
Result<Fd> open_library() {
  std::error_code ignored;
  const auto programs = std::filesystem::read_symlink("/proc/self/exe", ignored).parent_path();
  for (const std::filesystem::path& folder : {programs, programs / "../lib/ferry"}) {
    if (Fd library{::open((folder / kLibraryName).c_str(), O_RDONLY | O_CLOEXEC)}) return library;
  }
  return fail(fmt::format("{} is not installed", kLibraryName));
}

// The file can't grow, so a guest that makes QEMU print errors for ever can't fill the host's
// memory.
Fd make_output_file() {
  Fd file(::memfd_create("qemu-output", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  const bool sealed = ::ftruncate(file.get(), kOutputBytes) == 0 &&
                      ::fcntl(file.get(), F_ADD_SEALS, F_SEAL_GROW) == 0;
  return sealed ? std::move(file) : Fd();
}

Result<> renumber(const std::vector<Fd>& fds, int output) {
  const int count = static_cast<int>(fds.size());
  bool moved = ::dup2(output, STDOUT_FILENO) >= 0 && ::dup2(output, STDERR_FILENO) >= 0;
  // Copy them all to high numbers first, as one may now have the number that another is to get.
  std::vector<int> copies;
  copies.reserve(fds.size());
  for (const Fd& fd : fds) copies.push_back(::fcntl(fd.get(), F_DUPFD, kFirstPassedFd + count));
  for (int i = 0; i < count; ++i) moved = moved && ::dup2(copies[i], kFirstPassedFd + i) >= 0;
  // Close the rest, so that QEMU gets neither the agent's socket nor the control block.
  moved = moved && ::close_range(kFirstPassedFd + count, ~0U, 0) == 0;
  return moved ? Result<>() : fail_with_errno("can't pass descriptors to QEMU");
}

std::string name_of(int fd) { return fmt::format("/proc/self/fd/{}", fd); }

}  // namespace

Child::Plan::Plan(const HostSettings& settings) : settings_(settings) {
  fds_.resize(preload::kFaultDeviceFd + 1 - kFirstPassedFd);  // spawn() fills these in
  add({settings.qemu, "-nodefaults", "-no-user-config", "-display", "none", "-sandbox",
       "on,obsolete=deny,elevateprivileges=deny,spawn=deny,resourcecontrol=deny"});
}

void Child::Plan::add(std::initializer_list<std::string> arguments) {
  arguments_.insert(arguments_.end(), arguments);
}

int Child::Plan::pass(Fd fd) {
  fds_.push_back(std::move(fd));
  return kFirstPassedFd + static_cast<int>(fds_.size()) - 1;
}

std::string Child::Plan::pass_by_name(Fd fd) {
  return name_of(named_fds_.emplace_back(pass(std::move(fd))));
}

Result<Fd> Child::Plan::add_channel(const std::string& id) {
  auto ends = make_socket_pair(SOCK_STREAM);
  if (!ends) return fail(ends.error());
  add({"-chardev", fmt::format("socket,id={},fd={}", id, pass(std::move(ends->second)))});
  return std::move(ends->first);
}

Result<Fd> Child::Plan::add_monitor() {
  Result<Fd> monitor = add_channel("monitor");
  add({"-mon", "chardev=monitor,mode=control"});
  return monitor;
}

Result<Child> Child::spawn(Plan plan, bool incoming) {
  auto library_socket = make_socket_pair(SOCK_SEQPACKET);
  if (!library_socket) return fail(library_socket.error());
  Result<Fd> library = open_library();
  if (!library) return fail(library.error());
  const Result<User> user = find_user(plan.settings_.user);
  if (!user) return fail(user.error());
  plan.fds_[preload::kSocketFd - kFirstPassedFd] = std::move(library_socket->second);
  plan.fds_[preload::kFaultDeviceFd - kFirstPassedFd] =
      Fd(::open(incoming ? "/dev/userfaultfd" : "/dev/null", O_RDWR | O_CLOEXEC));
  const std::string preload = "LD_PRELOAD=" + plan.pass_by_name(std::move(*library));

  Child child;
  child.library_ = std::move(library_socket->first);
  child.output_ = make_output_file();
  const pid_t parent = ::getpid();
  child.pid_ = child.output_ ? ::fork() : -1;
  if (child.pid_ < 0) return fail_with_errno("can't start QEMU");
  if (child.pid_ == 0) {
    Result<> ready = renumber(plan.fds_, child.output_.get());
    if (ready) ready = confine(*user, parent, plan.arguments_[0], plan.named_fds_);
    std::vector<char*> arguments;
    for (std::string& argument : plan.arguments_) arguments.push_back(argument.data());
    arguments.push_back(nullptr);
    std::array<char*, 2> environment{const_cast<char*>(preload.c_str()), nullptr};
    if (ready) ::execve(arguments[0], arguments.data(), environment.data());
    if (ready) ready = fail_with_errno("can't run " + plan.arguments_[0]);
    fmt::print(stderr, "{}\n", ready.error());
    ::_exit(1);
  }
  child.pidfd_ = Fd(static_cast<int>(::syscall(SYS_pidfd_open, child.pid_, 0)));
  plan.fds_.clear();
  if (const Result<> taken = child.take_handles(incoming); !taken) return fail(taken.error());
  return child;
}

Result<> Child::take_handles(bool incoming) {
  // A program that did not load the library would say nothing, and keep the socket open.
  constexpr int kPatienceMs = 60'000;
  pollfd readable{library_.get(), POLLIN};
  if (::poll(&readable, 1, kPatienceMs) != 1) return fail("QEMU did not load our library");

  int error = 0;
  iovec bytes{&error, sizeof error};
  std::array<int, preload::kDescriptors> fds{};
  fds.fill(-1);
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof fds)> control{};
  msghdr message{.msg_iov = &bytes,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  if (::recvmsg(library_.get(), &message, MSG_CMSG_CLOEXEC) <= 0) return fail(end_and_explain());
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message)) {
    // Safe: the control buffer's padding may hold one descriptor too many, so this is capped.
    const size_t size = std::min<size_t>(sizeof fds, header->cmsg_len - CMSG_LEN(0));
    std::memcpy(fds.data(), CMSG_DATA(header), size);
  }
  handles_ = {Fd(fds[preload::kMaps]), Fd(fds[preload::kPagemap]),
              Fd(fds[preload::kTrackingUserfault]), Fd(fds[preload::kSamplingUserfault]),
              Fd(fds[preload::kPageUserfault])};
  if (error != 0) return fail(fmt::format("QEMU can't use userfaultfd: {}", std::strerror(error)));
  if (incoming && !handles_.page_userfault) return fail("QEMU can't use /dev/userfaultfd");
  return {};
}

Result<> Child::advise(uint64_t address, uint64_t bytes, int advice) const {
  const preload::Advice request{address, bytes, advice};
  int error = 0;
  if (::send(library_.get(), &request, sizeof request, MSG_NOSIGNAL) != sizeof request ||
      ::recv(library_.get(), &error, sizeof error, 0) != sizeof error) {
    return fail("QEMU has ended");
  }
  // A kernel without huge pages rejects advice about them.
  if (error == 0 || (error == EINVAL && advice != MADV_DONTNEED)) return {};
  return fail(fmt::format("madvise in QEMU: {}", std::strerror(error)));
}

Result<> Child::freeze() const {
  ::syscall(SYS_pidfd_send_signal, exit_fd(), SIGSTOP, nullptr, 0);
  const Time give_up_at = now() + 1s;
  while (!has_a_stopped_thread(pid_)) {
    if (now() > give_up_at) return fail("QEMU has yet to stop");
    std::this_thread::sleep_for(1ms);
  }
  return {};
}

void Child::thaw() const { ::syscall(SYS_pidfd_send_signal, exit_fd(), SIGCONT, nullptr, 0); }

std::string Child::end() const {
  ::syscall(SYS_pidfd_send_signal, exit_fd(), SIGKILL, nullptr, 0);
  siginfo_t ignored{};
  ::waitid(P_PIDFD, exit_fd(), &ignored, WEXITED | WNOWAIT);

  std::string output(kOutputBytes, '\0');
  std::ignore = ::pread(output_.get(), output.data(), output.size(), 0);
  output.resize(std::strlen(output.c_str()));
  std::string errors;
  for (const auto part : std::views::split(output, '\n')) {
    std::string_view line(part.begin(), part.end());
    if (line.starts_with("qemu-system")) line.remove_prefix(line.find(' ') + 1);
    if (line.empty() || line.starts_with("warning:")) continue;
    errors += fmt::format("{}{}", errors.empty() ? "" : "; ", line);
  }
  return errors;
}

std::string Child::end_and_explain() const {
  pollfd ended{exit_fd(), POLLIN};
  ::poll(&ended, 1, kMsToFinishExiting);
  const std::string errors = end();
  siginfo_t exit{};
  ::waitid(P_PIDFD, exit_fd(), &exit, WEXITED | WNOWAIT);
  const std::string how = exit.si_code == CLD_EXITED
                              ? "QEMU ended"
                              : fmt::format("QEMU was killed by signal {}", exit.si_status);
  return errors.empty() ? how : how + ": " + errors;
}

}  // namespace ferry::qemu
