#include "programs/agent/process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <charconv>
#include <csignal>

#include "base/check.h"
#include "base/files.h"
#include "base/stopped_process.h"

// The C library's clone() under its other name, which ThreadSanitizer doesn't take for a fork.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" int __clone(int (*run)(void*), void* stack, int flags, void* argument, ...);

namespace ferry::agent {
namespace {

constexpr int kFirstInherited = 3;

struct Launch {
  const Process::Command& command;
  std::vector<char*> arguments;
  int error = 0;
};

// The child shares the agent's memory until it calls exec, as after vfork(), so it may make only
// plain system calls.
int become(void* pointer) {
  auto& launch = *static_cast<Launch*>(pointer);
  const Process::Command& command = launch.command;
  ::setsid();
  // The next agent is not its parent, so Yama would otherwise refuse it copy_descriptor().
  ::syscall(SYS_prctl, PR_SET_PTRACER, PR_SET_PTRACER_ANY, 0, 0, 0);
  std::array<char, 16> pid{};
  const char* end = std::to_chars(pid.begin(), pid.end(), ::syscall(SYS_getpid)).ptr;
  bool ready = command.pid_file < 0 ||
               ::syscall(SYS_write, command.pid_file, pid.data(), end - pid.data()) > 0;
  ready = ready && ::syscall(SYS_dup3, command.output, STDOUT_FILENO, 0) >= 0 &&
          ::syscall(SYS_dup3, STDOUT_FILENO, STDERR_FILENO, 0) >= 0;

  if (command.confinement >= 0) {
    ready = ready && ::syscall(SYS_prctl, PR_CAP_AMBIENT, PR_CAP_AMBIENT_CLEAR_ALL, 0, 0, 0) == 0 &&
            ::syscall(SYS_prctl, PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
            ::syscall(SYS_landlock_restrict_self, command.confinement, 0) == 0;
  }

  if (!command.filter.empty()) {
    const sock_fprog program{static_cast<uint16_t>(command.filter.size()),
                             const_cast<sock_filter*>(command.filter.data())};
    ready = ready && ::syscall(SYS_prctl, PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
            ::syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, 0, &program) == 0;
  }

  // First copy to a higher number any descriptor that has the number that another is to get.
  std::array<int, 8> moved{};
  const int count = static_cast<int>(command.inherited.size());
  for (int i = 0; i < count; ++i) {
    const int fd = command.inherited[i];
    const int first_spare = kFirstInherited + count;
    moved[i] = fd >= first_spare ? fd : ::fcntl(fd, F_DUPFD_CLOEXEC, first_spare);
  }
  for (int i = 0; i < count; ++i) {
    ready = ready && ::syscall(SYS_dup3, moved[i], kFirstInherited + i, 0) >= 0;
  }

  sigset_t none;
  ::sigemptyset(&none);
  ::sigprocmask(SIG_SETMASK, &none, nullptr);
  if (ready) ::execv(launch.arguments[0], launch.arguments.data());
  launch.error = errno;
  return 127;
}

}  // namespace

Result<Process> Process::spawn(const Command& command) {
  FERRY_CHECK(command.inherited.size() <= 8);
  Launch launch{command};
  for (const std::string& argument : command.arguments) {
    launch.arguments.push_back(const_cast<char*>(argument.c_str()));
  }
  launch.arguments.push_back(nullptr);

  std::vector<char> stack(size_t{64} * 1024);
  int pidfd = -1;
  const pid_t pid = ::__clone(become, stack.data() + stack.size(),
                              CLONE_VM | CLONE_VFORK | CLONE_PIDFD | SIGCHLD, &launch, &pidfd);
  if (pid < 0) return fail_with_errno("can't start a process");
  Process process{Fd(pidfd), pid};
  if (launch.error == 0) return process;
  process.reap();
  errno = launch.error;
  return fail_with_errno("can't run " + command.arguments[0]);
}

Result<std::optional<Process>> Process::find(pid_t pid) {
  Fd fd(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0)));
  if (fd) return Process(std::move(fd), pid);
  if (errno == ESRCH) return std::nullopt;
  return fail_with_errno("can't open a process");
}

// Zero for a model. A real VM's QEMU is libvirt's child, and so is not in our process's group.
pid_t Process::hypervisor() const {
  const std::string info =
      read_file(fmt::format("/proc/{}/fdinfo/{}", pid_, kHypervisorPidFd)).value_or("");
  const size_t field = info.find("\nPid:");
  return field == std::string::npos ? 0 : std::max(0, std::atoi(&info[field + sizeof "Pid:"]));
}

std::vector<Process> Process::with_hypervisor() const {
  std::vector<Process> both;
  Fd copy(::fcntl(fd(), F_DUPFD_CLOEXEC, 0));
  if (!copy || ::syscall(SYS_pidfd_send_signal, fd(), 0, nullptr, 0) != 0) return both;
  both.push_back(Process(std::move(copy), pid_));
  if (const pid_t qemu = hypervisor(); qemu != 0) {
    if (auto found = find(qemu); found && *found) both.push_back(std::move(**found));
  }
  return both;
}

// The process has just been seen to exist, so its id still names its own group.
void Process::signal_group(int signal) const {
  if (::syscall(SYS_pidfd_send_signal, fd(), 0, nullptr, 0) == 0) {
    if (const pid_t qemu = hypervisor(); qemu != 0) ::kill(qemu, signal);
    ::kill(-pid_, signal);
  }
  ::syscall(SYS_pidfd_send_signal, fd(), signal, nullptr, 0);
}

// A real VM's QEMU would otherwise run on until ferry-qemu had finished exiting.
void Process::kill() const { signal_group(SIGKILL); }

bool Process::freeze() const {
  signal_group(SIGSTOP);
  const pid_t qemu = hypervisor();
  return has_a_stopped_thread(pid_) && (qemu == 0 || has_a_stopped_thread(qemu));
}

void Process::thaw() const { signal_group(SIGCONT); }

void Process::thaw_alone() const { ::syscall(SYS_pidfd_send_signal, fd(), SIGCONT, nullptr, 0); }

Fd Process::copy_descriptor(uint64_t inode) const {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", pid_), error), end;
       !error && entry != end; entry.increment(error)) {
    std::error_code ignored;
    struct stat file{};
    if (std::filesystem::read_symlink(*entry, ignored).string().starts_with("anon_inode:") &&
        ::stat(entry->path().c_str(), &file) == 0 && file.st_ino == inode) {
      const int number = std::atoi(entry->path().filename().c_str());
      return Fd(static_cast<int>(::syscall(SYS_pidfd_getfd, fd(), number, 0)));
    }
  }
  return {};
}

int Process::fatal_signal() const {
  siginfo_t info{};
  ::waitid(P_PIDFD, fd(), &info, WEXITED | WNOHANG | WNOWAIT);
  return info.si_code == CLD_KILLED || info.si_code == CLD_DUMPED ? info.si_status : 0;
}

int Process::reap() const {
  siginfo_t info{};
  const bool exited = ::waitid(P_PIDFD, fd(), &info, WEXITED) == 0 && info.si_code == CLD_EXITED;
  return exited ? info.si_status : -1;
}

}  // namespace ferry::agent
