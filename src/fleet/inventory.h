// What a leader knows. The files beside this one are functions over it, one file to a concern.
//
// Absence is the dangerous kind of evidence, and three rules make it safe:
// - A report is believed only if it echoes orders of this term, sent over this connection. From
//   then on the host takes work from nobody else, so what it lacks, it lacks until we say so.
// - What we learn elsewhere is stamped, and a host's report is compared with it only if it echoes
//   orders sent after that stamp.
// - A guest known only by hearsay may have moved anywhere, so it is missing only after a census.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "fleet/cell.h"
#include "fleet/compatibility.h"
#include "fleet/members.h"
#include "fleet/planner/planner.h"
#include "wire/vm.h"

namespace ferry::fleet {

// A place in the order of this leader's orders: their sequence numbers come from one counter.
using Stamp = uint64_t;

using Phase = records::Host;  // for its Phase values
using Life = records::Vm;     // for its Life values
using CopyState = wire::GuestReport::State;

// An image that is kept for an operator, since the other side of its move was called dead.
inline bool is_kept(CopyState state) {
  return state == wire::GuestReport::KEPT || state == wire::GuestReport::ORPHANED;
}

struct Vm;
struct Migration;

struct Host {
  records::Host record;
  bool in_store = false;  // when this term began
  bool listed = false;    // in the hosts file

  wire::Report report;               // the last one believed; emptied if the host is proven dead
  Stamp as_of = 0;                   // the orders that it echoed; 0 = not heard in this term
  uint64_t listed_pages = 0;         // of the report's guests
  std::vector<Label> listed_labels;  // likewise
  Stamp believe_from = 1;
  uint64_t hypervisor_digest = digest_of(report.hypervisor());
  uint64_t reports = 0;  // how many were believed
  Incarnation claimed;   // by the latest report, believed or not: orders are addressed to it
  bool connected = false;
  Time heard_at;
  Time outage_ended_at = Time::min();
  Time unsteady_until;         // it must be heard after this: it may be down again unnoticed
  bool proven_off = false;     // by the probe, in this term
  bool declared_here = false;  // dead, to this leader
  bool doubted = false;        // only the store calls it dead, and something waits on it
  Time next_probe_at;
  std::set<std::string> refused;  // what it has claimed in this term without being party to it

  Stamp sent = 0;
  Time sent_at;
  std::string last_orders;
  bool must_echo = false;  // send orders even if they have not changed
  // Lifting a cordon also lifts "safe to reboot", so it is never done from a stored record.
  bool lift_cordon = false;
  Stamp lift_stamp = 0;

  uint64_t phase_batch = 0;  // the writes that record its phase
  bool patch_asked = false;
  bool patch_done = false;

  Members<Vm> vms;                // whose records place them here
  Members<Migration> migrations;  // unfinished, with an end here
  std::string announced;          // the state in its last event

  HostId id() const { return HostId(record.name()); }
  bool heard() const { return as_of > 0; }
  bool dead() const { return proven_off || record.declared_dead(); }
  // The store's word is no proof: the host may have come back, and the store have forgotten.
  bool proven_dead() const { return proven_off || declared_here; }
  void note_wait() { doubted |= dead() && !proven_dead(); }
  // Its word counts only if no order that would take it back can still be on its way.
  bool says_safe() const { return report.safe_to_reboot() && !lift_cordon && as_of >= lift_stamp; }
  // That boot is over, and its memory with it.
  bool lost_boot(uint64_t incarnation) const {
    if (dead()) return proven_dead();
    return heard() && record.incarnation() != incarnation;
  }
};

// An image of a guest, as its host last reported it.
struct Copy {
  Host* host;
  uint64_t generation;
  CopyState state;
  wire::GuestCondition::Trouble trouble;
};

struct Vm {
  std::string_view name;  // its key in the table
  Host* host = nullptr;   // that its record names
  records::Vm record;
  std::vector<Copy> copies;
  std::set<MigrationId> migrations;  // unfinished

  bool tracked = false;           // its latest generation was seen in this term: it is not hearsay
  Stamp placed_at = 0;            // when we learned of its host, if not from that host
  uint64_t whole_generation = 0;  // the latest known to have held every page
  std::string arrived_by;         // the migration that started its latest generation, if we know
  bool asked_here = false;        // its creation or deletion was asked of this leader
  uint64_t born_batch = 0;        // the writes that record that it has run
  std::string workload;           // until its host has it
  std::string death;              // what a host said when an image of it went

  std::optional<api::Verification> verification;
  std::string verification_id;  // while it is pending

  Wait wait = Wait::kNotPlanned;
  std::string misfit;  // why some hosts can't take it, while it fits nowhere
  Objections objections;
  uint32_t failed_moves = 0;
  Time retry_at;
  std::vector<Host*> shunned;
  std::string last_failure;
  bool announced_presumed_lost = false;

  VmId id() const { return VmId(record.spec().vm()); }
  const std::string& label() const { return wire::name_of(record.spec()); }
  bool is_alive() const { return record.life() <= Life::CREATING; }
  // Nothing more is expected of it.
  bool is_settled() const {
    return (record.life() == Life::FAILED || record.life() == Life::LOST) && migrations.empty();
  }
  const Copy* copy_on(const Host& host) const;
  const Copy* copy_on(const Host& host, uint64_t generation) const;
};

struct Migration {
  struct Side {
    Host* host = nullptr;
    std::optional<wire::MigrationReport> listed;  // in the host's latest report
    bool seen = false;                            // listed at some time in this term
    bool ended = false;                           // by its own outcome
    Stamp ordered_at = 0;                         // 0 = not by us
  };

  std::string_view name;  // its key in the table
  records::Migration record;
  Side source;
  Side destination;

  std::string ticket;  // only if we planned it
  bool released = false;
  Stamp committed_at = 0;  // when we learned so
  std::string abort_reason;
  Time last_healthy_at;
  double most_gib_being_reserved = 0;  // by its destination, while it prepared
  Time ended_at;

  Time sampled_at;
  double sampled_bytes = 0;
  double bytes_per_s = 0;
  Time progress_at;

  const wire::MigrationSpec& spec() const { return record.spec(); }
  const api::Migration& view() const { return record.view(); }
  MigrationId id() const { return MigrationId(spec().id()); }
  VmId vm() const { return VmId(spec().vm().vm()); }
  bool ours() const { return source.ordered_at > 0; }
  bool committed() const { return committed_at > 0; }
  bool ended() const { return view().state() >= api::Migration::completed; }
};

struct Job {
  records::Job record;
  std::optional<Time> stuck_since;
  uint32_t failed_moves = 0;

  JobId id() const { return JobId(record.view().id()); }
  const api::JobRequest& request() const { return record.view().request(); }
  api::Job::State state() const { return record.view().state(); }
  bool active() const { return state() <= api::Job::cancelling; }
  bool may_start_moves() const {
    return state() == api::Job::running && record.view().after_cell().empty();
  }
  bool is(api::JobRequest::Kind kind) const { return request().kind() == kind; }
};

// What the uplink of a rack has been seen to carry.
struct Rack {
  double peak_bytes_per_s = 0;
};

class Inventory {
 public:
  Inventory(Reign new_reign, Settings chosen, const std::vector<records::Record>& records);

  const Reign reign;
  Settings settings;
  Time now;

  Table<HostId, Host> hosts;  // never erased, so they may be pointed to
  Table<VmId, Vm> vms;
  Table<std::string, Members<Vm>> vms_by_label;
  Table<MigrationId, Migration> migrations;
  Table<JobId, Job> jobs;
  std::map<std::string, Rack> racks;
  Members<Migration> in_flight;
  std::deque<MigrationId> history;                    // those that have ended, oldest first
  std::map<api::Migration::State, uint32_t> endings;  // how many of those ended in each way
  double peak_flow_bytes_per_s = 0;

  Stamp stamp = 1;  // of the next orders
  bool ready = false;
  bool hosts_are_listed = false;  // so there is none that we don't know of
  bool census_done = false;  // every host that we know has been heard in this term, or proven dead
  bool census_overdue = false;
  bool store_forgot = false;
  bool hard_of_hearing = false;  // most hosts have had gaps lately, so the fault is likely ours
  bool changed = true;           // since the planner last ran

  // What Cell::poll has yet to hand out.
  uint64_t batch = 1;           // the number of the writes being gathered
  uint64_t recorded_batch = 0;  // and of the last that are durable
  std::set<HostId> unsaved_hosts;
  std::set<VmId> unsaved_vms;
  std::set<MigrationId> unsaved_migrations;
  std::set<JobId> unsaved_jobs;
  std::set<HostId> orders_due;
  Effects outbox;

  double unix_time() const { return reign.start_unix_s + to_seconds(now - reign.start); }
  std::string random_name(std::string_view prefix);

  Host& host(const std::string& name);  // a placeholder, if it is new
  Duration silence(const Host& host) const { return now - host.heard_at; }
  bool reachable(const Host& host) const;
  bool steady(const Host& host) const;
  uint64_t used_pages(const Host& host) const;  // counting what is on its way there
  std::vector<Label> labels(const Host& host) const;
  bool takes_guests(const Host& host) const;

  // The unfinished job that covers a host, or that a migration counts for.
  const Job* job_of(const Host& host) const;
  const Job* job_of(const Migration& migration) const;
  Job* job_of(const Host& host);
  Job* job_of(const Migration& migration);

  // Either may be null. They are quickest for what the host has already.
  Vm* find_vm(const Host& host, std::string_view name);
  Migration* find_migration(const Host& host, std::string_view name);

  // The guest with that id, or else all that have that name.
  Members<Vm> vms_called(std::string_view id_or_name) const;

  Vm& add_vm(const wire::VmSpec& spec);
  void place(Vm& vm, Host& host, uint64_t incarnation, uint64_t generation);
  void erase(Vm& vm);
  Migration& add_migration(const wire::MigrationSpec& spec);
  void retire(Migration& migration);
  void reopen(Migration& migration);  // one that was lost
  void erase(Migration& migration);   // one that has not ended
  void forget_oldest_migration();

  void save(const Host& host);
  void save(const Vm& vm);
  void save(const Migration& migration);
  void save(const Job& job);
  void review_orders(const Host& host) { orders_due.insert(host.id()); }
  // Has the host answer with a report that is later than the stamp returned.
  Stamp ask(Host& host);

  api::Event& announce(std::string_view kind, std::string_view state, std::string message);

 private:
  void link(Migration& migration);
  void unlink(Migration& migration);
  void remember(const Migration& ended);
};

inline uint32_t to_mib(uint64_t pages) { return static_cast<uint32_t>(pages * kPageBytes / kMiB); }
inline double to_bytes(uint64_t pages) { return static_cast<double>(pages) * kPageBytes; }

}  // namespace ferry::fleet
