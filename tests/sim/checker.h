#pragma once

#include <map>
#include <set>

#include "core/fleet/cell.h"
#include "core/migration/effects.h"
#include "tests/sim/guest.h"

namespace ferry::sim {

// The id of the one guest that may be started at a host, and not through the API.
constexpr char kLocalGuest[] = "local";

// Knows what is true of every VM, is told all that happens, and throws a Violation at the first
// broken promise.
class Checker {
 public:
  explicit Checker(Stage& stage) : stage_(stage) {}

  Contents new_contents() { return ++last_contents_; }

  // Guests.
  void on_boot(Guest& guest);
  void on_incoming(Guest& guest);
  void on_run(const Guest& guest, uint64_t steps);
  void on_read(const Guest& guest, uint64_t page);
  void on_write(const Guest& guest, uint64_t page);
  void on_map(const Guest& guest, migration::PageRange range) const;

  // Agents. A step is reported once it is recorded, and before any of its effects.
  void on_source_step(const Guest& guest);
  void on_destination_step(Guest& guest);
  void on_install(const Guest& guest, migration::PageRange range, Epoch admitted_in) const;
  void on_note(const wire::MigrationSpec& spec, const migration::Note& note);
  void on_end(const wire::Outcome& outcome, const migration::Record& speaker);
  void on_orphaned(const wire::Outcome& outcome, const migration::Record& speaker) const;
  void on_destroyed(const Guest& guest);

  // Controllers.
  void on_recorded(const records::Vm& record);
  void on_event(const api::Event& event);
  void on_loss_acknowledged(const std::string& vm, const fleet::Cell& leader) const;
  void on_called_safe(Node node) const;

  // Faults that make some later verdict legitimate.
  void on_fault() { faults_began_ = true; }
  void on_shut_down(const Guest& guest);
  void on_killed(const Guest& guest);
  void on_ledger_broken(const std::string& vm);
  void on_rollback();
  void on_garbled() { garbled_ = true; }
  void on_create_asked(const std::string& vm) { unborn_.try_emplace(vm); }
  void on_delete_accepted(const std::string& vm);
  void on_false_declaration(Node node);
  // `seen_running` has the guests that the leader can't be misled about.
  void on_lies(const wire::Report& lies, const std::set<std::string>& seen_running);

  // Once every fault has ended. Called 10 s apart, it demands that each handover has got further.
  void demand_progress();
  // Describes something that has yet to settle, in truth or in the leader's view; or else is empty.
  std::string unsettled(const fleet::Cell& leader) const;
  // That host has no part in the guest: no move of it is bound there, and any image that it had has
  // been handed on in full since the store last went back.
  bool is_stranger_to(const std::string& vm, Node node) const;
  // Leaves out guests that a fault has doomed, and those with a host that was wrongly called dead.
  size_t count_split_guests() const;
  // The sources of its orphans, if the store has gone back or a liar has misled the leader about
  // it.
  std::vector<std::string> sources_of_forgotten_orphans(const std::string& vm) const;
  bool is_owner(const std::string& vm, Node node) const {
    return knows(vm) && vms_.at(vm).owner->node == node;
  }
  // How many of their pages the guests have written since they were last forgotten.
  size_t count_written_pages() const { return written_.size(); }
  void forget_written_pages() { written_.clear(); }
  bool knows(const std::string& vm) const { return vms_.contains(vm); }
  // Two of its sources have given up on its disks' rounds, and the second did so of late.
  bool has_outrun_its_links(const std::string& vm) const;
  bool is_deleted(const std::string& vm) const { return knows(vm) && vms_.at(vm).deleted; }

 private:
  struct Vm {
    std::vector<Contents> memory;  // the last write to each page
    uint64_t steps = 0;
    std::vector<const Guest*> images;
    const Guest* owner = nullptr;  // the last to be started
    uint64_t whole_generation = 1;
    uint64_t generation_at_rollback = 0;  // the store may name the hosts up to this one
    bool doomed = false;                  // a fault took an image that it needed
    bool deleted = false;
    bool called_lost = false;
    bool called_failed = false;  // so the next creation under its name deletes it
    bool in_store = false;       // the store records that it has run
    // A host of its images was declared dead, and was not. It may be called lost for a while.
    bool wrongly_declared = false;
    bool lied_about = false;
    // An insider lied before the leader had seen the guest run, or to a store that had gone back.
    // The API may raise false alarms until the calm. What happens to the guest itself is checked as
    // ever.
    bool misreported = false;
    std::map<std::string, Time> outran_at;     // by migration
    std::optional<uint64_t> ledger_broken_in;  // the destination's epoch when it was lost
  };

  Vm& vm_of(const Guest& guest) { return vms_.at(guest.spec.vm()); }
  static const Guest* receiver_of(const Vm& vm, const Guest& source);
  static bool needs(const Vm& vm, const Guest& image);
  static bool lives(const Vm& vm);
  bool has_vanished(const api::Vm& vm) const;
  std::string unsettled(const std::string& name, const Vm& vm, const fleet::Cell& leader) const;

  Stage& stage_;
  Contents last_contents_ = 0;
  std::map<std::string, Vm> vms_;
  // Guests that were asked for, each with the hosts wrongly declared dead while it waited.
  std::map<std::string, std::set<Node>> unborn_;
  std::map<std::string, const migration::Record*> started_;
  std::set<std::string> finished_;
  std::set<const Contents*> written_;  // in a grey run
  std::map<const Guest*, uint64_t> held_at_last_look_;
  bool faults_began_ = false;
  bool garbled_ = false;
  bool has_rolled_back_ = false;
};

}  // namespace ferry::sim
