#include "core/forecast/hosts.h"

#include <cfloat>

#include <random>

#include "base/check.h"
#include "core/fleet/model/rules.h"
#include "wire/dirty_log.h"
#include "wire/disks.h"
#include "wire/nesting.h"
#include "wire/receipt.h"

namespace ferry::forecast {
namespace {

using Image = wire::GuestReport;

const std::string kJob = "plan";
constexpr Duration kNever = 10 * 366 * 24h;

// Simulated hosts send no heartbeats, so the leader must never take their silence for a failure.
fleet::Settings settings(const CellLayout& cell) {
  fleet::Settings settings{.budgets_span_cells = cell.shares_a_budget,
                           .max_in_flight = cell.max_in_flight,
                           .quiet_limit = kNever,
                           .silence_limit = kNever,
                           .presume_lost_after = kNever,
                           .own_stall = kNever,
                           .settle_time = 0s,
                           .stuck_prepare = kNever,
                           .stuck_precopy = kNever,
                           .stuck_job = kNever,
                           .ended_migrations_kept = 0};
  settings.default_mode = cell.default_mode;
  return settings;
}

// A job gives its notices in every cell as it is submitted, but a cell's forecast begins at its
// turn.
api::Rules with_notices_run_for(Duration time, api::Rules rules) {
  for (api::Rules::Policy& policy : *rules.mutable_policies()) {
    policy.set_notice_s(static_cast<uint32_t>(std::max(0.0, policy.notice_s() - to_seconds(time))));
  }
  return rules;
}

// A guest's own `no_hybrid` on its next host. It keeps its CPU, but gets that host's QEMU and
// process.
std::optional<std::string> after_move(const std::optional<std::string>& no_hybrid,
                                      const wire::Hypervisor& host) {
  if (std::ranges::count(host.offers(), wire::kDirtyLog) > 0) return "";
  if (no_hybrid && no_hybrid->starts_with(wire::kMayRunVms)) return no_hybrid;
  return std::nullopt;
}

}  // namespace

Hosts::Hosts(const CellLayout& cell, const api::Rules& rules, Listener listener, uint64_t seed,
             Time now)
    : listener_(std::move(listener)),
      leader_({CellId("plan"), Term(1), now, 0, std::mt19937_64(seed)}, settings(cell), {}) {
  std::vector<fleet::ListedHost> listed;
  for (const auto& [name, report] : cell.hosts) {
    hosts_[name].self = report;
    listed.push_back({name, report.rack()});
    with_news_.insert(name);
  }
  for (const CellLayout::Guest& guest : cell.guests) {
    Host& host = hosts_.at(guest.host);
    host.guests.insert(guests_.size());
    guests_.push_back(
        {.spec = guest.spec, .host = &host, .no_hybrid = guest.no_hybrid, .disks = guest.disks});
  }
  leader_.set_rules(with_notices_run_for(cell.begins_at, rules));
  leader_.set_hosts(listed);
  exchange(now);
  for (const std::string& name : cell.closed_hosts) {
    api::Command command;
    command.mutable_cordon_host()->set_host(name);
    leader_.handle_command(fleet::CommandId(), command, now);
  }
  if (!cell.closed_hosts.empty()) exchange(now);
  submit(cell, now);
}

void Hosts::submit(const CellLayout& cell, Time now) {
  api::Command command;
  *command.mutable_submit_job() = cell.job;
  command.mutable_submit_job()->set_id(kJob);
  leader_.handle_command(fleet::CommandId(), command, now);
  command.mutable_job_news()->set_job(kJob);
  api::Job& first = (*command.mutable_job_news()->mutable_parts())["first"];
  first.set_part_is_through(true);
  // An inventory has no patch deadline, for which the first patch would have to leave time.
  first.set_longest_patch_s(DBL_MIN);
  if (!cell.has_canary) {
    // This cell's time begins when it is lent a place. The caller adds the wait.
    std::set<std::string> kinds;
    for (const auto& [name, report] : cell.hosts) {
      kinds.emplace(fleet::labelled(report).value_of("hardware").value_or(""));
    }
    first.mutable_canary()->mutable_proven()->Add(kinds.begin(), kinds.end());
  }
  leader_.handle_command(fleet::CommandId(), command, now);
  // True if the job has no part in this cell.
  job_has_ended_ = !leader_.job(JobId(kJob), {.limit = 0});
}

void Hosts::lift_window(Time now) {
  api::Command command;
  command.mutable_change_job()->set_job(kJob);
  command.mutable_change_job()->mutable_change()->set_not_after(0);
  leader_.handle_command(fleet::CommandId(), command, now);
}

api::Job Hosts::job() const { return leader_.job(JobId(kJob), {.limit = 0}).value_or(api::Job()); }

void Hosts::note_news(const Host* host) {
  if (host != nullptr) with_news_.insert(host->self.host());
}

void Hosts::note_progress(Index index, const Progress& progress) {
  Guest& guest = guests_[index];
  guest.progress = progress;
  note_news(guest.host);
  note_news(guest.destination);
}

void Hosts::end_move(Index index, wire::Outcome::Result result) {
  Guest& guest = guests_[index];
  for (Host* side : {guest.host, guest.destination}) {
    if (side == nullptr) continue;
    wire::Outcome& outcome = *side->self.add_outcomes();
    outcome.set_id(guest.move.id());
    outcome.set_result(result);
    outcome.set_role(side == guest.host ? wire::SOURCE : wire::DESTINATION);
    *outcome.mutable_migration() = guest.move;
    side->guests.erase(index);
    note_news(side);
  }
  const bool moved = result == wire::Outcome::COMPLETED;
  if (moved) guest.no_hybrid = after_move(guest.no_hybrid, guest.destination->self.hypervisor());
  guest = {.spec = guest.spec,
           .host = moved ? guest.destination : guest.host,
           .generation = guest.generation + moved,
           .no_hybrid = guest.no_hybrid,
           .disks = guest.disks};
  guest.host->guests.insert(index);
}

void Hosts::set_connected(const std::string& rack, bool connected, Time now) {
  for (auto& [name, host] : hosts_) {
    if (host.self.rack() != rack || std::exchange(host.connected, connected) == connected) continue;
    const HostId id(name);
    connected ? leader_.handle_connected(id, now) : leader_.handle_disconnected(id, now);
    note_news(&host);
  }
}

void Hosts::reboot(const std::string& name) {
  Host& host = hosts_.at(name);
  FERRY_CHECK(host.guests.empty());
  host.draining = false;
  host.self.set_incarnation(host.self.incarnation() + 1);
  host.self.clear_cordoned();
  host.self.clear_safe_to_reboot();
  note_news(&host);
}

wire::Report Hosts::report(Host& host) {
  if (host.draining && host.guests.empty()) host.self.set_safe_to_reboot(true);
  wire::Report report = host.self;
  for (const Index one : host.guests) {
    const Guest& guest = guests_[one];
    const auto& [is_split, pages_arrived, paused_for] = guest.progress;
    const bool is_source = guest.host == &host;
    Image& image = *report.add_guests();
    *image.mutable_spec() = guest.spec;
    image.set_generation(guest.generation + (is_source ? 0 : 1));
    image.set_state(is_source ? (is_split ? Image::FROZEN : Image::RUNNING)
                              : (is_split ? Image::SPLIT : Image::INCOMING));
    if (guest.spec.has_machine()) image.mutable_condition()->set_may_run_vms(false);
    if (guest.no_hybrid) image.mutable_condition()->set_no_hybrid(*guest.no_hybrid);
    if (wire::has_files(guest.disks)) *image.mutable_condition()->mutable_disks() = guest.disks;
    const wire::LocalDisks& disks = guest.spec.has_disks() ? guest.spec.disks() : guest.disks;
    for (wire::DiskPool& pool : *report.mutable_pools()) {
      if (pool.name() != disks.pool()) continue;
      pool.set_free_mib(pool.free_mib() - std::min(pool.free_mib(), wire::mib_of(disks)));
    }
    if (guest.move.id().empty()) continue;
    // The leader waits for a real VM's XML, and passes it on unread.
    if (is_source && guest.spec.has_machine()) image.mutable_condition()->set_domain("<domain/>");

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

void Hosts::obey(Host& host, const wire::Orders& orders) {
  if (!host.connected || orders.incarnation() != host.self.incarnation()) return;
  note_news(&host);
  host.self.set_highest_term(orders.term());
  host.self.set_orders_sequence(orders.sequence());
  if (orders.service() != wire::Orders::UNCHANGED) {
    host.self.set_cordoned(orders.service() != wire::Orders::IN_SERVICE);
    host.draining = orders.service() == wire::Orders::DRAINING;
    if (!host.self.cordoned()) host.self.clear_safe_to_reboot();
  }
  auto& outcomes = *host.self.mutable_outcomes();
  for (const std::string& receipt : orders.acknowledged_outcomes()) {
    const auto outcome =
        std::ranges::find(outcomes, wire::id_in_receipt(receipt), &wire::Outcome::id);
    if (outcome != outcomes.end()) outcomes.erase(outcome);
  }
  for (const wire::Orders::Migrate& order : orders.migrate()) migrate(host, order);
  for (const wire::Orders::Verdict& verdict : orders.verdicts()) {
    for (const Index one : std::set(host.guests)) {
      if (guests_[one].move.id() == verdict.migration()) listener_.abort(one);
    }
  }
}

void Hosts::migrate(Host& host, const wire::Orders::Migrate& order) {
  const wire::MigrationSpec& spec = order.spec();
  const Index one = std::stoul(spec.vm().vm());
  Guest& guest = guests_[one];
  if (guest.move.id().empty() && !order.ticket().empty() && guest.host == &host &&
      guest.generation == spec.generation()) {
    guest.move = spec;
  }
  if (guest.move.id() != spec.id()) return;
  const bool was_under_way = guest.released && guest.destination != nullptr;
  if (guest.host == &host) {
    guest.released |= !order.wait();
  } else if (host.guests.insert(one).second) {
    guest.destination = &host;
    listener_.prepare(one, guest.move);
  }
  if (!was_under_way && guest.released && guest.destination != nullptr) listener_.release(one);
}

Time Hosts::exchange(Time now) {
  for (bool busy = true; busy;) {
    for (const std::string& name : std::exchange(with_news_, {})) {
      if (Host& host = hosts_.at(name); host.connected) leader_.handle_report(report(host), now);
    }
    const fleet::Effects effects = leader_.poll(now);
    if (!effects.writes.empty()) leader_.handle_written();
    for (const auto& [host, orders] : effects.orders) obey(hosts_.at(host.value), orders);
    for (const fleet::Patch& patch : effects.patches) listener_.patch(patch.host.value);
    for (const api::Event& event : effects.events) {
      if (event.kind() != "job") continue;
      canary_has_passed_ |= event.state() == "canary_passed";
      // A forecast has no operator to resume a job that has paused itself, so that job has ended.
      job_has_ended_ |=
          event.state() == "completed" || event.state() == "failed" || event.state() == "halted";
    }
    busy = !effects.writes.empty() || !with_news_.empty();
  }
  return leader_.next_plan_at();
}

}  // namespace ferry::forecast
