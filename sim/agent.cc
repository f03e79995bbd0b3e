#include "sim/agent.h"

#include "sim/world.h"
#include "wire/roster.h"

namespace ferry::sim {

Agent::Agent(World& world, Machine& machine) : world_(world), machine_(machine) {
  machine.state.set_orders_sequence(0);
  adopt_guests();
  machine.process.after(0ns, [this] { tick(); });
}

void Agent::tick() {
  keep_link();
  if (!migrations_.empty() || machine_.process.now() - reported_at_ >= 600ms) report_soon();
  machine_.process.after(200ms, [this] { tick(); });
}

// It may well find a replica that only believes that it leads.
void Agent::keep_link() {
  const Time now = machine_.process.now();
  if (link_ && link_->hears_peer()) link_heard_at_ = now;
  if (link_ && now - link_heard_at_ < 2s) return;
  if (link_) link_->close();
  linked_ = false;
  link_heard_at_ = now;
  link_ = nullptr;
  for (size_t tries = 0; tries < world_.controllers.size() && !link_; ++tries) {
    link_ = world_.random.pick(world_.controllers).accept(machine_);
  }
  if (!link_) return;
  link_->on_packet = [this](const Packet& packet) {
    if (const auto* orders = std::get_if<wire::Orders>(&packet)) {
      past_orders_.push_back(*orders);
      return on_orders(*orders);
    }
    linked_ = std::holds_alternative<Handshake>(packet);
    if (!linked_) link_ = nullptr;
    report_soon();
  };
  link_->send(Handshake{});
}

void Agent::report_soon() {
  if (std::exchange(report_due_, true)) return;
  machine_.process.after(3ms, [this] {
    report_due_ = false;
    reported_at_ = machine_.process.now();
    wire::Report& state = machine_.state;
    if (guests_.empty() && migrations_.empty() && draining_ && state.cordoned()) {
      state.set_safe_to_reboot(true);
    }
    if (linked_) link_->send(report());
  });
}

wire::Report Agent::report() {
  wire::Report report = machine_.state;
  *report.mutable_roster() = for_peer(machine_.state.roster(), known_to_leader_);
  for (const auto& [key, tenant] : guests_) {
    wire::GuestReport& entry = *report.add_guests();
    *entry.mutable_spec() = tenant.guest->spec;
    entry.set_generation(key.second);
    entry.set_state(tenant.state());
  }
  for (const auto& [id, migration] : migrations_) *report.add_migrations() = migration->report();
  for (const auto& [id, outcome] : machine_.outcomes) *report.add_outcomes() = outcome;
  return report;
}

void Agent::add_outcome(const wire::Outcome& outcome) {
  machine_.may_crash(CrashPoint::kHostWork);
  machine_.save(outcome);
  report_soon();
  machine_.may_crash(CrashPoint::kHostWork);
}

void Agent::replay_orders() {
  if (past_orders_.empty()) return;
  machine_.process.after(0ns, [this] { on_orders(world_.random.pick(past_orders_)); });
}

void Agent::on_orders(const wire::Orders& orders) {
  const bool admitted = admit(orders);
  if (world_.tracing) {
    world_.trace("{} {} {}", machine_.name, admitted ? "obeys" : "refuses",
                 orders.ShortDebugString());
  }
  if (admitted) obey(orders);
  report_soon();
}

bool Agent::admit(const wire::Orders& orders) {
  wire::Report& state = machine_.state;
  if (orders.incarnation() != state.incarnation()) return false;
  if (orders.term() < state.highest_term()) {
    world_.reach("old leader's orders refused");
    return false;
  }
  if (orders.term() > state.highest_term()) state.set_orders_sequence(0);
  state.set_highest_term(orders.term());
  if (orders.sequence() < state.orders_sequence()) return false;
  state.set_orders_sequence(orders.sequence());
  known_to_leader_ = orders.roster().size();
  if (extends(orders.roster(), state.roster())) *state.mutable_roster() = orders.roster();
  return true;
}

void Agent::obey(const wire::Orders& orders) {
  for (const std::string& id : orders.acknowledged_outcomes()) {
    if (machine_.outcomes.erase(id) > 0) acknowledged_.insert(id);
  }
  if (orders.service() != wire::Orders::UNCHANGED) {
    draining_ = orders.service() == wire::Orders::DRAINING;
    const bool cordoned = orders.service() != wire::Orders::IN_SERVICE;
    if (cordoned != machine_.state.cordoned()) machine_.state.set_safe_to_reboot(false);
    machine_.state.set_cordoned(cordoned);
  }
  for (const auto& order : orders.remove()) remove(order);
  for (const auto& order : orders.create()) create(order.spec());
  for (const auto& order : orders.migrate()) migrate(order);
  for (const auto& verdict : orders.verdicts()) {
    const auto found = migrations_.find(verdict.migration());
    if (found == migrations_.end()) continue;
    Migration& migration = *found->second;
    migration.step([&](Time) {
      if (verdict.kind() == verdict.COMPLETED) world_.reach("completion relayed by the controller");
      migration.side().on_verdict(verdict);
    });
  }
}

}  // namespace ferry::sim
