#pragma once

#include "tests/sim/controller.h"

namespace ferry::sim {

// The person at the API. While faults are injected it gives commands at random; afterwards it does
// only what the runbook says.
class Operator {
 public:
  explicit Operator(World& world);

  void begin() { tick(); }
  void on_event(const api::Event& event);
  // Puts every host back in service. True once the leader shows them so, and they are.
  bool reopen_hosts();
  // Empties a host that has a guest, if there is one. Gives the job's id.
  std::string order_last_job();

 private:
  void tick();
  void follow_runbook(const fleet::Cell& cell);
  void settle_conflicts(const fleet::Cell& cell);
  void confirm_guests_with_orphans(const fleet::Cell& cell);
  void settle_presumptions(const fleet::Cell& cell);
  void meddle(const fleet::Cell& cell);
  void meddle_with_guests(const fleet::Cell& cell);
  void submit_some_job(const fleet::Cell& cell);
  void reboot(Machine& host);
  void declare_dead(const api::Host& host);
  void delete_vm(const api::Vm& vm);
  api::Command submission(const api::JobRequest& request);
  void send(const api::Command& command);

  World& world_;
  const bool careless_;  // declares hosts dead that are only silent
  const bool hasty_;     // declares dead hosts at once, though they may soon reboot
  const uint64_t meddle_percent_;
  uint64_t names_ = 0;
  std::vector<api::Command> outbox_;
  std::optional<api::Command> last_job_;  // repeated until a leader has it
};

}  // namespace ferry::sim
