#include "programs/qemu/domain/autostart_watch.h"

#include <sys/inotify.h>
#include <unistd.h>

#include <array>
#include <filesystem>
#include <utility>

namespace ferry::qemu {

AutostartWatch::AutostartWatch(const HostSettings& host, const std::string& domain)
    : link_(domain + ".xml"), events_(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC)) {
  const std::filesystem::path links = std::filesystem::path(host.libvirt_definitions) / "autostart";
  ::inotify_add_watch(events_.get(), links.c_str(), IN_CREATE);
}

bool AutostartWatch::was_turned_on() {
  alignas(inotify_event) std::array<char, 4096> bytes{};
  bool was_made = false;
  for (ssize_t size = 0; (size = ::read(events_.get(), bytes.data(), bytes.size())) > 0;) {
    for (size_t at = 0; std::cmp_less(at, size);) {
      const auto* event = reinterpret_cast<const inotify_event*>(&bytes[at]);
      was_made |= event->len > 0 && link_ == event->name;
      at += sizeof *event + event->len;
    }
  }
  return was_made;
}

}  // namespace ferry::qemu
