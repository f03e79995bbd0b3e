#pragma once

#include <optional>

#include "core/host/machine.h"

namespace ferry::host {

// What lasts for one boot of the host: its incarnation, the highest term seen and its service.
class State {
 public:
  // `saved` is what an earlier agent of this boot left. `description` gives the host's name, place,
  // size, links and patch level, which are taken afresh.
  static Result<State> open(Machine& machine, const wire::Report& description,
                            std::optional<wire::Report> saved);

  // Whether a leader's orders are to be obeyed. If so, its term has been recorded.
  Result<> admit(const wire::Orders& orders);
  void set_service(wire::Orders::Service service);
  // Tries again, if a full disk got in the way: an order that has been echoed is not repeated.
  void record_service();
  // Nothing here is needed. If the host is draining, it is safe to reboot from now on.
  void note_empty();
  // Says whether that is news.
  bool set_hypervisor(const wire::Hypervisor& hypervisor);

  const std::string& name() const { return state_.host(); }
  bool cordoned() const { return state_.cordoned(); }
  const wire::Hypervisor& hypervisor() const { return state_.hypervisor(); }
  uint64_t memory_pages() const { return state_.memory_pages(); }
  // The part of a report that this knows.
  wire::Report report() const;

 private:
  State(Machine& machine, wire::Report state);
  bool change(const std::function<void(wire::Report&)>& edit);

  Machine& machine_;
  wire::Report state_;
  wire::Orders::Service service_ = wire::Orders::UNCHANGED;  // the last that was ordered
};

}  // namespace ferry::host
