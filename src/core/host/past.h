#pragma once

#include <map>

#include "core/host/machine.h"

namespace ferry::host {

// What a leader can't know if its store is old or empty: how this host's last guests ended, their
// new labels, its standing in rolls, and that the fleet is older than that store. Without it the
// leader only knows less.
class Past {
 public:
  explicit Past(Machine& machine) : machine_(machine) {}

  // Adds what an earlier agent saved, which may come late if the disk is slow.
  void recall(wire::Past saved, uint64_t incarnation);
  void note_guests(const std::map<Guest::Key, GuestPtr>& guests, uint64_t incarnation);
  void note_orders(const wire::Orders& orders, const std::string& cell);
  void note_deletion(const std::string& vm, uint64_t generation);
  void note_outcome(const wire::Outcome& outcome);
  void add_to(wire::Report& report) const;

 private:
  void add(wire::Past::End end);
  bool note_standing(wire::Standing standing);
  bool note_relabelling(const wire::Relabelling& order);
  bool note_death(const wire::Past::End& end);
  bool forget_death(const std::string& vm);
  double apply_labels(wire::VmSpec& spec) const;  // returns their date, or 0
  void save(bool is_urgent);

  Machine& machine_;
  wire::Past past_;
  bool is_wanted_ = false;
};

}  // namespace ferry::host
