#pragma once

#include "programs/agent/migration.h"

namespace ferry::agent {

// Tells a test when a migration reaches a hold point, and releases it when told to.
// On the host's thread only.
class HoldSocket {
 public:
  explicit HoldSocket(Runtime& runtime);

  void hold(const std::shared_ptr<Migration>& migration, migration::HoldPoint point);

 private:
  struct Held {
    std::weak_ptr<Migration> migration;
    migration::HoldPoint point;
  };

  void release(const std::string& line);

  std::shared_ptr<Fd> socket_;
  std::map<std::string, Held> held_;  // by the line that releases it
};

}  // namespace ferry::agent
