#pragma once

#include "agent/guest.h"
#include "agent/hold_socket.h"
#include "agent/host_state.h"
#include "agent/outcomes.h"
#include "agent/switchboard.h"

namespace ferry::agent {

// This host's guests and migrations: takes orders, gives reports. On the host's thread only.
class Host {
 public:
  using Publish = std::function<void(wire::Report)>;

  Host(Runtime& runtime, HostState state, Switchboard& switchboard, Publish publish);

  // Takes over what an earlier agent left, and starts reporting.
  // Must come before lanes are accepted.
  Result<> start();

  void on_leaders_orders(const wire::Orders& orders);
  void obey(const wire::Orders& orders);
  wire::Report report();

 private:
  using GuestPtr = std::shared_ptr<Guest>;

  // host.cc
  void report_soon();
  void tick();
  void refuse_order(const std::string& reason);
  void add_outcome(const wire::Outcome& outcome);

  // host_guests.cc
  Result<> adopt_guests();
  Result<> check_room(const wire::VmSpec& spec) const;
  std::shared_ptr<memory::GuestMemory> share(std::unique_ptr<memory::GuestMemory> memory);
  Result<std::shared_ptr<memory::GuestMemory>> reserve(const wire::VmSpec& spec);
  void create(const wire::Orders::Create& order);
  void remove(const wire::Orders::Delete& order);
  void verify(const wire::Orders::Verify& order);
  void watch(const GuestPtr& guest);
  void attach(const GuestPtr& guest);
  void on_unreachable(std::weak_ptr<Guest> weak, std::string reason, bool hung_up);
  Result<> on_attached(const GuestPtr& guest, const wire::GuestStatus& status,
                       std::vector<Fd>& fds);
  void end_vandals();
  void on_exit(const GuestPtr& guest);
  void destroy(const GuestPtr& guest, const wire::Outcome& epitaph);
  void let_go(const GuestPtr& guest);
  bool is_ours(const GuestPtr& guest) const;
  GuestPtr find_guest(const std::string& vm, uint64_t generation) const;

  // host_migrations.cc
  void migrate(const wire::Orders::Migrate& order);
  void offer(const wire::Orders::Migrate& order);
  void prepare(const wire::Orders::Migrate& order);
  void begin_outbound(const GuestPtr& guest);
  void keep(const GuestPtr& guest);
  void reopen(const GuestPtr& guest);
  std::shared_ptr<Inbound> begin_inbound(std::shared_ptr<const memory::ControlBlock> block,
                                         std::shared_ptr<memory::GuestMemory> memory);
  Migration::Listener listener();
  void on_end(const wire::Outcome& outcome);

  Runtime& runtime_;
  HostState state_;
  Switchboard& switchboard_;
  const Publish publish_;
  Outcomes outcomes_;
  HoldSocket holds_;
  std::map<Guest::Key, GuestPtr> guests_;
  std::map<MigrationId, std::shared_ptr<Migration>> migrations_;
  std::set<std::string> verifications_;  // under way
  std::atomic<bool> report_due_ = false;
  Time reported_at_;
};

}  // namespace ferry::agent
