#pragma once

#include <atomic>

#include "core/host/outcomes.h"
#include "core/host/state.h"
#include "core/host/switchboard.h"

namespace ferry::host {

constexpr Duration kTickInterval = 200ms;

// An agent's mind: takes orders, gives reports, and decides what becomes of each guest. Its agent
// may die between any two calls to the Machine. On one thread only, except where it says otherwise.
class Host {
 public:
  Host(Machine& machine, State state, const std::vector<wire::Outcome>& saved_outcomes);

  // The guests that an earlier agent left, alive or dead. These come before any tick, order or
  // lane.
  void adopt(const GuestPtr& guest, wire::Outcome tombstone);
  void bury(const wire::Outcome& tombstone);
  // A saved outcome that a slow disk gave up only after the start.
  void recall(const wire::Outcome& outcome);

  // At the start, and then every kTickInterval.
  void tick();
  void on_leaders_orders(const wire::Orders& orders);
  // For orders that need no term: those of the machine's own administrator.
  void obey(const wire::Orders& orders);
  wire::Report report();

  // What the host offers to real VMs, whenever the agent has looked.
  void set_hypervisor(const wire::Hypervisor& hypervisor);

  void on_attached(const GuestPtr& guest);
  void on_exit(const GuestPtr& guest, const std::string& cause);
  void on_end(const wire::Outcome& outcome);
  void on_orphaned(const wire::Outcome& outcome);

  // These three are thread-safe.
  void report_soon();
  void on_unreachable(std::weak_ptr<Guest> guest, std::string reason);
  const Switchboard& switchboard() const { return switchboard_; }

  const std::map<Guest::Key, GuestPtr>& guests() const { return guests_; }
  bool has_migrations() const { return !migrations_.empty(); }

 private:
  using Level = Machine::Level;
  using Stage = Guest::Stage;

  // host.cc
  void refuse_order(const std::string& reason);
  void add_outcome(const wire::Outcome& outcome);

  // host_guests.cc
  GuestPtr find_guest(const std::string& vm, uint64_t generation) const;
  Result<GuestPtr> reserve(const wire::VmSpec& spec, Generation generation);
  void create(const wire::Orders::Create& order);
  void remove(const wire::Orders::Delete& order);
  void verify(const wire::Orders::Verify& order);
  void supervise(const GuestPtr& guest);
  void clear_away(const GuestPtr& guest, const std::string& reason);
  void take_in(const GuestPtr& guest, Stage stage);
  wire::Outcome death_of(const std::string& vm, Generation generation, std::string reason);
  void set_tombstone(Guest& guest, const MigrationPtr& migration);
  void destroy(const GuestPtr& guest, const wire::Outcome& tombstone);
  void let_go(const GuestPtr& guest);

  // host_migrations.cc
  void migrate(const wire::Orders::Migrate& order);
  static Result<> check_movable(const GuestPtr& guest, const wire::MigrationSpec& spec);
  void offer(const wire::Orders::Migrate& order);
  void prepare(const wire::Orders::Migrate& order);
  void begin_outbound(Guest& guest);
  void begin_inbound(Guest& guest);
  void judge(const wire::Orders::Verdict& verdict);
  void keep(const GuestPtr& guest);
  void reopen(Guest& guest);

  Machine& machine_;
  State state_;
  Outcomes outcomes_;
  Switchboard switchboard_;
  std::map<Guest::Key, GuestPtr> guests_;
  std::map<MigrationId, MigrationPtr> migrations_;
  std::set<std::string> verifications_;  // under way
  std::atomic<bool> report_due_ = false;
  std::atomic<bool> congested_ = false;  // in the last report
  Time reported_at_;
};

}  // namespace ferry::host
