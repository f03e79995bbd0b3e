#pragma once

#include "core/host/machine.h"

namespace ferry::host {

// What a leader can't know if its store is old or empty: how this host's last guests ended, and
// that the fleet is older than that store. Without it the leader only knows less.
class Past {
 public:
  explicit Past(Machine& machine) : machine_(machine) {}

  // Adds what an earlier agent saved, which may come late if the disk is slow.
  void recall(wire::Past saved);
  void note_orders(const wire::Orders& orders, const std::string& cell);
  void note_deletion(const std::string& vm, uint64_t generation);
  void note_outcome(const wire::Outcome& outcome);
  void add_to(wire::Report& report) const;

 private:
  void add(wire::Past::End end);
  void save();

  Machine& machine_;
  wire::Past past_;
  bool is_wanted_ = false;
};

}  // namespace ferry::host
