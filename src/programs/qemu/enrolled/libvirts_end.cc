#include "programs/qemu/enrolled/libvirts_end.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/syscall.h>

#include <array>
#include <thread>

#include "programs/qemu/enrolled/descriptors.h"
#include "programs/qemu/enrolled/monitor.h"
#include "programs/qemu/links/rendezvous.h"

namespace ferry::qemu::enrolled {
namespace {

void tell(const Fd& events, std::string_view name, std::string_view data) {
  const std::string line = fmt::format(R"({{"event":"{}","data":{}}})", name, data) + '\n';
  ::send(events.get(), line.data(), line.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
}

// QEMU answers in order, so it owes nothing once it has answered one more question. Gives that
// answer.
std::optional<std::string> read_all_answers(const Fd& monitor) {
  constexpr std::string_view kId = "ferry-last";
  const std::string question = R"({"execute":"query-status","id":")" + std::string(kId) + "\"}\n";
  ::fcntl(monitor.get(), F_SETFL, 0);
  if (::send(monitor.get(), question.data(), question.size(), MSG_NOSIGNAL) < 0) return {};
  std::string line;
  for (char byte = 0; ::recv(monitor.get(), &byte, 1, 0) == 1;) {
    line += byte;
    if (byte != '\n') continue;
    if (line.find(kId) != std::string::npos) return line.substr(0, line.find_first_of("\r\n"));
    line.clear();
  }
  return {};
}

}  // namespace

bool LibvirtsEnd::keep(const memory::ForeignRam& qemu, const HostSettings& host, const Fd& events) {
  pid_t pid = 0;
  std::string path;  // of the monitor
  find_descriptor(static_cast<pid_t>(qemu.layout().pid), qemu.pidfd(), [&](const Fd& socket) {
    if (!leads_to_libvirt(socket)) return false;
    pid = peer_of(socket.get()).pid;
    path = path_of(socket, ::getsockname).value_or("");
    return true;
  });
  const Fd libvirtd(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0)));
  if (!libvirtd) return false;
  tell(events, kConnectedEvent, fmt::format(R"({{"pid":{}}})", pid));
  const auto leads_to_qemu = [&](const Fd& socket) {
    return path_of(socket, ::getpeername) == path;
  };
  const Fd end = memory::copy_descriptor_of(libvirtd.get(),
                                            find_descriptor(pid, libvirtd.get(), leads_to_qemu));
  if (!leads_to_qemu(end)) return false;

  // An earlier ferry-qemu may have left a keeper, and two would read each other's answers.
  const Fd place(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const sockaddr_un address = rendezvous_for("monitor/" + std::to_string(memory::inode_of(end)));
  if (::bind(place.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    return errno == EADDRINUSE;
  }
  Keeper& keeper = keepers_.emplace_back();
  return keeper.start({kKeepersCommand}, host) && keeper.share(place) && keeper.share(libvirtd) &&
         keeper.share(events) && keeper.share(end);
}

bool LibvirtsEnd::has_lost_a_keeper() {
  return keepers_.remove_if([](Keeper& keeper) { return !keeper.is_running(); }) > 0;
}

void LibvirtsEnd::serve() {
  ::close(Keeper::kControlBlockFd);
  const Fd place = Keeper::take_shared();
  const Fd libvirtd = Keeper::take_shared();
  const Fd events = Keeper::take_shared();
  const Fd monitor = Keeper::take_shared();
  if (!monitor) return;
  std::array<pollfd, 2> ends{{{libvirtd.get(), POLLIN}, {monitor.get(), POLLRDHUP}}};
  while (::poll(ends.data(), ends.size(), -1) < 0) {
  }
  if (ends[0].revents == 0) return;
  if (const std::optional<std::string> status = read_all_answers(monitor)) {
    tell(events, kLastStatusEvent, *status);
  }
}

}  // namespace ferry::qemu::enrolled
