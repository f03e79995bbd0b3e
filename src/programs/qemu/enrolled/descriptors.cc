#include "programs/qemu/enrolled/descriptors.h"

#include <fmt/format.h>
#include <sys/un.h>

#include "base/files.h"
#include "io/memory/foreign_ram.h"

namespace ferry::qemu::enrolled {

uint64_t number_in_status(int64_t thread, const std::string& label) {
  const std::string status = read_file(fmt::format("/proc/{}/status", thread)).value_or("");
  const size_t at = status.find("\n" + label + ":");
  return at == std::string::npos ? 0 : std::strtoull(&status[at + label.size() + 2], nullptr, 10);
}

int find_descriptor(pid_t pid, int pidfd, const std::function<bool(const Fd&)>& is_wanted) {
  const auto count = static_cast<int>(number_in_status(pid, "FDSize"));
  for (int number = 0; number < count; ++number) {
    if (const Fd copy = memory::copy_descriptor_of(pidfd, number); copy && is_wanted(copy)) {
      return number;
    }
  }
  return -1;
}

std::optional<std::string> path_of(const Fd& socket, decltype(::getsockname) get_name) {
  sockaddr_un address{};
  socklen_t size = sizeof address - 1;
  if (get_name(socket.get(), reinterpret_cast<sockaddr*>(&address), &size) != 0 ||
      address.sun_family != AF_UNIX) {
    return std::nullopt;
  }
  return address.sun_path;
}

bool leads_to_libvirt(const Fd& socket) {
  return path_of(socket, ::getsockname).value_or("").ends_with("/monitor.sock") &&
         path_of(socket, ::getpeername);
}

}  // namespace ferry::qemu::enrolled
