// The Host's handling of orders and reports.
#include "core/host/host.h"

#include "wire/census.h"
#include "wire/features.h"

namespace ferry::host {
namespace {

// The interval between an idle host's reports. A host with migrations reports at every tick.
constexpr Duration kIdleReportInterval = 800ms;
// A short delay lets several changes share one report, and keeps the work of building it out of the
// handover's blackout.
constexpr Duration kReportDelay = 3ms;
// Report less often under congestion, because reports share the uplink with pages.
constexpr Duration kCongestedReportDelay = kIdleReportInterval - kTickInterval;
// With a tick, this is still within the time for which a leader lets a host be quiet.
constexpr Duration kStarvedReportDelay = 1200ms;

}  // namespace

Host::Host(Machine& machine, State state, const std::vector<wire::Outcome>& saved_outcomes)
    : machine_(machine),
      state_(std::move(state)),
      outcomes_(machine, saved_outcomes),
      switchboard_(state_.report().incarnation()) {
  for (const wire::Outcome& outcome : saved_outcomes) disk_copies_.note_outcome(outcome);
}

// A leader takes a report that echoes its orders for the truth as of those orders.
void Host::on_leaders_orders(const wire::Orders& orders) {
  const auto take = [this, orders] {
    if (const Result<> admitted = state_.admit(orders); admitted) {
      obey(orders);
      past_.note_orders(orders, state_.cell());
    } else {
      refuse_order(admitted.error());
    }
    report_soon();
  };
  orders.take_census() ? census_taker_.refresh(take) : when_current(take);
}

void Host::when_current(std::function<void()> task) {
  // A task never overtakes one that waits.
  if (!state_.has_said_safe() && !census_taker_.is_refreshing()) return task();
  census_taker_.refresh(std::move(task));
}

void Host::obey(const wire::Orders& orders) {
  for (const std::string& receipt : orders.acknowledged_outcomes()) outcomes_.acknowledge(receipt);
  if (orders.is_recorded()) state_.set_roll_may_open(orders.roll_may_open());
  state_.adopt_level(orders.adopt_level());
  if (!orders.unless_called_safe() || !state_.report().stays_closed()) {
    state_.set_service(orders.service(), orders.closed_at());
  }
  for (const auto& order : orders.remove()) remove(order);
  for (const auto& order : orders.settle_disks()) {
    if (const Result<> taken = disk_copies_.settle(order); !taken) refuse_order(taken.error());
  }
  for (const auto& order : orders.release()) release(order);
  for (const auto& order : orders.create()) create(order);
  for (const auto& order : orders.verify()) verify(order);
  for (const auto& order : orders.migrate()) migrate(order, orders.leaders_date());
  for (const auto& route : orders.routes()) {
    const auto found = migrations_.find(MigrationId(route.migration()));
    if (found != migrations_.end()) found->second->on_route(route);
  }
  for (const auto& verdict : orders.verdicts()) apply_verdict(verdict);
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
  past_.note_outcome(outcome);
  disk_copies_.note_outcome(outcome);
  report_soon();
}

void Host::recall(const wire::Outcome& outcome) {
  if (!outcomes_.knows(outcome.id())) add_outcome(outcome);
}

// Migrations count as well as guests: a source needs to hear our refusal to resume its guest.
bool Host::is_empty() const {
  return guests_.empty() && migrations_.empty() && !machine_.has_dying_guests() &&
         wire::is_clear(census_taker_.census()) && !disk_copies_.has_doubts();
}

void Host::say_safe_if_empty() {
  if (!state_.awaits_emptiness() || !is_empty() || is_confirming_emptiness_) return;
  // Whoever moves a VM puts its hold down first, so this look must come after the host was empty.
  if (!machine_.reboot_hold().empty()) return;
  is_confirming_emptiness_ = true;
  census_taker_.refresh([this] {
    is_confirming_emptiness_ = false;
    if (is_empty()) state_.note_empty();
    if (census_taker_.may_have_other_vms() && state_.has_said_safe()) report_soon();
  });
}

wire::Report Host::report() {
  state_.record_service();
  say_safe_if_empty();
  wire::Report report = state_.report();
  if (census_taker_.may_have_other_vms()) *report.mutable_census() = census_taker_.census();
  if (report.safe_to_reboot() && !wire::is_clear(report.census())) {
    report.set_safe_to_reboot(false);
    report.mutable_census()->set_withholds_safe(true);
  }
  if (state_.awaits_emptiness() && is_empty()) report.set_reboot_hold(machine_.reboot_hold());
  report.set_no_model_guests(machine_.why_no_model_guests());
  const Machine::Backlog backlog = machine_.backlog();
  report.set_is_writing(backlog.is_writing);
  has_reported_writing_ |= backlog.is_writing;
  if (report.safe_to_reboot() && backlog.lacks_mark) {
    report.set_safe_to_reboot(false);
    report.set_mark_trouble(backlog.trouble);
  }
  for (const auto& [key, guest] : guests_) *report.add_guests() = guest->report();
  for (const auto& [id, migration] : migrations_) {
    wire::MigrationReport entry = migration->report();
    *(entry.orphaned() ? report.add_orphans() : report.add_migrations()) = std::move(entry);
  }
  for (const auto& [id, outcome] : outcomes_.unacknowledged()) *report.add_outcomes() = outcome;
  past_.note_guests(guests_, report.incarnation());
  past_.add_to(report);
  disk_copies_.add_to(report);
  wire::announce_features(report);
  note_shared_cpus();
  add_nodes(report);
  offered_domains_.limit(report);
  return report;
}

void Host::report_soon() {
  if (report_due_.exchange(true)) return;
  machine_.after(std::max<Duration>(added_delay_, kReportDelay), [this] {
    report_due_ = false;
    reported_at_ = machine_.now();
    wire::Report current = report();
    const bool congested =
        std::ranges::any_of(current.migrations(), &wire::MigrationReport::congested);
    added_delay_ = machine_.is_link_starved() ? kStarvedReportDelay
                   : congested                ? kCongestedReportDelay
                                              : 0ns;
    machine_.publish(std::move(current));
  });
}

void Host::on_written() {
  if (std::exchange(has_reported_writing_, false)) report_soon();
}

void Host::tick() {
  spent_launching_ = {};
  census_taker_.tick();
  // Advance the iterator first, because supervising a guest may remove it.
  for (auto entry = guests_.begin(); entry != guests_.end();) {
    supervise(GuestPtr((entry++)->second));
  }
  disk_copies_.tick();
  for (const auto& [id, migration] : migrations_) {
    if (migration->handover_window().has_closed(machine_.now())) migration->hold_handover(true);
  }
  if (has_migrations() || machine_.now() - reported_at_ >= kIdleReportInterval - kTickInterval) {
    report_soon();
  }
}

}  // namespace ferry::host
