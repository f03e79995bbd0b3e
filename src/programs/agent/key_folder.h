#pragma once

#include <filesystem>
#include <set>

#include "base/latest.h"
#include "io/net/controller_link.h"
#include "io/net/reactor.h"

namespace ferry::agent {

// Keeps the host's certificate and authorities up to date with what its leader offers. It has a
// thread of its own, since it waits for the disk. docs/security.md has the procedures.
class KeyFolder {
 public:
  // `link` is null on a host that has no controllers.
  KeyFolder(std::filesystem::path folder, net::Credentials& credentials,
            Latest<std::set<std::string>>& revoked, net::ControllerLink* link);

  // Reads the folder again, after an operator has changed it.
  void reload();

 private:
  void on_offer(wire::KeyOffer offer);
  Result<> install(const wire::KeyOffer& offer);
  void tell_leader();

  const std::filesystem::path folder_;
  net::Credentials& credentials_;
  Latest<std::set<std::string>>& revoked_;
  net::ControllerLink* const link_;
  net::Reactor thread_{"keys"};
};

}  // namespace ferry::agent
