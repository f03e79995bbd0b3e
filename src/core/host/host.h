#pragma once

#include <atomic>

#include "core/host/census_taker.h"
#include "core/host/disk_copies.h"
#include "core/host/offered_domains.h"
#include "core/host/outcomes.h"
#include "core/host/past.h"
#include "core/host/state.h"
#include "core/host/switchboard.h"

namespace ferry::host {

constexpr Duration kTickInterval = 200ms;

// The state machine of one host's agent. It takes the leader's orders, builds reports, and decides
// what happens to each guest. The agent may crash between any two calls to the Machine, so the
// order of those calls matters. Not thread-safe, except where noted.
class Host {
 public:
  Host(Machine& machine, State state, const std::vector<wire::Outcome>& saved_outcomes);

  // Takes over what an earlier agent left: adopt() for a guest that has a process or an image, and
  // then on_exit() if it has only the image; bury() for one that has neither. Call these before the
  // first tick, order or lane.
  void adopt(const GuestPtr& guest, wire::Outcome tombstone);
  void bury(const wire::Outcome& tombstone);
  // Adds a saved outcome that was read late, because the disk was slow when the agent started.
  void recall(const wire::Outcome& outcome);
  void recall(wire::Past saved) { past_.recall(std::move(saved), state_.report().incarnation()); }

  // Call once at the start, and then every kTickInterval.
  void tick();
  void on_leaders_orders(const wire::Orders& orders);
  // Carries out orders without checking their term. The host's own administrator uses this
  // directly.
  void obey(const wire::Orders& orders);
  wire::Report report();
  // Runs the task once report() is up to date. That is at once, unless the host has said that it is
  // safe to reboot: somebody may have started a domain since, so libvirt is asked first.
  void when_current(std::function<void()> task);

  // Records which real VMs this host can run. The agent calls it after each probe of the
  // hypervisor.
  void set_hypervisor(const wire::Hypervisor& hypervisor);
  void on_patch_level(const std::string& level);  // as its file has it now
  void on_written();

  void on_attached(const GuestPtr& guest);
  // An adopted guest's records can be read, and show that it never answered the last agent either.
  void on_still_starting(const GuestPtr& guest);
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
  bool is_empty() const;
  void say_safe_if_empty();
  void refuse_order(const std::string& reason);
  void add_outcome(const wire::Outcome& outcome);

  // host_guests.cc
  GuestPtr find_guest(const std::string& vm, uint64_t generation) const;
  wire::Attempt<GuestPtr> reserve(const wire::VmSpec& spec, Generation generation);
  void create(const wire::Orders::Create& order);
  void launch(const GuestPtr& guest);
  Result<> seat(Guest& guest);
  void note_shared_cpus();
  void add_nodes(wire::Report& report) const;
  bool is_freeing_memory() const;
  void turn_away(const GuestPtr& guest, const wire::Reason& reason);
  void remove(const wire::Orders::Delete& order);
  void release(const wire::Orders::Delete& order);
  bool finish_deletion(const GuestPtr& guest);
  void verify(const wire::Orders::Verify& order);
  void supervise(const GuestPtr& guest);
  void remove_shut_down(const GuestPtr& guest, const std::string& reason);
  void add_guest(const GuestPtr& guest, Stage stage);
  wire::Outcome make_death_outcome(const std::string& vm, Generation generation,
                                   std::string reason);
  void set_tombstone(Guest& guest, const MigrationPtr& migration);
  void destroy(const GuestPtr& guest, const wire::Outcome& tombstone);
  void forget(const GuestPtr& guest);

  // host_migrations.cc
  void migrate(const wire::Orders::Migrate& order, double leaders_date);
  static wire::Attempt<> check_movable(const GuestPtr& guest, const wire::MigrationSpec& spec);
  void offer(const wire::Orders::Migrate& order);
  void prepare(const wire::Orders::Migrate& order);
  void begin_outbound(Guest& guest);
  void begin_inbound(Guest& guest);
  void apply_verdict(const wire::Orders::Verdict& verdict);
  void keep(const GuestPtr& guest);
  void reopen(Guest& guest);

  Machine& machine_;
  State state_;
  Nodes nodes_ = machine_.read_nodes();
  Outcomes outcomes_;
  Past past_{machine_};
  Switchboard switchboard_;
  OfferedDomains offered_domains_;
  std::map<Guest::Key, GuestPtr> guests_;
  std::map<MigrationId, MigrationPtr> migrations_;
  std::set<std::string> verifications_;  // the ids of those in progress
  CensusTaker census_taker_{machine_, guests_, [this] { report_soon(); }};
  DiskCopies disk_copies_{machine_, guests_};
  bool is_confirming_emptiness_ = false;
  bool has_reported_writing_ = false;
  std::atomic<bool> report_due_ = false;
  std::atomic<Duration> added_delay_{};  // of the next report, for the sake of a congested link
  Time reported_at_;
  Duration spent_launching_{};  // since the last tick began
};

}  // namespace ferry::host
