// Orders in, reports out.
#include "core/host/host.h"

namespace ferry::host {
namespace {

// A host with migrations reports at every tick.
constexpr Duration kIdleReportInterval = 800ms;
// Changes within this time share a report, and none is built in the middle of a handover.
constexpr Duration kReportDelay = 3ms;
// Reports cross the same uplink as pages do, and on an overloaded one they would crowd them out.
constexpr Duration kCongestedReportDelay = kIdleReportInterval - kTickInterval;

}  // namespace

Host::Host(Machine& machine, State state, const std::vector<wire::Outcome>& saved_outcomes)
    : machine_(machine), state_(std::move(state)), outcomes_(machine, saved_outcomes) {}

void Host::on_leaders_orders(const wire::Orders& orders) {
  if (const Result<> admitted = state_.admit(orders); admitted) {
    obey(orders);
  } else {
    refuse_order(admitted.error());
  }
  report_soon();
}

void Host::obey(const wire::Orders& orders) {
  for (const std::string& id : orders.acknowledged_outcomes()) outcomes_.acknowledge(id);
  state_.set_service(orders.service());
  for (const auto& order : orders.remove()) remove(order);
  for (const auto& order : orders.create()) create(order);
  for (const auto& order : orders.verify()) verify(order);
  for (const auto& order : orders.migrate()) migrate(order);
  for (const auto& route : orders.routes()) {
    const auto found = migrations_.find(MigrationId(route.migration()));
    if (found != migrations_.end()) found->second->on_route(route);
  }
  for (const auto& verdict : orders.verdicts()) judge(verdict);
  for (const auto& order : orders.bandwidths()) {
    const auto found = migrations_.find(MigrationId(order.migration()));
    if (found != migrations_.end()) found->second->set_bandwidth(order.mbit());
  }
}

void Host::refuse_order(const std::string& reason) {
  machine_.note(Level::kWarning, "refused_order", {{"reason", reason}});
}

void Host::add_outcome(const wire::Outcome& outcome) {
  outcomes_.add(outcome);
  report_soon();
}

void Host::recall(const wire::Outcome& outcome) {
  if (!outcomes_.knows(outcome.id())) add_outcome(outcome);
}

wire::Report Host::report() {
  state_.record_service();
  // A refusal that the source has yet to hear is needed too: it gives the guest back.
  if (guests_.empty() && migrations_.empty()) state_.note_empty();
  wire::Report report = state_.report();
  for (const auto& [key, guest] : guests_) *report.add_guests() = guest->report();
  for (const auto& [id, migration] : migrations_) {
    wire::MigrationReport entry = migration->report();
    *(entry.orphaned() ? report.add_orphans() : report.add_migrations()) = std::move(entry);
  }
  for (const auto& [id, outcome] : outcomes_.unacknowledged()) *report.add_outcomes() = outcome;
  return report;
}

void Host::report_soon() {
  if (report_due_.exchange(true)) return;
  machine_.after(congested_ ? kCongestedReportDelay : kReportDelay, [this] {
    report_due_ = false;
    reported_at_ = machine_.now();
    wire::Report current = report();
    congested_ = std::ranges::any_of(current.migrations(), &wire::MigrationReport::congested);
    machine_.publish(std::move(current));
  });
}

void Host::tick() {
  // Supervising a guest may end it.
  for (auto entry = guests_.begin(); entry != guests_.end();)
    supervise(GuestPtr((entry++)->second));
  if (has_migrations() || machine_.now() - reported_at_ >= kIdleReportInterval - kTickInterval) {
    report_soon();
  }
}

}  // namespace ferry::host
