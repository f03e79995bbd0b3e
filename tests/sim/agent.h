#pragma once

#include "core/host/host.h"
#include "tests/sim/migration.h"

namespace ferry::sim {

// One run of an agent, from its start to its death: the shipped Host on a fake machine and network.
// The simulator may kill it just before or just after anything that the Host records.
class Agent final : public host::Machine {
 public:
  // Adopts the guests and records that the previous agent left.
  Agent(World& world, sim::Machine& machine);

  host::Host& host() { return host_; }
  // Gives the caller's end of a new connection.
  Socket& accept_lane(sim::Machine& caller, transport::Path path);
  // Call once at the start, for the guests that died while there was no agent.
  void notice_deaths();
  void on_exit(Guest& guest);
  std::shared_ptr<Outbound> make_outbound(Guest& guest);
  std::shared_ptr<Inbound> make_inbound(Guest& guest);

  // Faults.
  void replay_orders();
  void replay_hello();

 private:
  Time now() const override { return machine_.process.now(); }
  void after(Duration delay, Task task) override { machine_.process.after(delay, std::move(task)); }
  uint64_t random_name() override;
  void publish(wire::Report report) override;
  void note(Level level, std::string_view event, const LogFields& fields) override;
  bool save_state(const wire::Report& state) override;
  void save_closed(const wire::Report& state) override;
  void save_outcome(const wire::Outcome& outcome) override;
  void erase_outcome(const std::string& id) override;
  uint64_t pages_held() const override;
  wire::PoolsView view_pools() const override;
  void replace_mark(const wire::DiskMark& old, wire::DiskMark::State state) override;
  Result<host::GuestPtr> reserve(const wire::VmSpec& spec, Generation generation) override;
  Result<host::GuestPtr> make_stand_in(const wire::VmSpec& spec, Generation generation) override;

  host::State open_state();
  void tick();
  bool returns_to_main_network();
  void keep_link();
  void on_orders(const wire::Orders& orders);
  void send_report();
  void on_first_frame(Socket& socket, const wire::Frame& frame);

  World& world_;
  sim::Machine& machine_;
  host::Host host_;

  // Kept to the end, so that late tasks find them.
  std::vector<std::shared_ptr<Outbound>> outbounds_;
  std::vector<std::shared_ptr<Inbound>> inbounds_;

  Socket* link_ = nullptr;
  bool linked_ = false;
  Time link_heard_at_;
  Time could_return_since_;
  std::optional<wire::Report> newest_report_;
  std::vector<wire::Orders> past_orders_;
  bool refused_old_leader_ = false;  // in the last orders
};

}  // namespace ferry::sim
