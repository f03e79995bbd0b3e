#pragma once

#include "agent/runtime.h"

namespace ferry::agent {

// What lasts for one boot of the host: its incarnation, the highest term seen, its service and
// its cell's roster. Kept in the run folder, which is also locked against a second agent.
class HostState {
 public:
  static Result<HostState> open(Runtime& runtime);

  // Whether a leader's orders are to be obeyed. If so, its term has been recorded.
  Result<> admit(const wire::Orders& orders);
  void set_service(wire::Orders::Service service);
  // Nothing here is needed. If the host is draining, it is safe to reboot from now on.
  void note_empty();

  // The part of a report that this knows.
  wire::Report report() const;

 private:
  HostState(Runtime& runtime, Fd lock) : runtime_(runtime), lock_(std::move(lock)) {}
  bool change(const std::function<void(wire::Report&)>& edit);

  Runtime& runtime_;
  Fd lock_;
  wire::Report state_;
  bool draining_ = false;
  uint32_t known_to_leader_ = 0;  // the size of its roster
};

}  // namespace ferry::agent
