// The operator's patch command. A run reboots its host up to three times, may fail, and outlives
// the leader that started it.
#pragma once

#include <functional>
#include <set>

#include "tests/sim/machine.h"

namespace ferry::sim {

class PatchCommand {
 public:
  using Done = std::function<void(const std::string& failure)>;

  // Decides at random whether this run's controllers have a patch command and a health command.
  explicit PatchCommand(World& world);

  bool exists() const { return exists_; }
  bool is_running(const Machine& host) const { return running_.contains(host.node); }
  void run(Machine& host, Done done);
  // How a run of either command ends. Empty is success.
  std::string draw_failure();

 private:
  void reboot(Machine& host, uint64_t times, const Done& done);

  World& world_;
  const bool exists_;
  std::set<Node> running_;
};

}  // namespace ferry::sim
