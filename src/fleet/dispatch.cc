#include "fleet/dispatch.h"

#include <numeric>
#include <unordered_map>

#include "fleet/events.h"
#include "fleet/jobs.h"
#include "fleet/planner/rehearsal.h"
#include "fleet/planner/waves.h"
#include "fleet/progress.h"
#include "fleet/verdicts.h"

namespace ferry::fleet {
namespace {

using HostStage = Layout::Host::Stage;
using FlowStage = Layout::Flow::Stage;

constexpr size_t kTicketWords = 4;
// About how long a release takes to become pages on the wire.
constexpr double kReleaseLeadS = 0.03;
// A shorter pause is probably a stream being replaced, and will want its links back at once.
constexpr Duration kLongPause = 2s;

wire::Mode mode_of(const Job& job) {
  return job.request().mode() == api::warm ? wire::WARM : wire::POSTCOPY;
}

HostStage stage_of(Phase::Phase phase) {
  switch (phase) {
    case Phase::WAITING:
      return HostStage::kWaiting;
    case Phase::EMPTYING:
      return HostStage::kEmptying;
    case Phase::LATCHING:
    case Phase::PATCHING:
      return HostStage::kDown;
    default:
      return HostStage::kSettled;
  }
}

FlowStage stage_of(const Inventory& inventory, const Migration& migration) {
  const api::Migration& view = migration.view();
  const bool heard = inventory.reachable(*migration.source.host) &&
                     inventory.reachable(*migration.destination.host);
  if (!heard || !migration.abort_reason.empty()) return FlowStage::kStalled;
  if (!migration.released && !migration.committed() && view.bytes_done() == 0) {
    return FlowStage::kParked;
  }
  // A channel is also "down" for as long as a prepare takes.
  const bool had_begun =
      migration.committed() ? view.state() == api::Migration::paused : view.bytes_done() > 0;
  if (had_begun && view.paused_for_s() >= to_seconds(kLongPause)) return FlowStage::kStalled;
  const double since_s = to_seconds(inventory.now - migration.progress_at);
  const double left = view.bytes_total() - view.bytes_done();
  const bool ending = view.state() == api::Migration::postcopy && since_s < 0.5 &&
                      left < migration.bytes_per_s * (since_s + kReleaseLeadS);
  return ending ? FlowStage::kEnding : FlowStage::kRunning;
}

bool is_movable(const Inventory& inventory, const Vm& vm, const Host& host) {
  const Copy* copy = vm.copy_on(host, vm.record.generation());
  const auto still_offered = [&](const wire::MigrationReport& report) {
    return report.role() == wire::SOURCE && report.spec().vm().vm() == vm.record.spec().vm();
  };
  return copy && copy->state == wire::GuestReport::RUNNING &&
         copy->trouble != wire::GuestCondition::SHUT_DOWN && vm.verification_id.empty() &&
         inventory.now >= vm.retry_at &&
         std::ranges::none_of(host.report.migrations(), still_offered);
}

// A Layout, and what its indices stand for.
class Survey {
 public:
  // A `proposed` job is laid out as if it had been submitted.
  explicit Survey(Inventory& inventory, const Job* proposed = nullptr) : inventory_(inventory) {
    layout.max_in_flight = inventory.settings.max_in_flight;
    if (proposed) add_job(*proposed);
    for (const auto& [id, job] : inventory.jobs) {
      if (job.active() && job.is(api::JobRequest::migrate)) add_job(job);
    }
    for (const auto& [id, job] : inventory.jobs) {
      if (job.active() && !job.is(api::JobRequest::migrate)) add_job(job);
    }
    for (auto& [id, host] : inventory.hosts) add_host(host, proposed);
    for (Index index = 0; index < jobs.size(); ++index) {
      if (jobs[index]->is(api::JobRequest::migrate)) add_migrant(index);
    }
    for (Index index = 0; index < hosts.size(); ++index) add_guests_of(index);
    for (Migration* migration : inventory.in_flight) {
      flows.push_back(migration);
      layout.flows.push_back(
          {host_index_.at(migration->source.host), host_index_.at(migration->destination.host),
           index_of(inventory.job_of(*migration)), stage_of(inventory, *migration)});
    }
  }

  // Why hosts that have room may be of no use to a guest that fits nowhere; else empty.
  std::string misfit(Index guest, Wait wait) const {
    if (!cannot_fit(wait)) return "";
    const Layout::Guest& entry = layout.guests[guest];
    const std::string stays = why_unmovable(hosts[entry.host]->report, guests[guest]->record.spec(),
                                            mode_of(*jobs[entry.job]));
    return stays.empty() ? kinds_.explain(guests[guest]->objections) : stays;
  }

  Layout layout;
  std::vector<const Job*> jobs;
  std::vector<Host*> hosts;
  std::vector<Vm*> guests;
  std::vector<Migration*> flows;

 private:
  Index index_of(const Job* job) const {
    const auto found = std::ranges::find(jobs, job);
    return found == jobs.end() ? kNone : static_cast<Index>(found - jobs.begin());
  }

  void add_job(const Job& job) {
    const api::JobRequest& request = job.request();
    jobs.push_back(&job);
    layout.jobs.push_back({.max_in_flight = job.record.max_in_flight(),
                           .max_per_host = request.max_per_host(),
                           .max_per_rack = request.max_per_rack(),
                           .max_hosts_down = job.record.max_hosts_down(),
                           .bandwidth_mbit = request.bandwidth_mbit(),
                           .fill = request.fill(),
                           .rolling = job.is(api::JobRequest::rolling),
                           .paused = !job.may_start_moves()});
  }

  void add_host(Host& host, const Job* proposed) {
    const records::Host& record = host.record;
    const auto [rack, added] = rack_index_.try_emplace(record.rack(), layout.racks.size());
    if (added) layout.racks.push_back({.uplink_flows = uplink_flows(inventory_, record.rack())});
    uint32_t& uplink_mbit = layout.racks[rack->second].uplink_mbit;
    uplink_mbit = std::max(uplink_mbit, host.report.rack_uplink_mbit());

    const bool joins = proposed && covers(proposed->request(), host);
    const Job* job = joins ? proposed : inventory_.job_of(host);
    const Phase::Phase phase = joins ? first_phase(job->request(), host) : record.phase();
    const uint64_t used = std::min(inventory_.used_pages(host), record.memory_pages());
    const bool written_off =
        job && phase >= Phase::LATCHING && is_written_off(inventory_, *job, host);
    host_index_[&host] = hosts.size();
    hosts.push_back(&host);
    layout.hosts.push_back(
        {.rack = rack->second,
         .free_pages = record.memory_pages() - used,
         .link_mbit = host.report.link_mbit(),
         .steady = inventory_.steady(host) && !record.quarantined(),
         .open = inventory_.takes_guests(host) && !(joins && phase == Phase::EMPTYING),
         .job = index_of(job),
         .stage = job && !written_off ? stage_of(phase) : HostStage::kSettled,
         .labels = inventory_.labels(host)});
    layout.hosts.back().kind =
        kinds_.add(host.report, host.hypervisor_digest, layout.hosts.back().open);
    // A host that keeps a lost guest's image never goes down, so it must not hold the job's place.
    const auto kept = [](const auto& guest) { return is_kept(guest.state()); };
    if (job && job->is(api::JobRequest::rolling) && phase == Phase::EMPTYING &&
        host.report.guests_size() > 0 && std::ranges::all_of(host.report.guests(), kept)) {
      layout.hosts.back().stage = HostStage::kSettled;
    }
  }

  void add_guest(Vm& vm, Index host, Index job) {
    const wire::VmSpec& spec = vm.record.spec();
    Layout::Guest guest{.host = host,
                        .job = job,
                        .pages = spec.pages(),
                        .priority = spec.priority(),
                        .label = label_of(spec.anti_affinity()),
                        .movable = is_movable(inventory_, vm, *hosts[host])};
    for (const Copy& copy : vm.copies) {
      if (copy.host != hosts[host]) guest.barred.push_back(host_index_.at(copy.host));
    }
    for (const Host* shunned : vm.shunned) guest.shunned.push_back(host_index_.at(shunned));
    guest.unfit_kinds = kinds_.unfit_for(spec, vm.objections);
    if (!why_unmovable(hosts[host]->report, spec, mode_of(*jobs[job])).empty()) {
      guest.unfit_kinds.resize(kinds_.size());
      std::iota(guest.unfit_kinds.begin(), guest.unfit_kinds.end(), 0);
    }
    guests.push_back(&vm);
    layout.guests.push_back(std::move(guest));
  }

  void add_migrant(Index job) {
    for (const Vm* waiting : waiting_guests(inventory_, *jobs[job])) {
      Vm& vm = inventory_.vms.at(waiting->id());
      if (!migrants_.insert(&vm).second) continue;
      add_guest(vm, host_index_.at(vm.host), job);
      if (const Host* chosen = find(inventory_.hosts, HostId(jobs[job]->request().destination()))) {
        layout.guests.back().destination = host_index_.at(chosen);
      }
    }
  }

  void add_guests_of(Index index) {
    const Layout::Host& host = layout.hosts[index];
    if (host.stage == HostStage::kSettled) return;
    std::vector<Vm*> by_name(hosts[index]->vms.begin(), hosts[index]->vms.end());
    std::ranges::stable_sort(by_name, {}, &Vm::label);
    for (Vm* vm : by_name) {
      if (vm->is_alive() && vm->migrations.empty() && !migrants_.contains(vm)) {
        add_guest(*vm, index, host.job);
      }
    }
  }

  Inventory& inventory_;
  std::unordered_map<const Host*, Index> host_index_;
  std::unordered_map<std::string_view, Index> rack_index_;
  std::set<const Vm*> migrants_;
  HostKinds kinds_;
};

// Returns whether the job can empty none of the hosts that it has left.
bool turn_hosts(Inventory& inventory, Survey& survey, Index job) {
  const Wave wave = plan_wave(survey.layout, job);
  apply(wave, survey.layout);
  for (const Index index : wave.begin) set_phase(inventory, *survey.hosts[index], Phase::EMPTYING);
  if (wave.give_back != kNone) {
    set_phase(inventory, *survey.hosts[wave.give_back], Phase::WAITING);
    return_to_service(inventory, *survey.hosts[wave.give_back]);
    survey.layout.hosts[wave.give_back].open = false;  // until its cordon is lifted
  }
  return wave.stuck;
}

void start(Inventory& inventory, const Job& job, const Vm& vm, Host& source, Host& destination,
           bool parked) {
  wire::MigrationSpec spec;
  spec.set_id(inventory.random_name("m"));
  *spec.mutable_vm() = vm.record.spec();
  spec.set_generation(vm.record.generation());
  spec.set_source(source.record.name());
  spec.set_source_incarnation(source.record.incarnation());
  spec.set_source_address(source.report.address());
  spec.set_destination(destination.record.name());
  spec.set_destination_incarnation(destination.record.incarnation());
  spec.set_mode(mode_of(job));
  spec.set_bandwidth_mbit(job.request().bandwidth_mbit());
  spec.set_job(job.id().value);

  Migration& migration = inventory.add_migration(spec);
  for (size_t i = 0; i < kTicketWords; ++i) {
    const uint64_t word = inventory.reign.random();
    migration.ticket.append(reinterpret_cast<const char*>(&word), sizeof word);
  }
  migration.released = !parked;
  migration.source.ordered_at = inventory.ask(source);
  announce(inventory, migration);
}

void release(Inventory& inventory, Migration& migration) {
  // One adopted from another leader goes on only if both of its sides are there.
  const bool whole = migration.ours() || (migration.source.listed && migration.destination.listed);
  if (!whole || migration.released || migration.ended()) return;
  // If that leader never let it go, it may have called it aborted, and the store have forgotten.
  if (!migration.ours() && !migration.source.listed->released() && !migration.committed() &&
      migration.view().bytes_done() == 0) {
    return abort_migration(inventory, migration, "its leader left before letting it go");
  }
  migration.released = true;
  inventory.review_orders(*migration.source.host);
}

}  // namespace

void dispatch(Inventory& inventory) {
  bool any_job = false;
  for (auto& [id, job] : inventory.jobs) {
    if (job.active()) advance(inventory, job);
    any_job |= job.active();
  }
  if (!any_job && inventory.in_flight.empty()) return;

  Survey survey(inventory);
  std::vector<bool> stuck(survey.jobs.size());
  for (Index job = 0; job < survey.jobs.size(); ++job) {
    const Layout::Job& rules = survey.layout.jobs[job];
    if (rules.rolling && !rules.paused) stuck[job] = turn_hosts(inventory, survey, job);
  }

  const Moves moves = plan_moves(survey.layout);
  for (const Index index : moves.releases) release(inventory, *survey.flows[index]);
  for (Index index = 0; index < survey.flows.size(); ++index) {
    const Layout::Flow& flow = survey.layout.flows[index];
    Migration& migration = *survey.flows[index];
    // An adopted warm pass was let go by another leader, and a restarted agent must hear so again.
    if (migration.view().bytes_done() > 0) release(inventory, migration);
    if (flow.stage == FlowStage::kParked && !migration.released &&
        !inventory.takes_guests(*migration.destination.host)) {
      abort_migration(inventory, migration, "its destination was taken out of service");
    }
  }
  for (Index index = 0; index < survey.guests.size(); ++index) {
    const bool no_turn_will_come =
        moves.waits[index] == Wait::kHostsTurn && stuck[survey.layout.guests[index].job];
    survey.guests[index]->wait = no_turn_will_come ? Wait::kNoRoom : moves.waits[index];
    survey.guests[index]->misfit = survey.misfit(index, survey.guests[index]->wait);
  }
  for (const auto& [index, destination, parked] : moves.starts) {
    const Layout::Guest& guest = survey.layout.guests[index];
    survey.guests[index]->wait = Wait::kNotPlanned;
    start(inventory, *survey.jobs[guest.job], *survey.guests[index], *survey.hosts[guest.host],
          *survey.hosts[destination], parked);
  }
}

api::Plan dry_run(Inventory& inventory, const Job& job) {
  Survey survey(inventory, &job);
  const Rehearsal rehearsal = rehearse(survey.layout, 0);
  api::Plan plan;
  plan.set_fits(rehearsal.unplaced.empty());
  for (const Rehearsal::Move& planned : rehearsal.moves) {
    const wire::VmSpec& spec = survey.guests[planned.guest]->record.spec();
    api::Plan::Move& move = *plan.add_moves();
    move.set_vm(wire::name_of(spec));
    move.set_source(survey.hosts[planned.source]->record.name());
    move.set_destination(survey.hosts[planned.destination]->record.name());
    move.set_memory_mib(to_mib(spec.pages()));
    plan.set_bytes_total(plan.bytes_total() + to_bytes(spec.pages()));
  }
  for (const Rehearsal::Unplaced& unplaced : rehearsal.unplaced) {
    api::Waiting& waiting = *plan.add_unplaced();
    waiting.set_vm(survey.guests[unplaced.guest]->label());
    waiting.set_host(survey.hosts[unplaced.host]->record.name());
    waiting.set_fits_nowhere(cannot_fit(unplaced.wait));
    waiting.set_reason(describe(unplaced.wait, survey.misfit(unplaced.guest, unplaced.wait)));
  }
  return plan;
}

}  // namespace ferry::fleet
