#include "programs/qemu/enrolled/libvirts_end.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/syscall.h>

#include <array>
#include <thread>

#include "programs/qemu/enrolled/descriptors.h"
#include "programs/qemu/rendezvous.h"

namespace ferry::qemu::enrolled {
namespace {

// QEMU answers in order, so it owes nothing once it has answered one more question.
void read_all_answers(const Fd& monitor) {
  constexpr std::string_view kId = "ferry-last";
  const std::string question = R"({"execute":"query-name","id":")" + std::string(kId) + "\"}\n";
  ::fcntl(monitor.get(), F_SETFL, 0);
  if (::send(monitor.get(), question.data(), question.size(), MSG_NOSIGNAL) < 0) return;
  std::string line;
  for (char byte = 0; ::recv(monitor.get(), &byte, 1, 0) == 1;) {
    line += byte;
    if (byte != '\n') continue;
    if (line.find(kId) != std::string::npos) return;
    line.clear();
  }
}

}  // namespace

std::optional<LibvirtsEnd> LibvirtsEnd::find(const memory::ForeignRam& qemu) {
  LibvirtsEnd end;
  pid_t pid = 0;
  find_descriptor(static_cast<pid_t>(qemu.layout().pid), qemu.pidfd(), [&](const Fd& socket) {
    if (!leads_to_libvirt(socket)) return false;
    pid = peer_of(socket.get()).pid;
    end.path_ = path_of(socket, ::getsockname).value_or("");
    return true;
  });
  end.libvirtd_ = Fd(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0)));
  if (!end.libvirtd_) return std::nullopt;
  end.number_ = find_descriptor(pid, end.libvirtd_.get(), [&](const Fd& socket) {
    return path_of(socket, ::getpeername) == end.path_;
  });
  if (end.number_ < 0) return std::nullopt;
  return end;
}

Fd LibvirtsEnd::copy() const {
  Fd socket = memory::copy_descriptor_of(libvirtd_.get(), number_);
  return path_of(socket, ::getpeername) == path_ ? std::move(socket) : Fd();
}

void LibvirtsEnd::keep_until_answered(Fd copy) && {
  std::thread([libvirtd = std::move(libvirtd_), monitor = std::move(copy)] {
    // A libvirtd that stops in good order hangs up on us first, and still reads the monitor.
    std::array<pollfd, 2> ends{{{libvirtd.get(), POLLIN}, {monitor.get(), POLLRDHUP}}};
    while (::poll(ends.data(), ends.size(), -1) < 0) {
    }
    if (ends[0].revents != 0) read_all_answers(monitor);
  }).detach();
}

}  // namespace ferry::qemu::enrolled
