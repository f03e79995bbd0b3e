#include "programs/qemu/links/keeper.h"

#include <fcntl.h>
#include <google/protobuf/wrappers.pb.h>
#include <poll.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <thread>

#include "base/clock.h"
#include "programs/guest/server.h"
#include "wire/packet.h"

namespace ferry::qemu {

Result<> Keeper::start(std::vector<std::string> words, const HostSettings& host) {
  std::array ends{-1, -1};
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return fail_with_errno("can't make a socket");
  }
  const Fd input(ends[0]);
  lifeline_ = Fd(ends[1]);

  words.insert(words.begin(), "ferry-qemu");
  std::ranges::copy(host.to_arguments(), std::back_inserter(words));
  std::vector<char*> pointers(words.size() + 1);
  std::ranges::transform(words, pointers.begin(), [](std::string& word) { return word.data(); });

  posix_spawn_file_actions_t files;
  ::posix_spawn_file_actions_init(&files);
  ::posix_spawn_file_actions_adddup2(&files, input.get(), STDIN_FILENO);
  ::posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, "/dev/null", O_WRONLY, 0);
  ::posix_spawn_file_actions_adddup2(&files, STDOUT_FILENO, STDERR_FILENO);
  ::posix_spawn_file_actions_adddup2(&files, guest::kControlBlockFd, kControlBlockFd);
  ::posix_spawn_file_actions_addclosefrom_np(&files, kControlBlockFd + 1);
  posix_spawnattr_t how;
  ::posix_spawnattr_init(&how);
  ::posix_spawnattr_setflags(&how, POSIX_SPAWN_SETSID);
  // This is the same program, even if the package has been replaced since we started.
  const int error = ::posix_spawn(&pid_, "/proc/self/exe", &files, &how, pointers.data(), environ);
  ::posix_spawnattr_destroy(&how);
  ::posix_spawn_file_actions_destroy(&files);
  if (error == 0) return {};
  pid_ = 0;
  errno = error;
  return fail_with_errno("can't start a process");
}

bool Keeper::is_running() {
  if (pid_ != 0 && ::waitpid(pid_, nullptr, WNOHANG) != 0) pid_ = 0;
  return pid_ != 0;
}

// The descriptor stays open for as long as its packet is unread.
Result<> Keeper::share(const Fd& fd) const {
  google::protobuf::StringValue packet;
  packet.set_value("keep");
  if (wire::send_packet(lifeline_.get(), packet, std::array{fd.get()}) == wire::Transfer::kDone) {
    return {};
  }
  return fail("the process that looks after the domain has ended");
}

bool Keeper::dismiss() {
  if (pid_ == 0) return false;
  ::kill(pid_, SIGKILL);
  ::waitpid(std::exchange(pid_, 0), nullptr, 0);
  lifeline_ = Fd();
  return true;
}

bool Keeper::has_named_block(int fd) {
  struct stat block{};
  return ::fstat(fd, &block) == 0 && block.st_nlink > 0;
}

void Keeper::await_end_of_ferry_qemu() {
  for (pollfd closed{STDIN_FILENO, POLLHUP}; ::poll(&closed, 1, -1) != 1;) {
  }
}

// An enrolled VM outlives its ferry-qemu, so only libvirt's own word shows that the copy has ended.
std::optional<libvirt::Handle> Keeper::await_end(const HostSettings& host,
                                                 const std::string& domain, unsigned id) {
  for (;; std::this_thread::sleep_for(50ms)) {
    const Result<libvirt::Connection> connection = libvirt::connect(host.libvirt);
    for (; connection; std::this_thread::sleep_for(5ms)) {
      libvirt::Lookup found = libvirt::look_up(connection->get(), domain);
      if (!found) break;
      if (!*found || ::virDomainGetID((*found)->get()) != id) return std::move(*found);
    }
  }
}

Fd Keeper::take_shared() {
  google::protobuf::StringValue packet;
  std::vector<Fd> shared;
  std::ignore = wire::receive_packet(STDIN_FILENO, packet, &shared);
  return shared.empty() ? Fd() : std::move(shared.front());
}

}  // namespace ferry::qemu
