#include "agent/host.h"

namespace ferry::agent {
namespace {

constexpr Duration kBusyReportInterval = 200ms;
constexpr Duration kIdleReportInterval = 800ms;
// Changes within this time share a report, and none is built in the middle of a handover.
constexpr Duration kReportDelay = 3ms;

}  // namespace

Host::Host(Runtime& runtime, HostState state, Switchboard& switchboard, Publish publish)
    : runtime_(runtime),
      state_(std::move(state)),
      switchboard_(switchboard),
      publish_(std::move(publish)),
      outcomes_(runtime.options.data_dir / "outcomes", std::bind_front(&Runtime::save, &runtime)),
      holds_(runtime) {}

Result<> Host::start() {
  if (const Result<> adopted = adopt_guests(); !adopted) return adopted;
  tick();
  return {};
}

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
  for (const auto& verdict : orders.verdicts()) {
    const auto found = migrations_.find(MigrationId(verdict.migration()));
    if (found != migrations_.end()) found->second->on_verdict(verdict);
  }
}

void Host::refuse_order(const std::string& reason) {
  runtime_.counters.add(Counter::kRefusedOrders);
  log_warning("refused_order", {{"reason", reason}});
}

void Host::add_outcome(const wire::Outcome& outcome) {
  outcomes_.add(outcome);
  report_soon();
}

wire::Report Host::report() {
  // A refusal that the source has yet to hear is needed too: it gives the guest back.
  if (guests_.empty() && migrations_.empty()) state_.note_empty();
  wire::Report report = state_.report();
  for (const auto& [key, guest] : guests_) {
    wire::GuestReport& entry = *report.add_guests();
    *entry.mutable_spec() = guest->spec;
    entry.set_generation(guest->generation.value);
    entry.set_state(guest->state());
  }
  for (const auto& [id, migration] : migrations_) *report.add_migrations() = migration->report();
  for (const auto& [id, outcome] : outcomes_.unacknowledged()) *report.add_outcomes() = outcome;
  return report;
}

// Unlike the rest, this is thread-safe.
void Host::report_soon() {
  if (report_due_.exchange(true)) return;
  runtime_.host.after(kReportDelay, [this] {
    report_due_ = false;
    reported_at_ = net::now();
    publish_(report());
  });
}

void Host::tick() {
  end_vandals();
  for (const auto& [key, guest] : guests_) {
    if (guest->memory) guest->memory->watch(net::now());
  }
  if (!migrations_.empty() ||
      net::now() - reported_at_ >= kIdleReportInterval - kBusyReportInterval) {
    report_soon();
  }
  runtime_.host.after(kBusyReportInterval, [this] { tick(); });
}

}  // namespace ferry::agent
