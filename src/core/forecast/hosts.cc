#include "core/forecast/hosts.h"

#include <fmt/format.h>

#include <random>

#include "base/check.h"

namespace ferry::forecast {
namespace {

using fleet::Index;
using Image = wire::GuestReport;

const std::string kJob = "plan";
constexpr Duration kNever = 10 * 366 * 24h;

// Simulated hosts send no heartbeats, so the leader must never take their silence for a failure.
fleet::Settings settings() {
  return {.quiet_limit = kNever,
          .silence_limit = kNever,
          .presume_lost_after = kNever,
          .own_stall = kNever,
          .settle_time = 0s,
          .stuck_prepare = kNever,
          .stuck_precopy = kNever,
          .stuck_job = kNever,
          .ended_migrations_kept = 0};
}

// The leader handles hosts and guests in order of name, so names must sort as their numbers do.
std::string name_of(char kind, Index index) { return fmt::format("{}{:08}", kind, index); }
Index index_of(const std::string& name) { return std::stoul(name.substr(1)); }

}  // namespace

Hosts::Hosts(const CellLayout& cell, const Inventory& inventory, Listener listener, uint64_t seed,
             Time now)
    : listener_(std::move(listener)),
      leader_({CellId("plan"), Term(1), now, 0, std::mt19937_64(seed)}, settings(), {}) {
  std::vector<fleet::ListedHost> listed;
  for (Index index = 0; const fleet::Layout::Host& host : cell.hosts) {
    wire::Report& self = hosts_.emplace_back().self;
    self.set_host(name_of('h', index));
    self.set_rack(name_of('r', host.rack));
    self.set_incarnation(1);
    self.set_memory_pages(host.free_pages);
    self.set_link_mbit(host.link_mbit);
    self.set_rack_uplink_mbit(cell.racks[host.rack].uplink_mbit);
    for (Index selection = 0; selection < cell.selections.size(); ++selection) {
      if (cell.selections[selection][index]) self.add_labels(name_of('s', selection) + "=yes");
    }
    listed.push_back({self.host(), self.rack()});
    with_news_.insert(index++);
  }
  for (Index index = 0; const fleet::Layout::Guest& guest : cell.guests) {
    wire::VmSpec& spec = guests_.emplace_back(Guest{.host = guest.host}).spec;
    spec.set_vm(name_of('g', index));
    spec.set_pages(guest.pages);
    spec.set_priority(guest.priority);
    if (guest.label) spec.set_anti_affinity(std::to_string(guest.label));
    if (guest.selection != fleet::kNone) spec.set_host_selector(name_of('s', guest.selection));
    for (const Index budget : guest.budgets) spec.add_labels(name_of('b', budget) + "=yes");
    Host& host = hosts_[guest.host];
    host.self.set_memory_pages(host.self.memory_pages() + guest.pages);
    host.guests.insert(index++);
  }
  api::Rules rules;
  for (Index index = 0; index < cell.budgets.size(); ++index) {
    api::Rules::Budget& budget = *rules.add_budgets();
    budget.set_name(name_of('b', index));
    budget.set_selector(budget.name());
    budget.set_max_moving(cell.budgets[index]);
  }
  leader_.set_rules(std::move(rules));
  leader_.set_hosts(listed);
  exchange(now);
  submit(cell, inventory, now);
}

void Hosts::submit(const CellLayout& cell, const Inventory& inventory, Time now) {
  const fleet::Layout::Job& rules = cell.jobs[0];
  api::Command command;
  command.mutable_submit_job()->set_id(kJob);
  api::JobRequest& request = *command.mutable_submit_job()->mutable_request();
  request.set_kind(rules.rolling ? api::JobRequest::rolling : api::JobRequest::evacuate);
  request.set_mode(inventory.mode());
  request.set_max_in_flight(rules.max_in_flight);
  request.set_max_per_host(rules.max_per_host);
  request.set_max_hosts_down(rules.max_hosts_down);
  request.set_fill(rules.fill);
  for (Index index = 0; index < cell.hosts.size(); ++index) {
    if (cell.hosts[index].job == 0) request.add_hosts(name_of('h', index));
  }
  if (rules.rolling) {
    request.set_canary_hosts(inventory.canary_hosts());
    request.set_soak_s(inventory.soak_s());
  }
  const bool follows_canary = request.canary_hosts() > 0 && !cell.has_canary;
  command.mutable_submit_job()->set_wait_for_canary(follows_canary);
  leader_.handle_command(fleet::CommandId(), command, now);
  if (follows_canary) {
    // This cell's time begins when the canary has passed. The caller adds the wait.
    command.mutable_canary_ended()->set_job(kJob);
    command.mutable_canary_ended()->set_passed(true);
    leader_.handle_command(fleet::CommandId(), command, now);
  }
  // True if the job has no part in this cell.
  job_has_ended_ = !leader_.job(JobId(kJob), {.limit = 0});
}

api::Job Hosts::job() const { return leader_.job(JobId(kJob), {.limit = 0}).value_or(api::Job()); }

void Hosts::note_progress(Index index, const Progress& progress) {
  Guest& guest = guests_[index];
  guest.progress = progress;
  with_news_.insert(guest.host);
  if (guest.destination != fleet::kNone) with_news_.insert(guest.destination);
}

void Hosts::end_move(Index index, wire::Outcome::Result result) {
  Guest& guest = guests_[index];
  for (const Index side : {guest.host, guest.destination}) {
    if (side == fleet::kNone) continue;
    wire::Outcome& outcome = *hosts_[side].self.add_outcomes();
    outcome.set_id(guest.move.id());
    outcome.set_result(result);
    outcome.set_role(side == guest.host ? wire::SOURCE : wire::DESTINATION);
    *outcome.mutable_migration() = guest.move;
    hosts_[side].guests.erase(index);
    with_news_.insert(side);
  }
  const bool moved = result == wire::Outcome::COMPLETED;
  guest = {guest.spec, moved ? guest.destination : guest.host, guest.generation + moved};
  hosts_[guest.host].guests.insert(index);
}

void Hosts::set_connected(Index index, bool connected, Time now) {
  if (std::exchange(hosts_[index].connected, connected) == connected) return;
  const HostId id(hosts_[index].self.host());
  connected ? leader_.handle_connected(id, now) : leader_.handle_disconnected(id, now);
  with_news_.insert(index);
}

void Hosts::reboot(Index index) {
  Host& host = hosts_[index];
  FERRY_CHECK(host.guests.empty());
  host.draining = false;
  host.self.set_incarnation(host.self.incarnation() + 1);
  host.self.clear_cordoned();
  host.self.clear_safe_to_reboot();
  with_news_.insert(index);
}

wire::Report Hosts::report(Index index) {
  Host& host = hosts_[index];
  if (host.draining && host.guests.empty()) host.self.set_safe_to_reboot(true);
  wire::Report report = host.self;
  for (const Index one : host.guests) {
    const Guest& guest = guests_[one];
    const auto& [is_split, pages_arrived, paused_for] = guest.progress;
    const bool is_source = guest.host == index;
    Image& image = *report.add_guests();
    *image.mutable_spec() = guest.spec;
    image.set_generation(guest.generation + (is_source ? 0 : 1));
    image.set_state(is_source ? (is_split ? Image::FROZEN : Image::RUNNING)
                              : (is_split ? Image::SPLIT : Image::INCOMING));
    if (guest.move.id().empty()) continue;

    wire::MigrationReport& side = *report.add_migrations();
    *side.mutable_spec() = guest.move;
    side.set_role(is_source ? wire::SOURCE : wire::DESTINATION);
    side.set_committed(is_split);
    side.set_state(paused_for > 0s ? wire::PAUSED
                   : is_split      ? wire::TRANSFERRING
                                   : wire::PREPARING);
    side.set_data_pages(guest.spec.pages());
    side.set_data_pages_arrived(pages_arrived);
    side.set_paused_for_ms(paused_for / 1ms);
  }
  return report;
}

void Hosts::obey(Index index, const wire::Orders& orders) {
  Host& host = hosts_[index];
  if (!host.connected || orders.incarnation() != host.self.incarnation()) return;
  with_news_.insert(index);
  host.self.set_highest_term(orders.term());
  host.self.set_orders_sequence(orders.sequence());
  if (orders.service() != wire::Orders::UNCHANGED) {
    host.self.set_cordoned(orders.service() != wire::Orders::IN_SERVICE);
    host.draining = orders.service() == wire::Orders::DRAINING;
    if (!host.self.cordoned()) host.self.clear_safe_to_reboot();
  }
  auto& outcomes = *host.self.mutable_outcomes();
  for (const std::string& id : orders.acknowledged_outcomes()) {
    const auto outcome = std::ranges::find(outcomes, id, &wire::Outcome::id);
    if (outcome != outcomes.end()) outcomes.erase(outcome);
  }
  for (const wire::Orders::Migrate& order : orders.migrate()) migrate(index, order);
  for (const wire::Orders::Verdict& verdict : orders.verdicts()) {
    for (const Index one : std::set(host.guests)) {
      if (guests_[one].move.id() == verdict.migration()) listener_.abort(one);
    }
  }
}

void Hosts::migrate(Index index, const wire::Orders::Migrate& order) {
  const wire::MigrationSpec& spec = order.spec();
  const Index one = index_of(spec.vm().vm());
  Guest& guest = guests_[one];
  if (guest.move.id().empty() && !order.ticket().empty() && guest.host == index &&
      guest.generation == spec.generation()) {
    guest.move = spec;
  }
  if (guest.move.id() != spec.id()) return;
  const bool was_under_way = guest.released && guest.destination != fleet::kNone;
  if (guest.host == index) {
    guest.released |= !order.wait();
  } else if (hosts_[index].guests.insert(one).second) {
    guest.destination = index;
    listener_.prepare(one, guest.host, index);
  }
  if (!was_under_way && guest.released && guest.destination != fleet::kNone) listener_.release(one);
}

Time Hosts::exchange(Time now) {
  for (bool busy = true; busy;) {
    for (const Index index : std::exchange(with_news_, {})) {
      if (hosts_[index].connected) leader_.handle_report(report(index), now);
    }
    const fleet::Effects effects = leader_.poll(now);
    if (!effects.writes.empty()) leader_.handle_written();
    for (const auto& [host, orders] : effects.orders) obey(index_of(host.value), orders);
    for (const fleet::Patch& patch : effects.patches) listener_.patch(index_of(patch.host.value));
    for (const api::Event& event : effects.events) {
      if (event.kind() != "job") continue;
      canary_has_passed_ |= event.state() == "canary_passed";
      // A forecast has no operator to resume a job that has paused itself, so that job has ended.
      job_has_ended_ |= event.state() != "running" && !event.state().starts_with("canary_");
    }
    busy = !effects.writes.empty() || !with_news_.empty();
  }
  return leader_.next_plan_at();
}

}  // namespace ferry::forecast
