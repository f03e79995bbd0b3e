#pragma once

#include <set>

#include "sim/migration.h"

namespace ferry::sim {

// A mirror of the decisions in src/agent/host*.cc and switchboard.cc, under the same names, less
// their threads and files. When those change, so must this.
class Agent {
 public:
  // Adopts what the last one left.
  Agent(World& world, Machine& machine);

  void create(const wire::VmSpec& spec);
  // Gives the caller's end of a new connection.
  Socket& accept_lane(Machine& caller);
  void on_exit(Guest& guest);
  void on_end(const wire::Outcome& outcome);
  void report_soon();

  // Faults.
  void replay_orders();
  void replay_hello();

  bool idle() const { return migrations_.empty(); }

 private:
  struct Tenant {
    Guest* guest;
    bool known = false;  // we have its control block
    bool attached = false;
    bool kept = false;
    Outbound* outbound = nullptr;
    Inbound* inbound = nullptr;

    wire::GuestReport::State state() const;
    void tell_of_death() const;
  };

  // agent.cc: the controller's link, orders and reports.
  void tick();
  void keep_link();
  void on_orders(const wire::Orders& orders);
  bool admit(const wire::Orders& orders);
  void obey(const wire::Orders& orders);
  wire::Report report();
  void add_outcome(const wire::Outcome& outcome);

  // agent_guests.cc
  void adopt_guests();
  Tenant* find(const std::string& vm, uint64_t generation);
  bool has_room(const wire::VmSpec& spec) const;
  Tenant& watch(Guest& guest, bool known);
  void on_attached(Tenant& tenant);
  void set_epitaph(Guest& guest, Migration* migration);
  void remove(const wire::Orders::Delete& order);
  void destroy(Tenant& tenant, const wire::Outcome& epitaph);
  void let_go(Tenant& tenant);

  // agent_migrations.cc
  void migrate(const wire::Orders::Migrate& order);
  void offer(const wire::Orders::Migrate& order);
  void prepare(const wire::Orders::Migrate& order);
  void begin_outbound(Tenant& tenant);
  void reopen(Tenant& tenant);
  Inbound& begin_inbound(ControlBlock& block, Guest* guest);
  void on_first_frame(Socket& socket, const wire::Frame& frame);

  World& world_;
  Machine& machine_;
  std::map<Machine::GuestKey, Tenant> guests_;
  std::map<std::string, Migration*> migrations_;
  std::set<std::string> acknowledged_;
  bool draining_ = false;
  uint32_t known_to_leader_ = 0;

  // Kept to the end, so that late tasks find them.
  std::deque<ControlBlock> guestless_blocks_;
  std::deque<Outbound> outbounds_;
  std::deque<Inbound> inbounds_;

  Socket* link_ = nullptr;
  bool linked_ = false;
  Time link_heard_at_;
  bool report_due_ = false;
  Time reported_at_;
  std::vector<wire::Orders> past_orders_;
};

}  // namespace ferry::sim
