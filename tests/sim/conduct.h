// Checks that leaders keep to the operator's limits: a roll's canary and halts, and a budget.
#pragma once

#include <set>

#include "core/fleet/cell.h"

namespace ferry::sim {

class Machine;
struct World;

class Conduct {
 public:
  // Decides at random whether this run has a budget, which then covers every guest.
  explicit Conduct(World& world);

  api::Rules rules() const;  // with the policies

  // A job may have been resumed in an event that died with the last leader.
  void on_new_leader(const fleet::Cell& leader);
  // Checks each batch of effects that the true leader hands out.
  void on_effects(const fleet::Cell& leader, const fleet::Effects& effects);
  // Stops checking: a store that goes back forgets halts, and moves on hosts that are silent.
  void on_amnesia() { amnesia_ = true; }
  void on_commit() const;
  void on_reboot_for_patch(const Machine& host) const;

 private:
  World& world_;
  api::Rules rules_;
  std::set<std::string> paused_;  // jobs, by the events
  bool amnesia_ = false;
};

}  // namespace ferry::sim
