#pragma once

#include <map>
#include <string>

#include "core/host/machine.h"

namespace ferry::host {

// Decides what becomes of the copies of local disks that no migration is working on. It is
// level-triggered: each tick compares the marks with the guests, and asks for what is to change.
//
// Promise 6: a copy that may be true is set aside only on the completion proof, or at an
// operator's word, which a leader may pass on. One that is LEAVING becomes CURRENT only if no
// destination can have marked its own. Evidence that dies with an agent leaves the copy in doubt,
// which loses nothing.
//
// A real VM's files are their owner's. Their true copy has a mark only while a move concerns it, so
// no shutdown, release or deletion of the guest can touch them.
class DiskCopies {
 public:
  using Guests = std::map<Guest::Key, GuestPtr>;

  DiskCopies(Machine& machine, const Guests& guests) : machine_(machine), guests_(guests) {}

  void tick();
  void note_outcome(const wire::Outcome& outcome);
  // A proof that a leader has relayed, for a copy whose guest is gone.
  void note_proof(const std::string& proof);
  void note_deletion(const Guest::Key& key);
  Result<> settle(const wire::SettleDisks& order);

  // Whether this host may have the only true copy of a disk, and can't tell.
  bool has_doubts() const;
  void add_to(wire::Report& report) const;

 private:
  using Mark = wire::DiskMark;

  Mark::State due_state(const Mark& mark) const;
  bool needs_no_mark(const Mark& mark) const;
  bool may_need_paths(const Mark& mark) const;
  static Mark::State state_by(const wire::SettleDisks& order, const Mark& mark);
  const Guest* guest_of(const Mark& mark) const;
  // That guest, if it may run on the copy.
  const Guest* user_of(const Mark& mark) const;

  Machine& machine_;
  const Guests& guests_;
  // What is known of copies whose marks have yet to show it.
  std::map<std::string, Mark::State> after_move_;  // by the migration that they were leaving by
  std::map<Guest::Key, wire::SettleDisks> ordered_;
};

}  // namespace ferry::host
