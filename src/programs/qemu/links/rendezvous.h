#pragma once

#include <sys/socket.h>
#include <sys/un.h>

#include <string>

namespace ferry::qemu {

// The abstract socket on which a ferry-qemu waits for the ferry-emulator of its domain. Anybody can
// use such a name, so each side checks the other's user.
inline sockaddr_un rendezvous_for(const std::string& domain) {
  sockaddr_un address{.sun_family = AF_UNIX};
  ("ferry-qemu/" + domain).copy(&address.sun_path[1], sizeof address.sun_path - 1);
  return address;
}

// After a domain's name, for the keeper of own_ram.h. It answers this word only to agree.
constexpr const char* kOwnRamSuffix = "+own-ram";
constexpr char kAsksForOwnRam = 'r';

inline ucred peer_of(int socket) {
  ucred peer{.uid = ~0U};
  socklen_t size = sizeof peer;
  ::getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size);
  return peer;
}

}  // namespace ferry::qemu
