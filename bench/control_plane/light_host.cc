#include "light_host.h"

#include <algorithm>

#include "wire/roster.h"

namespace ferry::bench {
namespace {

// As in ferry-agent.
constexpr Duration kTick = 200ms;
constexpr int kIdleTicks = 4;
constexpr Duration kReportDelay = 3ms;
constexpr size_t kPageMapParts = 128;

Time now() { return std::chrono::steady_clock::now(); }

}  // namespace

LightHost::LightHost(LightCell& cell, std::unique_ptr<net::Credentials> credentials,
                     wire::Report start)
    : cell_(cell), credentials_(std::move(credentials)), state_(std::move(start)) {
  for (const wire::GuestReport& guest : state_.guests()) guests_[guest.spec().vm()] = guest;
  state_.clear_guests();
  cell_.hosts[state_.host()] = this;
  boot();
}

void LightHost::boot() {
  state_.set_incarnation(cell_.random());
  net::EventLoop& link_loop = cell_.link_loops[cell_.random() % cell_.link_loops.size()];
  link_ = std::make_unique<net::ControllerLink>(
      link_loop, *credentials_, cell_.controllers, [this](wire::Orders orders) {
        cell_.loop.post([this, orders = std::move(orders)] { obey(orders); });
      });
  report_soon();
  tick_timer_.after(net::jittered(kTick), [this] { tick_timer_.every(kTick, [this] { tick(); }); });
}

void LightHost::patch() {
  if (!state_.safe_to_reboot()) return;
  link_ = nullptr;
  outcomes_.clear();
  draining_ = false;
  state_.set_cordoned(false);
  state_.set_safe_to_reboot(false);
  state_.clear_roster();
  state_.set_highest_term(0);
  state_.set_orders_sequence(0);
  state_.set_patch_level(state_.patch_level() + "+");
  tick_timer_.after(cell_.patch_time, [this] { boot(); });
}

void LightHost::obey(const wire::Orders& orders) {
  report_soon();
  if (orders.incarnation() != state_.incarnation() ||
      std::pair(orders.term(), orders.sequence()) <
          std::pair(state_.highest_term(), state_.orders_sequence())) {
    return;
  }
  state_.set_highest_term(orders.term());
  state_.set_orders_sequence(orders.sequence());
  known_to_leader_ = orders.roster().size();
  if (extends(orders.roster(), state_.roster())) *state_.mutable_roster() = orders.roster();
  for (const std::string& id : orders.acknowledged_outcomes()) outcomes_.erase(id);
  if (orders.service() != wire::Orders::UNCHANGED) {
    draining_ = orders.service() == wire::Orders::DRAINING;
    state_.set_cordoned(orders.service() != wire::Orders::IN_SERVICE);
    if (!state_.cordoned()) state_.set_safe_to_reboot(false);
  }
  for (const auto& order : orders.migrate()) migrate(order);
  for (const auto& verdict : orders.verdicts()) {
    const auto found = migrations_.find(verdict.migration());
    if (verdict.kind() != wire::Orders::Verdict::ABORT || found == migrations_.end()) continue;
    const wire::MigrationReport report = found->second.report;
    if (report.committed()) continue;
    cell_.hosts.at(report.spec().source())->end(report.spec().id(), wire::Outcome::ABORTED);
    cell_.hosts.at(report.spec().destination())->end(report.spec().id(), wire::Outcome::ABORTED);
  }
}

// An order may be repeated after its migration has ended.
bool LightHost::is_fresh(const wire::MigrationSpec& spec) const {
  if (migrations_.contains(spec.id()) || outcomes_.contains(spec.id())) return false;
  const auto guest = guests_.find(spec.vm().vm());
  if (spec.source() != state_.host()) return guest == guests_.end();
  return guest != guests_.end() && guest->second.generation() == spec.generation() &&
         guest->second.state() == wire::GuestReport::RUNNING;
}

void LightHost::migrate(const wire::Orders::Migrate& order) {
  const wire::MigrationSpec& spec = order.spec();
  const bool is_source = spec.source() == state_.host();
  LightHost& source = *cell_.hosts.at(spec.source());
  if (!order.ticket().empty() && is_fresh(spec)) {
    wire::MigrationReport& report = migrations_[spec.id()].report;
    *report.mutable_spec() = spec;
    report.set_role(is_source ? wire::SOURCE : wire::DESTINATION);
    report.set_data_pages(spec.vm().pages());
    if (!is_source) {
      wire::GuestReport& guest = guests_[spec.vm().vm()];
      *guest.mutable_spec() = spec.vm();
      guest.set_generation(spec.generation() + 1);
      guest.set_state(wire::GuestReport::INCOMING);
      if (state_.cordoned() || !source.migrations_.contains(spec.id())) {
        source.end(spec.id(), wire::Outcome::ABORTED);
        return end(spec.id(), wire::Outcome::ABORTED);
      }
      source.migrations_.at(spec.id()).report.set_ready(true);
      source.report_soon();
    }
  }
  const auto outbound = source.migrations_.find(spec.id());
  if (outbound == source.migrations_.end()) return;
  if (is_source && !order.wait()) outbound->second.released = true;
  source.hand_over(spec.id());
}

void LightHost::hand_over(const std::string& id) {
  Migration& outbound = migrations_.at(id);
  if (!outbound.released || !outbound.report.ready() || outbound.report.committed()) return;
  const wire::MigrationSpec& spec = outbound.report.spec();
  LightHost& destination = *cell_.hosts.at(spec.destination());
  Migration& inbound = destination.migrations_.at(id);
  for (Migration* side : {&outbound, &inbound}) {
    side->report.set_committed(true);
    side->report.set_state(wire::TRANSFERRING);
    side->report.set_epoch(1);
  }
  inbound.report.set_pages_missing(spec.vm().pages());
  inbound.started = now();
  inbound.length = net::jittered(cell_.transfer_time);
  guests_.at(spec.vm().vm()).set_state(wire::GuestReport::FROZEN);
  destination.guests_.at(spec.vm().vm()).set_state(wire::GuestReport::SPLIT);
  ++cell_.migrations_in_flight;
  report_soon();
  destination.report_soon();
}

void LightHost::advance(Migration& inbound) {
  wire::MigrationReport& report = inbound.report;
  const double done =
      std::min(1.0, to_seconds(now() - inbound.started) / to_seconds(inbound.length));
  report.set_data_pages_arrived(done * report.data_pages());
  report.set_pages_missing(report.data_pages() - report.data_pages_arrived());
  report.set_page_map(std::string(kPageMapParts, static_cast<char>(static_cast<int>(done * 255))));
  if (done < 1) return;
  const wire::MigrationSpec spec = report.spec();
  cell_.hosts.at(spec.source())->end(spec.id(), wire::Outcome::COMPLETED);
  end(spec.id(), wire::Outcome::COMPLETED);
  --cell_.migrations_in_flight;
  ++cell_.migrations_finished;
}

void LightHost::end(const std::string& id, wire::Outcome::Result result) {
  const auto ended = migrations_.extract(id);
  if (!ended) return;
  const wire::MigrationReport& report = ended.mapped().report;
  const std::string& vm = report.spec().vm().vm();
  wire::Outcome& outcome = outcomes_[id];
  outcome.set_id(id);
  outcome.set_result(result);
  outcome.set_vm(vm);
  outcome.set_generation(guests_.at(vm).generation());
  *outcome.mutable_migration() = report.spec();
  outcome.set_role(report.role());
  *outcome.mutable_last_report() = report;
  if ((result == wire::Outcome::COMPLETED) == (report.role() == wire::DESTINATION)) {
    guests_.at(vm).set_state(wire::GuestReport::RUNNING);
  } else {
    guests_.erase(vm);
  }
  report_soon();
}

void LightHost::tick() {
  if (!migrations_.empty() || ++ticks_since_report_ >= kIdleTicks) report_soon();
  for (auto next = migrations_.begin(); next != migrations_.end();) {
    Migration& migration = next++->second;
    if (migration.report.role() == wire::DESTINATION && migration.report.committed()) {
      advance(migration);
    }
  }
}

void LightHost::report_soon() {
  if (!std::exchange(report_due_, true)) report_timer_.after(kReportDelay, [this] { report(); });
}

void LightHost::report() {
  report_due_ = false;
  ticks_since_report_ = 0;
  if (!link_) return;
  if (draining_ && guests_.empty() && migrations_.empty()) state_.set_safe_to_reboot(true);
  wire::Report report = state_;
  *report.mutable_roster() = for_peer(state_.roster(), known_to_leader_);
  for (const auto& [vm, guest] : guests_) *report.add_guests() = guest;
  for (const auto& [id, migration] : migrations_) *report.add_migrations() = migration.report;
  for (const auto& [id, outcome] : outcomes_) *report.add_outcomes() = outcome;
  link_->report(std::move(report));
}

}  // namespace ferry::bench
