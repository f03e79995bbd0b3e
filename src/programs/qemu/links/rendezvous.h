#pragma once

#include <sys/socket.h>
#include <sys/un.h>

#include <functional>
#include <string>

namespace ferry::qemu {

constexpr const char* kStockEmulator = "/usr/bin/qemu-system-x86_64";

// The abstract socket on which a ferry-qemu waits for the ferry-emulator of its domain. Anybody can
// use such a name, so each side checks the other's user.
inline sockaddr_un rendezvous_for(const std::string& domain) {
  sockaddr_un address{.sun_family = AF_UNIX};
  constexpr size_t kRoom = sizeof address.sun_path - 1;
  std::string name = "ferry-qemu/" + domain;
  if (name.size() > kRoom)
    name = "ferry-qemu/long/" + std::to_string(std::hash<std::string>{}(domain));
  name.copy(&address.sun_path[1], kRoom);
  return address;
}

// After a domain's name, for the keeper of own_ram.h. It answers this word only to agree.
constexpr const char* kOwnRamSuffix = "+own-ram";
constexpr char kAsksForOwnRam = 'r';
// Likewise, for a ferry-qemu that takes over the QEMU of an earlier one.
constexpr const char* kSuccessorSuffix = "+successor";

// Beside libvirt's file of a domain's status, from deploy/libvirt/qemu-hook, while it is restored.
constexpr const char* kRestoringExtension = ".restoring";

inline ucred peer_of(int socket) {
  ucred peer{.uid = ~0U};
  socklen_t size = sizeof peer;
  ::getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size);
  return peer;
}

}  // namespace ferry::qemu
