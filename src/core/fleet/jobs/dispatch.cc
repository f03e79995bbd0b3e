#include "core/fleet/jobs/dispatch.h"
#include "core/fleet/jobs/turns.h"

#include <fmt/format.h>

#include <cmath>
#include <deque>
#include <numeric>
#include <unordered_map>

#include "core/fleet/jobs/blocked_hosts.h"
#include "core/fleet/jobs/guard.h"
#include "core/fleet/jobs/health.h"
#include "core/fleet/jobs/jobs.h"
#include "core/fleet/jobs/look_ahead.h"
#include "core/fleet/jobs/notices.h"
#include "core/fleet/jobs/prospects.h"
#include "core/fleet/jobs/put_off.h"
#include "core/fleet/jobs/soak.h"
#include "core/fleet/jobs/speed.h"
#include "core/fleet/jobs/steps_aside.h"
#include "core/fleet/jobs/symptoms.h"
#include "core/fleet/jobs/unmovable.h"
#include "core/fleet/model/gatherings.h"
#include "core/fleet/model/grants.h"
#include "core/fleet/model/hosts_down.h"
#include "core/fleet/model/namesakes.h"
#include "core/fleet/model/node_room.h"
#include "core/fleet/observe/observer.h"
#include "core/fleet/planner/links.h"
#include "core/fleet/planner/make_room.h"
#include "core/fleet/planner/pace.h"
#include "core/fleet/planner/packing.h"
#include "core/fleet/planner/rehearsal.h"
#include "core/fleet/planner/spread.h"
#include "core/fleet/planner/trial.h"
#include "core/fleet/planner/waves.h"
#include "core/fleet/status/forwarders.h"
#include "core/fleet/status/job_report.h"
#include "core/fleet/status/job_views.h"
#include "core/fleet/status/reconciler.h"
#include "core/fleet/status/routes.h"
#include "core/fleet/status/views.h"

namespace ferry::fleet {
namespace {

// After a job's ceiling is lowered, other cells may have more in flight than their new shares.
uint32_t moves_beyond_other_shares(const Job& job) {
  const uint32_t ceiling = job.request().max_in_flight();
  if (ceiling == 0 || !job.record->view().has_first_request()) return 0;
  const bool was_lowered = below(ceiling, job.record->view().first_request().max_in_flight());
  if (was_lowered && job.has_other_parts() && !job.watch.news_at) return ceiling;
  uint32_t all = job.record->max_in_flight();
  for (const auto& [cell, part] : job.watch.other_parts) {
    // Until it has the change it may start more.
    const bool has_turn = part.after_cell().empty() && !has_had_its_turn(part);
    const bool lacks_change = has_turn && below(ceiling, part.request().max_in_flight());
    all += lacks_change ? ceiling : part.vms().moving();
  }
  return all - std::min(all, ceiling);
}

// A host that is heard only over the fallback network gets no new move, unless a job asks for that.
bool lacks_network(const Model& model, const Host& host) {
  const auto asks = [&](const auto& entry) {
    const Job& job = entry.second;
    if (!job.active() || !job.request().over_fallback()) return false;
    const Members<Vm> named = model.vms_called(job.request().vm());
    return model.job_of(host) == &job || job.request().destination() == host.name() ||
           std::ranges::any_of(named, [&](const Vm* vm) { return &vm->host() == &host; });
  };
  return host.report->over_fallback() && std::ranges::none_of(model.jobs(), asks);
}

using HostStage = Layout::Host::Stage;
using FlowStage = Layout::Flow::Stage;

constexpr size_t kTicketWords = 4;
constexpr uint32_t kFailuresInARow = 3;  // and another guest had better step aside
// About how long a release takes to become pages on the wire.
constexpr double kReleaseLeadS = 0.03;
// A shorter pause is probably a stream being replaced, and will want its links back at once.
constexpr Duration kLongPause = 2s;

HostStage stage_of(Phase::Phase phase) {
  switch (phase) {
    case Phase::WAITING:
      return HostStage::kWaiting;
    case Phase::EMPTYING:
      return HostStage::kEmptying;
    case Phase::LATCHING:
    case Phase::PATCHING:
    case Phase::CHECKING:
      return HostStage::kDown;
    default:
      return HostStage::kSettled;
  }
}

FlowStage stage_of(const Model& model, const Migration& migration) {
  const MigrationStatus& status = *migration.status;
  const Progress& progress = *migration.progress;
  const api::Migration& figures = progress.figures;
  const bool heard =
      migration.source->status->reachable && migration.destination->status->reachable;
  if (!heard || (!status.abort_reason.empty() && !status.committed)) return FlowStage::kStalled;
  if (!migration.intent->released && !status.committed && figures.bytes_done() == 0) {
    return FlowStage::kParked;
  }
  if (!status.committed && progress.destination && is_stuck(*progress.destination) &&
      !progress.destination->connects()) {
    return FlowStage::kStalled;
  }
  // A channel also counts as down while its move is being prepared, which is no pause.
  const bool had_begun =
      status.committed ? status.state == api::Migration::paused : figures.bytes_done() > 0;
  if (had_begun && figures.paused_for_s() >= to_seconds(kLongPause)) return FlowStage::kStalled;
  const double since_s = to_seconds(model.now() - progress.advanced_at);
  const double left = figures.bytes_total() - figures.bytes_done();
  const bool ending = status.state == api::Migration::postcopy && since_s < 0.5 &&
                      left < progress.bytes_per_s * (since_s + kReleaseLeadS);
  return ending ? FlowStage::kEnding : FlowStage::kRunning;
}

bool is_movable(const Model& model, const Vm& vm) {
  const auto still_offered = [&](const wire::MigrationReport& report) {
    return report.role() == wire::SOURCE && report.spec().vm().vm() == vm.id;
  };
  return vm.status->runs_whole && vm.status->state != api::Vm::shut_down &&
         !vm.status->verification.pending() && model.now() >= vm.attempts->retry_at &&
         std::ranges::none_of(vm.host().report->migrations(), still_offered);
}

// How many moves an uplink of unknown speed may carry: one more than it has been seen to serve at
// full speed. That one either raises the peak, or shows that the uplink is full.
uint32_t uplink_flows(const Peaks& peaks, const std::string& rack) {
  const double* peak = find(peaks.uplinks, rack);
  if (peak == nullptr || peaks.flow == 0) return 2;
  return std::max<uint32_t>(std::lround(*peak / peaks.flow), 1) + 1;
}

// Whether the roll's canary has given way, and no other has taken its place. Only the roll can then
// end the wait of a guest that avoids canaries.
bool lacks_a_canary(const Job& roll) {
  const auto gave_way = [&](const Host* host) {
    return has_given_way(roll, *host) && has_untried_patch(*host);
  };
  const auto is_tried = [](const Host* host) { return is_down(*host) || host->is_soaking(); };
  return std::ranges::any_of(roll.status->hosts, gave_way) &&
         std::ranges::none_of(roll.status->hosts, is_tried);
}

// The planner's Layout, and the hosts, guests and jobs that its indices stand for.
class Survey {
 public:
  // A `proposed` job is laid out as if it had been submitted.
  Survey(const Model& model, Scope scope, const Job* proposed = nullptr) : model_(model) {
    layout.hosts.reserve(model.hosts().size());
    layout.max_in_flight = model.settings.max_in_flight;
    if (proposed) add_job(*proposed);
    for (const auto& [id, job] : model.jobs()) {
      if (job.active() && job.is(api::JobRequest::migrate)) add_job(job);
    }
    for (const auto& [id, job] : model.jobs()) {
      if (job.active() && !job.is(api::JobRequest::migrate)) add_job(job);
    }
    for (const auto& [id, host] : model.hosts()) add_host(host, proposed);
    add_experience(model, layout);
    for (Index index = 0; index < jobs.size(); ++index) {
      if (jobs[index]->is(api::JobRequest::migrate)) add_migrant(index, jobs[index] == proposed);
    }
    layout.guests.reserve(scope == Scope::kWaves ? model.vms().size() : 0);
    for (Index index = 0; index < hosts.size(); ++index) {
      const HostStage stage = layout.hosts[index].stage;
      if (stage == HostStage::kSettled && layout.hosts[index].under_test) add_test_of(index);
      if (stage == HostStage::kSettled || (stage == HostStage::kWaiting && scope != Scope::kWaves))
        continue;
      add_guests_of(index);
    }
    for (const Migration* migration : model.totals->in_flight) {
      if (migration->status->one_sided) continue;
      rules_.add_moving(*(*migration->vm)->treatment);
      flows.push_back(migration);
      layout.flows.push_back(
          {migration->source->index_in_plan, migration->destination->index_in_plan,
           index_of(model.job_of(*migration)), stage_of(model, *migration),
           label_of(migration->spec.vm().anti_affinity()), seconds_left(model, layout, *migration),
           &(*migration->vm)->host() == migration->source});
      if (const Layout::Flow& flow = layout.flows.back(); flow.may_stay) {
        move_member(layout, flow.label, flow.source, flow.destination);
      }
      add_if_straggling(*migration);
    }
  }

  // Why a guest fits nowhere, or its host gets no turn; else empty.
  std::string misfit(Index guest, Wait wait) const {
    const Layout::Guest& entry = layout.guests[guest];
    if (layout.hosts[entry.host].blocked && !layout.is_due(entry)) {
      return "its host " + hosts[entry.host]->status->blocker;
    }
    if (!cannot_fit(wait)) return "";
    const Vm& vm = *guests[guest];
    const api::JobRequest& request = jobs[entry.job]->request();
    const Treatment& treatment = *vm.treatment;
    const std::string selector = treatment.host_selector(*vm.spec, request.destination_selector());
    for (const std::string& why :
         {treatment.why_forbidden(),
          why_unmovable(*hosts[entry.host]->report, *vm.spec, treatment.mode(request))}) {
      if (!why.empty()) return why;
    }
    std::string why = kinds_.explain(vm.plan.objections);
    if (const auto kept = namesakes_.find(&vm); kept != namesakes_.end()) {
      why += fmt::format("{}{} {}", why.empty() ? "" : "; ", hosts[kept->second.front()]->name(),
                         wire::keeps_a_namesake(vm.name()));
    }
    if (why.empty() && !selector.empty()) why = "it may go only to hosts that match " + selector;
    if (!entry.seats.empty()) {
      why += (why.empty() ? "it needs " : "; it needs ") + wire::describe(entry.seats);
    }
    return std::string(describe(wait)) + (why.empty() ? "" : " (" + why + ")");
  }

  void limit_budgets(const Places& granted) { rules_.limit_budgets(granted); }

  // The guests that no job is to move for now.
  struct Bystanders {
    std::vector<const Vm*> vms;
    std::vector<Layout::Guest> guests;
  };
  Bystanders bystanders(Index job) {
    Bystanders all;
    if (jobs[job]->is(api::JobRequest::migrate)) return all;
    std::set<const Vm*> taken = migrants_;
    for (Index index = 0; index < guests.size(); ++index) {
      if (layout.is_due(layout.guests[index])) taken.insert(guests[index]);
      // A move that is booked for later does not pin its guest.
      if (migrants_.contains(guests[index]) && jobs[layout.guests[index].job]->watch.too_early)
        taken.erase(guests[index]);
    }
    for (Index index = 0; index < hosts.size(); ++index) {
      const Layout::Host& host = layout.hosts[index];
      const bool awaits_other_roll = host.stage == HostStage::kWaiting && host.job != job;
      if ((host.stage != HostStage::kSettled && !awaits_other_roll) || !host.open) continue;
      for (const Vm* vm : *hosts[index]->vms) {
        if (!vm->status->can_be_planned() || taken.contains(vm)) continue;
        all.vms.push_back(vm);
        all.guests.push_back(lay_out(*vm, index, job));
      }
    }
    return all;
  }

  // Returns whether any guest is to step aside for the job.
  bool make_room(Index job, bool is_stuck) {
    const Bystanders all = bystanders(job);
    const auto joined = fleet::make_room(layout, job, all.guests, is_stuck);
    if (!joined) return false;
    for (const Index index : *joined) note_joined(all.vms[index]);
    return true;
  }

  // Returns whether a move that is to show the host's speed is under way, or planned. With
  // `only_looks` it is left to the next plan, since this step's soaks did not count on it.
  bool find_speed_test(Index job, const Host& host, bool only_looks) {
    // What fits there is known only once it is at rest.
    const auto has_left = [](const auto& image) { return image.state() == image.FROZEN; };
    if (!host.status->steady || !host.migrations->empty() ||
        std::ranges::any_of(host.report->guests(), has_left)) {
      return true;
    }
    std::vector<Layout::Guest*> all;
    const bool keeps_yardstick =
        host.attempt().before.rate == 0 && jobs[job]->status->waiting_guests == 1;
    for (Index index = 0; index < guests.size(); ++index) {
      if (layout.guests[index].job == job &&
          (!keeps_yardstick || in_job(*guests[index], jobs[job]->id))) {
        all.push_back(&layout.guests[index]);
      }
    }
    Bystanders others = bystanders(job);
    for (Index index = 0; index < others.guests.size(); ++index) {
      if (in_job(*others.vms[index], jobs[job]->id)) all.push_back(&others.guests[index]);
    }
    const auto is_peer = [&](Index other) { return can_show_speed_of(host, *hosts[other]); };
    std::deque<Layout::Guest> copies;
    for (Layout::Guest*& guest : all) {
      if (only_looks) guest = &copies.emplace_back(*guest);
    }
    const Layout::Guest* chosen = plan_speed_test(layout, host.index_in_plan, all, is_peer);
    for (Index index = 0; index < others.guests.size(); ++index) {
      if (chosen != &others.guests[index]) continue;
      layout.guests.push_back(others.guests[index]);
      note_joined(others.vms[index]);
    }
    return chosen != nullptr;
  }

  // See chart_course().
  Layout at_rest(Index job) {
    // A move to a host that has been closed is withdrawn, unless it has been handed over.
    const auto turns_back = [&](const Migration& move) {
      return !move.status->committed && !layout.hosts[move.destination->index_in_plan].open;
    };
    const auto place_of = [&](const Vm& vm) {
      const Migration* move = vm.migrations->empty() ? nullptr : *vm.migrations->begin();
      return move && !turns_back(*move) ? move->destination : &vm.host();
    };
    std::vector<const Vm*> vms;
    for (const auto& [id, vm] : model_.vms()) {
      if (vm.status->is_alive()) vms.push_back(&vm);
    }
    std::ranges::stable_sort(vms, {}, [&](const Vm* vm) {
      const Index host = place_of(*vm)->index_in_plan;
      const bool has_turn = layout.hosts[host].stage == HostStage::kEmptying;
      return std::pair(host, has_turn ? std::string_view(vm->name()) : vm->id);
    });
    std::vector<Layout::Guest> all;
    for (const Vm* vm : vms) {
      Layout::Guest& guest = all.emplace_back(lay_out(*vm, place_of(*vm)->index_in_plan, job));
      if (!vm->migrations->empty() && std::exchange(guest.owed_step, kNone) != kNone) {
        guest.may_step_aside = false;
      }
    }
    Layout rest = layout;
    rest.guests = std::move(all);
    rest.flows.clear();
    for (Index index = 0; index < flows.size(); ++index) {
      const Layout::Flow& flow = layout.flows[index];
      if (flow.may_stay && turns_back(*flows[index])) {
        move_member(rest, flow.label, flow.destination, flow.source);
      }
    }
    for (const Host* host : hosts) {
      Layout::Host& entry = rest.hosts[host->index_in_plan];
      entry.steady = !host->status->recorded.quarantined;
      entry.open |= host->status->reopening && entry.stage <= HostStage::kWaiting;
      if (entry.stage == HostStage::kDown) entry.stage = HostStage::kEmptying;
      for (const wire::GuestReport& image : host->report->guests()) {
        const Vm* vm = find(model_.vms(), image.spec().vm());
        if (vm == nullptr || place_of(*vm) == host) continue;
        entry.free_pages += image.spec().pages();
        if (image.spec().has_machine()) entry.nodes.take(seats_of(image.spec(), *host->report), -1);
        std::erase(entry.labels, label_of(image.spec().anti_affinity()));
      }
    }
    return rest;
  }

  Outlook outlook(const std::vector<const Job*>& careful) {
    Outlook outlook{careful};
    for (const Job* job : careful)
      outlook.at_rest.push_back({index_of(job), at_rest(index_of(job))});
    return outlook;
  }

  void follow(Index job) {
    const Bystanders all = bystanders(job);
    const bool waits = awaits_other_course(model_, *jobs[job]);
    const std::vector<Index> joined =
        follow_with_guests(waits ? Course() : *jobs[job]->watch.course, layout, job, all.guests);
    for (const Index index : joined) {
      note_joined(all.vms[index]);
    }
  }

  Layout layout;
  std::vector<const Job*> jobs;
  std::vector<const Host*> hosts;
  std::vector<const Vm*> guests;
  std::vector<const Migration*> flows;
  std::vector<std::string> reasons_to_leave;  // of each straggler

 private:
  // For a bystander that has joined the end of the layout's guests. A guest belongs to one job at a
  // time, or each would keep replacing the other's notice.
  void note_joined(const Vm* vm) {
    if (const auto listed = std::ranges::find(guests, vm); listed != guests.end()) {
      layout.guests.erase(layout.guests.begin() + (listed - guests.begin()));
      guests.erase(listed);
    }
    guests.push_back(vm);
  }

  Index index_of(const Job* job) const {
    const auto found = std::ranges::find(jobs, job);
    return found == jobs.end() ? kNone : static_cast<Index>(found - jobs.begin());
  }

  void add_job(const Job& job) {
    const api::JobRequest& request = job.request();
    jobs.push_back(&job);
    layout.jobs.push_back(
        {.max_in_flight = job.record->max_in_flight(),
         .used_elsewhere = moves_beyond_other_shares(job),
         .max_per_host = request.max_per_host(),
         .max_per_rack = request.max_per_rack(),
         .max_hosts_down = job.watch.width > 0 ? job.watch.width : share_of_hosts_down(*job.record),
         .max_hosts_down_per_rack = request.max_hosts_down_per_rack(),
         .bandwidth_mbit = request.bandwidth_mbit(),
         .fill = request.fill(),
         .rolling = job.is(api::JobRequest::rolling),
         .precopies =
             Treatment().mode(request).value_or(model_.settings.default_mode) == wire::HYBRID,
         .paused = !job.may_start_moves(),
         .urgent = request.urgent(),
         .awaits_freed_room = awaits_freed_room(model_, job)});
    for (const auto& [hardware, allowance] : job.watch.allowances) {
      layout.jobs.back().hosts_to_begin.push_back(allowance.to_empty);
    }
  }

  void add_host(const Host& host, const Job* proposed) {
    const HostFacts& record = host.status->recorded;
    const auto [rack, added] = rack_index_.try_emplace(record.rack, layout.racks.size());
    if (added) layout.racks.push_back({.uplink_flows = uplink_flows(*model_.peaks, record.rack)});
    uint32_t& uplink_mbit = layout.racks[rack->second].uplink_mbit;
    uplink_mbit = std::max(uplink_mbit, host.report->rack_uplink_mbit());

    const bool joins = proposed && covers(proposed->request(), host);
    const Job* job = joins ? proposed : host.status->job;
    const Phase::Phase phase = joins ? first_phase(job->request(), host) : host.phase();
    const uint64_t used = std::min(host.status->used_pages, record.memory_pages);
    const bool written_off = job && phase >= Phase::LATCHING && is_written_off(model_, *job, host);
    host.index_in_plan = hosts.size();
    hosts.push_back(&host);
    layout.hosts.push_back(
        {.rack = rack->second,
         .free_pages = record.memory_pages - used,
         .link_mbit = host.report->link_mbit(),
         .steady = host.status->steady && !record.quarantined && !lacks_network(model_, host),
         .open = host.status->takes_guests && !(joins && phase == Phase::EMPTYING),
         .job = index_of(job),
         .stage = job && !written_off ? stage_of(phase) : HostStage::kSettled,
         .labels = host.status->labels,
         .members = host.status->members,
         .last_resort = is_last_resort(model_, host),
         .suspect = is_suspect(model_, host),
         .kept_closed = record.quarantined || host.holds().outlast_a_patch()});
    if (job && phase == Phase::WAITING && !job->watch.allowances.empty()) {
      const auto& kinds = job->watch.allowances;
      const auto kind = kinds.find(hardware_of(host));
      layout.hosts.back().hardware = std::distance(kinds.begin(), kind);
      layout.hosts.back().would_be_canary = kind != kinds.end() && kind->second.as_canaries;
    }
    if (job && job->is(api::JobRequest::rolling) && job->request().canary_hosts() > 0 &&
        job->request().soak_s() > 0) {
      const std::string hardware(joins ? hardware_label_of(host) : hardware_of(host));
      const auto* kind = find(job->watch.allowances, hardware);
      if (!kind || kind->as_canaries) layout.hosts.back().untried_kind = label_of("=" + hardware);
    }
    layout.hosts.back().nodes = node_room_of(host);
    has_pools_ |= has_a_pool(*host.report);
    layout.hosts.back().has_failed = phase == Phase::FAILED;
    layout.hosts.back().is_soaking = host.is_soaking();
    layout.hosts.back().is_canary = has_untried_patch(host);
    layout.hosts.back().gave_way = job && has_given_way(*job, host);
    layout.hosts.back().blocked = !host.status->blocker.empty();
    layout.hosts.back().put_off = job && !joins && is_put_off(model_, *job, host);
    layout.hosts.back().goes_last = job && job->watch.witnesses.contains(&host);
    layout.hosts.back().under_test = job && !proposed && is_under_test(*job, host);
    layout.hosts.back().is_slow_source = is_slow_source(host);
    layout.hosts.back().best_mbit = to_mbit(host.watch.best_rate);
    layout.hosts.back().has_sent = host.watch.has_sent;
    rules_.add_host(*host.report);
    layout.hosts.back().kind =
        kinds_.add(*host.report, note_namesakes(host), layout.hosts.back().open);
    // A host that keeps a lost guest's image never goes down, so it must not count against the
    // job's ceiling on hosts.
    const auto kept = [](const auto& guest) { return is_kept(guest.state()); };
    if (job && job->is(api::JobRequest::rolling) && phase == Phase::EMPTYING &&
        host.report->guests_size() > 0 && std::ranges::all_of(host.report->guests(), kept)) {
      layout.hosts.back().stage = HostStage::kSettled;
    }
  }

  // Gives the digest of the host's kind. Hosts of one kind refuse the same VMs for their names.
  uint64_t note_namesakes(const Host& host) {
    uint64_t digest = *host.hypervisor_digest;
    if (!refusals_.contains(&host)) return digest;
    for (const Vm* vm : refusals_.at(&host)) {
      namesakes_[vm].push_back(host.index_in_plan);
      digest += std::hash<std::string>{}(vm->spec->vm());
    }
    return digest;
  }

  void add_guest(const Vm& vm, Index host, Index job) {
    guests.push_back(&vm);
    layout.guests.push_back(lay_out(vm, host, job));
  }

  Layout::Guest lay_out(const Vm& vm, Index host, Index job) {
    const wire::VmSpec& spec = *vm.spec;
    // A sick guest will hardly stop for its handover, so the others must not wait behind it.
    const int32_t priority = vm.status->is_sick() ? INT32_MIN : spec.priority();
    Layout::Guest guest{.host = host,
                        .job = job,
                        .pages = spec.pages(),
                        .priority = priority,
                        .label = label_of(spec.anti_affinity()),
                        .movable = is_movable(model_, vm)};
    for (const Host* other : vm.status->other_images) guest.barred.push_back(other->index_in_plan);
    guest.id = label_of(vm.id);
    guest.is_sick = vm.status->is_sick();
    guest.is_at_rest = spec.has_machine() && is_at_rest(condition_of(vm));
    add_experience(model_, vm, guest);
    if (spec.has_machine()) {
      guest.seats = seats_of(spec, *hosts[host]->report);
      if (has_pools_) guest.seats = with_unbound_memory(std::move(guest.seats), spec);
      const wire::VmSpec rewired = rewired_spec_of(vm);
      const std::string machine = rewired.machine().SerializeAsString();
      if (vm.plan.machine != machine) vm.plan.objections.clear();
      vm.plan.machine = machine;
      guest.unfit_kinds = kinds_.unfit_for(rewired, vm.plan.objections);
      if (const auto kept = namesakes_.find(&vm); kept != namesakes_.end()) {
        for (const Index other : kept->second) {
          const Index kind = layout.hosts[other].kind;
          if (!contains(guest.unfit_kinds, kind)) guest.unfit_kinds.push_back(kind);
        }
      }
    } else {
      guest.unfit_kinds = kinds_.unfit_for(spec, vm.plan.objections);
    }
    const api::JobRequest& request = jobs[job]->request();
    const Treatment& treatment = *vm.treatment;
    rules_.restrict(guest, spec, treatment, request);
    if (!why_unmovable(*hosts[host]->report, spec, treatment.mode(request)).empty()) {
      guest.unfit_kinds.resize(kinds_.size());
      std::iota(guest.unfit_kinds.begin(), guest.unfit_kinds.end(), 0);
    }
    guest.under_notice = is_under_notice(model_, *jobs[job], vm);
    guest.movable &= !guest.under_notice;
    // Once for each job, so that no guest is pushed to and fro.
    guest.may_step_aside = !vm.status->is_sick() && !has_stepped_aside(*jobs[job], vm);
    guest.keeps_failing = vm.attempts->failed >= kFailuresInARow;
    if (const Host* step = owed_step(model_, *jobs[job], vm);
        step && !pace_of(layout, guest, step->index_in_plan).is_hopeless()) {
      guest.owed_step = step->index_in_plan;
    }
    return guest;
  }

  // For the flow that was added last. A guest whose destination was chosen for it would only be
  // sent there again.
  void add_if_straggling(const Migration& migration) {
    const Layout::Flow& flow = layout.flows.back();
    if (flow.job == kNone || !jobs[flow.job]->request().destination().empty() ||
        is_on_trial(*jobs[flow.job], *migration.destination)) {
      return;
    }
    std::optional<Doubt> doubt = doubt_about(model_, layout, migration);
    if (!doubt || doubt->worth_s <= 0) return;
    Layout::Guest guest = lay_out(**migration.vm, flow.source, flow.job);
    guest.barred.push_back(flow.destination);
    layout.stragglers.push_back({Index(flows.size() - 1), std::move(guest), doubt->worth_s});
    reasons_to_leave.push_back(std::move(doubt->reason));
  }

  bool fits_only_on_a_canary(Index job, const Vm& vm) {
    Layout::Guest guest = lay_out(vm, vm.host().index_in_plan, job);
    const Packing packing(layout);
    const auto fits = [&] { return packing.find(guest, Packing::Reach::kNarrowing) != kNone; };
    return !fits() && std::exchange(guest.avoids_canaries, false) && fits();
  }

  // Whether the job of the guest's host is to move it, rather than the job for that one guest.
  bool gives_way(Index job, const Vm& vm) {
    const Layout::Host& host = layout.hosts[vm.host().index_in_plan];
    if (host.stage == HostStage::kSettled) return false;
    // While both stand still, a running notice is replaced only for a window that opens sooner.
    if (layout.jobs[host.job].paused) {
      if (jobs[job]->watch.too_early && jobs[host.job]->watch.too_early) {
        return jobs[host.job]->request().not_before() < jobs[job]->request().not_before();
      }
      return layout.jobs[job].paused && vm.intent->notice.job() == jobs[host.job]->id;
    }
    if (layout.jobs[job].paused) return true;
    // The answer must not depend on whether a roll has reached the host. Otherwise the roll would
    // choose the host for want of that guest, then give it back, and so for ever.
    const Host* chosen = find(model_.hosts(), jobs[job]->request().destination());
    const Job& owner = *jobs[host.job];
    const bool is_given_up = owner.watch.awaited_guests.contains(vm.spec->vm());
    return (layout.jobs[host.job].urgent && !layout.jobs[job].urgent && !is_given_up) ||
           (!chosen && lacks_a_canary(owner) && fits_only_on_a_canary(job, vm)) ||
           (chosen && (!chosen->status->reachable || is_suspect(model_, *chosen) ||
                       (vm.treatment->policy.never_canary() && has_untried_patch(*chosen))));
  }

  void add_migrant(Index job, bool is_proposed) {
    for (const Vm* vm : waiting_guests(model_, *jobs[job])) {
      if ((!is_proposed && gives_way(job, *vm)) || !migrants_.insert(vm).second) continue;
      add_guest(*vm, vm->host().index_in_plan, job);
      if (const Host* chosen = find(model_.hosts(), jobs[job]->request().destination())) {
        layout.guests.back().destination = chosen->index_in_plan;
      }
    }
  }

  void add_guests_of(Index index) {
    const Layout::Host& host = layout.hosts[index];
    by_name_.assign(hosts[index]->vms->begin(), hosts[index]->vms->end());
    // The guests' order matters only once it is their host's turn.
    if (host.stage != HostStage::kWaiting) std::ranges::stable_sort(by_name_, {}, &Vm::name);
    const size_t first = layout.guests.size();
    for (const Vm* vm : by_name_) {
      if (vm->status->can_be_planned() && !migrants_.contains(vm)) add_guest(*vm, index, host.job);
    }
    if (!host.under_test || !is_due_for_test(model_, *hosts[index])) return;
    const auto its_guests = std::span(layout.guests).subspan(first);
    const auto easiest = std::ranges::min_element(its_guests, {}, [](const Layout::Guest& guest) {
      return std::tuple(!guest.movable, guest.unfit_kinds.size(), guest.pages);
    });
    if (easiest == its_guests.end()) return;
    easiest->tests_its_host = true;
    easiest->destination = find_host_behind_same_uplinks(*easiest);
  }

  // An uplink may be what is slow, so a source's test crosses those that its slow move did.
  Index find_host_behind_same_uplinks(const Layout::Guest& guest) const {
    const Host& source = *hosts[guest.host];
    const auto slow = std::ranges::find_if(hosts, [&](const Host* host) {
      return host->findings().is_slow && host->rack() != source.rack() &&
             host->watch.slow_with.contains(source.name());
    });
    if (slow == hosts.end()) return kNone;
    for (const bool crosses_both : {true, false}) {
      Packing packing(layout);
      for (const Host* other : hosts) {
        const bool crosses =
            crosses_both ? other->rack() == (*slow)->rack() : other->rack() != source.rack();
        if (!crosses || layout.hosts[other->index_in_plan].last_resort) {
          packing.leave_out(other->index_in_plan);
        }
      }
      const Index found = packing.find(guest, Packing::Reach::kUnpatched);
      if (found != kNone) return found;
    }
    return kNone;
  }

  // A patched host sends its largest guest that fits elsewhere, since a small one can't be timed.
  void add_test_of(Index index) {
    const Host& host = *hosts[index];
    if (!is_due_for_test(model_, host) || !host.migrations->empty()) return;
    Packing packing(layout);
    for (const Host* other : hosts) {
      if (layout.hosts[other->index_in_plan].last_resort || !can_show_speed_of(host, *other) ||
          host.watch.slow_with.contains(other->name())) {
        packing.leave_out(other->index_in_plan);
      }
    }
    by_name_.assign(host.vms->begin(), host.vms->end());
    std::ranges::stable_sort(by_name_, std::greater<>(),
                             [](const Vm* vm) { return vm->spec->pages(); });
    for (const Vm* vm : by_name_) {
      if (!vm->status->can_be_planned() || migrants_.contains(vm)) continue;
      Layout::Guest guest = lay_out(*vm, index, layout.hosts[index].job);
      guest.destination = packing.find(guest, Packing::Reach::kUnpatched);
      if (!guest.movable || guest.is_sick || guest.destination == kNone) continue;
      guest.tests_its_host = true;
      guests.push_back(vm);
      return layout.guests.push_back(std::move(guest));
    }
  }

  const Model& model_;
  std::unordered_map<std::string_view, Index> rack_index_;
  std::set<const Vm*> migrants_;
  std::vector<const Vm*> by_name_;
  HostKinds kinds_;
  const Refusals refusals_ = find_refusals(model_);
  std::map<const Vm*, std::vector<Index>> namesakes_;  // the hosts that keep one
  bool has_pools_ = false;
  RuleLayout rules_{layout};
};

Wave choose_wave(Model& model, Survey& survey, Index index,
                 const std::vector<const Job*>& careful) {
  const Job& job = *survey.jobs[index];
  if (!follows_course(job)) {
    Wave wave = plan_wave(survey.layout, index);
    const auto turn = [&](JobAtRest& rest) { apply({wave.begin, wave.give_back}, rest.layout); };
    if (careful.empty() || (wave.begin.empty() && wave.give_back == kNone) ||
        may_take_step(model, survey.outlook(careful), turn)) {
      return wave;
    }
  }
  if (!follows_course(job) || awaits_other_course(model, job)) return {};
  return follow_with_hosts(*job.watch.course, survey.layout, index);
}

Wave turn_hosts(Model& model, Survey& survey, Index job, const std::vector<const Job*>& careful) {
  Wave wave = choose_wave(model, survey, job, careful);
  apply(wave, survey.layout);
  survey.jobs[job]->watch.awaits_canary = wave.awaits_canary;
  for (const Index index : wave.begin) transition(model, *survey.hosts[index], Turn::kBegin);
  if (wave.give_back != kNone) {
    give_back(model, *survey.hosts[wave.give_back]);
    survey.layout.hosts[wave.give_back].open = false;  // until its cordon is lifted
  }
  return wave;
}

void hold_back_rash_moves(Model& model, Survey& survey, const std::vector<const Job*>& careful,
                          const std::vector<bool>& makes_room, Moves& moves) {
  std::vector<const Job*> free = careful;
  std::erase_if(free, [](const Job* job) { return follows_course(*job); });
  const auto is_free = [&](const Moves::Start& start) {
    return contains(free, survey.jobs[survey.layout.guests[start.guest].job]);
  };
  const auto take_moves = [&](JobAtRest& rest) {
    add_starts(rest.layout, survey.layout, moves, makes_room[rest.job]);
  };
  if (std::ranges::any_of(moves.starts, is_free) &&
      !may_take_step(model, survey.outlook(careful), take_moves)) {
    std::erase_if(moves.starts, is_free);
  }
}

void time_soaking_hosts(const Model& model, Survey& survey, Index index) {
  const Job& job = *survey.jobs[index];
  for (const Host* host : job.status->hosts) {
    const bool could_not = std::exchange(host->watch.cannot_be_timed, false);
    if (!awaits_speed_test(job, *host) || !host->status->reachable) continue;
    host->watch.cannot_be_timed =
        is_speed_hidden(job, *host)
            ? !survey.find_speed_test(index, *host, /*only_looks=*/could_not)
            : !find_yardstick(model, job, *host, survey.layout, index, survey.hosts);
  }
}

std::string id_of_move(Model& model, const Vm& vm, const Host& destination) {
  if (vm.intent->grant_key == 0) {
    // A guest that was deleted as lost may come back, and a store that goes back has its old key.
    const records::Deletion* deletion = find(*model.deletions, vm.spec->vm());
    const uint64_t old_key = deletion ? deletion->grant_key() : 0;
    model.edit(vm).grant_key = old_key != 0 ? old_key : model.leadership.random() | 1;
    model.save(vm);
  }
  const Grant grant{vm.intent->grant_key, vm.status->recorded.generation + 1, destination.id};
  std::string id;
  while (id.empty() || model.migrations().contains(id)) id = grant.seal(model.random_id("m"));
  return id;
}

void start(Model& model, const Job& job, const Vm& vm, const Host& source, const Host& destination,
           bool parked, const ForwarderChooser& forwarders) {
  wire::MigrationSpec spec;
  spec.set_id(id_of_move(model, vm, destination));
  *spec.mutable_vm() = *vm.spec;
  spec.set_generation(vm.status->recorded.generation);
  spec.set_source(source.name());
  spec.set_source_incarnation(source.status->recorded.incarnation);
  set_addresses(spec, *source.report, *destination.report);
  spec.set_start_over_fallback(job.request().over_fallback());
  spec.set_destination(destination.name());
  spec.set_destination_incarnation(destination.status->recorded.incarnation);
  spec.set_mode(vm.treatment->mode(job.request()).value_or(model.settings.default_mode));
  // A guest whose job names hybrid is not planned on such a host, so this overrules only a default.
  if (spec.mode() == wire::HYBRID)
    spec.set_why_not_hybrid(why_not_hybrid(*source.report, *vm.spec));
  if (!spec.why_not_hybrid().empty()) spec.set_mode(wire::POSTCOPY);
  spec.set_bandwidth_mbit(vm.treatment->bandwidth_mbit(job.request()));
  spec.set_whole_handover_ms(
      vm.treatment->whole_handover_ms(job.request()).value_or(model.settings.whole_handover_ms));
  spec.set_allows_smaller_pages(vm.treatment->policy.allow_smaller_pages());
  spec.set_job(std::string(job.id));
  forwarders.name_in(spec);
  if (is_suspect(model, destination)) {
    model.edit(job).set_remark(fmt::format(
        "only hosts whose patch is in doubt had room for some guests, such as {} for {}",
        destination.name(), vm.name()));
  }

  const Migration& migration = Observer(model).expect_migration(spec);
  excuse_earlier_reboots(model, migration);
  MigrationIntent& intent = model.edit(migration);
  for (size_t i = 0; i < kTicketWords; ++i) {
    const uint64_t word = model.leadership.random();
    intent.ticket.append(reinterpret_cast<const char*>(&word), sizeof word);
  }
  intent.planned_under = vm.treatment->digest();
  intent.awaits_approval = model.settings.before_move_command;
  if (intent.awaits_approval && !spec.vm().has_machine()) {
    model.outbox.approvals.push_back({MigrationId(spec.id())});
  }
  intent.released = !parked && !intent.awaits_approval;
  if (intent.released) migration.released_at = model.now();
  intent.source_ordered_at = model.ask(source);
}

// The rules hold until the handover, and may have changed since the move was planned. Returns why
// they now stop it; empty if they don't. One that has copied nothing is simply planned again.
std::string why_against_rules(const Model& model, const Migration& migration) {
  const Treatment& treatment = *(*migration.vm)->treatment;
  if (std::string why = treatment.why_forbidden(); !why.empty()) return why;
  const wire::Report& destination = *migration.destination->report;
  const MigrationIntent& intent = *migration.intent;
  const Job* job = model.job_of(migration);
  const bool is_unselected = !destination.host().empty() &&
                             !wire::selects(treatment.policy.hosts(), labelled(destination));
  const bool is_avoided = treatment.policy.never_canary() && !(job && job->request().urgent()) &&
                          has_untried_patch(*migration.destination);
  const std::string& rack = migration.destination->rack();
  const bool gathers = treatment.policy.keep_spread() && rack != migration.source->rack() &&
                       rack == (*migration.vm)->intent->gathered_in &&
                       intent.planned_under != treatment.digest();
  if (is_unselected || is_avoided || gathers) {
    return "the policy " + treatment.policy.name() + " does not let it go to that host";
  }
  const bool is_its_own = job && job->id == migration.spec.job();
  const std::string selector = treatment.host_selector(
      *(*migration.vm)->spec, is_its_own ? job->request().destination_selector() : "");
  if (!destination.host().empty() && !wire::selects(selector, labelled(destination))) {
    return "its destination no longer matches " + selector;
  }
  const bool is_outdated =
      intent.ours() && !intent.released && intent.planned_under != treatment.digest();
  return is_outdated ? "the rules for its guest changed while it waited" : "";
}

// A move of a job that is held waits for as long as the hold lasts. It holds a place under every
// ceiling and budget. A prepared one also holds room, and a pre-copy its guest.
bool blocks_a_rescue(const Model& model, const Migration& migration, bool any_rescue,
                     const std::set<std::string>& wanted_groups) {
  const Job* job = model.job_of(migration);
  const bool waits = !may_receive(model, *migration.destination, job) ||
                     (job && !job->may_start_moves() && is_parked(migration));
  const auto is_wanted = [&](const Treatment::Group& group) {
    return wanted_groups.contains(group.name);
  };
  const uint32_t ceiling = model.settings.max_in_flight;
  const bool fills_cell = any_rescue && ceiling > 0 && model.totals->in_flight.size() >= ceiling;
  if (waits && (fills_cell || std::ranges::any_of((*migration.vm)->treatment->groups, is_wanted))) {
    return true;
  }
  if (!any_rescue || (job && job->may_start_moves())) return false;
  if (job && is_parked(migration)) return true;
  const Job* rescue = migration.source->status->job;
  return rescue && rescue != job && rescue->request().urgent() && rescue->may_start_moves() &&
         is_suspect(model, *migration.destination);
}

void withdraw_unwanted_moves(Model& model) {
  const bool any_rescue = std::ranges::any_of(model.jobs(), [](const auto& entry) {
    return entry.second.request().urgent() && entry.second.may_start_moves();
  });
  const std::set<std::string> wanted_groups = model.budget_claims.take_urgent_groups();
  for (const Migration* migration : model.totals->in_flight) {
    if (migration->status->committed || migration->status->one_sided) continue;
    if (const std::string why = why_against_rules(model, *migration); !why.empty()) {
      withdraw_migration(model, *migration, why);
    } else if (blocks_a_rescue(model, *migration, any_rescue, wanted_groups)) {
      withdraw_migration(model, *migration, "it waited in the way of an urgent job");
    } else if (keeps_guest_from_test(model, *migration)) {
      withdraw_migration(model, *migration, "its guest is to show whether its source is slow");
    }
  }
  reconcile(model);
}

void release(Model& model, const Migration& migration) {
  const MigrationIntent& intent = *migration.intent;
  const Progress& sides = *migration.progress;
  if (intent.awaits_approval) return;
  // One adopted from another leader goes on only if both of its sides are there.
  if (intent.released || (!intent.ours() && !(sides.source && sides.destination))) return;
  if (!intent.abort_reason.empty() && !migration.status->committed) return;
  // If that leader never released it, it may have called it aborted, and the store have forgotten.
  if (!intent.ours() && !sides.source->released() && !migration.status->committed &&
      sides.figures.bytes_done() == 0) {
    return abort_migration(model, migration,
                           because(wire::WITHDRAWN, "its leader left before letting it go"));
  }
  model.edit(migration).released = true;
  if (intent.ours()) migration.released_at = model.now();
}

std::map<const Vm*, PlannedStep> steps_of(const Survey& survey, Index job, const Moves& moves) {
  std::map<const Vm*, PlannedStep> steps;
  for (Index index = 0; index < survey.guests.size(); ++index) {
    const Layout::Guest& guest = survey.layout.guests[index];
    if (guest.job != job || guest.destination == kNone) continue;
    steps[survey.guests[index]] = {
        survey.hosts[guest.destination],
        std::ranges::count(moves.starts, index, &Moves::Start::guest) > 0};
  }
  return steps;
}

// Why a job would not move a guest for which it has a place; empty if it would.
std::string why_it_would_stay(const Model& model, const Job& job, const Vm& vm) {
  if (vm.status->state == api::Vm::unresponsive) {
    return "it is unresponsive, and can't move until it answers";
  }
  const double left_s = window_left_s(model, job);
  if (left_s <= 0) return "the job's window has closed";
  return left_s <= notice_s(job, vm) ? "its notice would outlast the job's window" : "";
}

// The guests that would be left without room if a job that fits by itself joined those at work. If
// they are another job's, it is not refused, any more than a cordon would be.
std::vector<api::Waiting> crowded_out(const Model& model, const Job& job) {
  std::vector<const Job*> jobs = jobs_at_work(model);
  if (jobs.empty() || job.is(api::JobRequest::migrate) || job.request().urgent() ||
      !rehearses_each_step(model) ||
      chart_courses(Survey(model, Scope::kWaves).outlook(jobs).at_rest).empty()) {
    return {};
  }
  jobs.push_back(&job);
  const auto [turn, ids] =
      left_without_room(Survey(model, Scope::kWaves, &job).outlook(jobs).at_rest);
  std::vector<api::Waiting> left;
  for (const auto& [id, vm] : model.vms()) {
    if (!contains(ids, label_of(id))) continue;
    api::Waiting& waiting = left.emplace_back();
    waiting.set_vm(vm.name());
    waiting.set_host(vm.host().name());
    waiting.set_fits_nowhere(jobs[turn] == &job);
    waiting.set_reason(jobs[turn] == &job
                           ? "the room for it is needed by the jobs that have already begun"
                           : fmt::format("job {} would have no room left for it", jobs[turn]->id));
  }
  return left;
}

}  // namespace

void dispatch(Model& model, Scope scope) {
  weigh_ended_moves(model);
  recall_patches(model);
  bool any_job = false;
  for (const auto& [id, job] : model.jobs()) {
    if (job.active()) guard(model, job);
    reconcile(model);
    if (job.active()) advance(model, job);
    reconcile(model);
    any_job |= job.active();
  }
  const Places granted = model.budget_claims.take_grants();
  if (!any_job && model.totals->in_flight.empty()) return;
  withdraw_unwanted_moves(model);

  const std::vector<const Job*> careful = jobs_to_look_ahead(model);
  const bool checks_steps = !careful.empty() && rehearses_each_step(model);
  const auto is_on_course = [](const Job* job) { return follows_course(*job); };
  if (checks_steps || std::ranges::any_of(careful, is_on_course)) scope = Scope::kWaves;
  Survey survey(model, scope);
  if (model.settings.budgets_span_cells) survey.limit_budgets(granted);
  std::vector<Wave> waves(survey.jobs.size());
  for (Index job = 0; job < survey.jobs.size(); ++job) {
    const Layout::Job& rules = survey.layout.jobs[job];
    if (scope != Scope::kWaves || rules.paused) continue;
    if (rules.rolling && !lacks_time_to_patch(model, *survey.jobs[job])) {
      waves[job] =
          turn_hosts(model, survey, job, checks_steps ? careful : std::vector<const Job*>());
    }
  }
  for (Index job = 0; job < survey.jobs.size(); ++job) {
    const Layout::Job& rules = survey.layout.jobs[job];
    if (scope != Scope::kWaves || rules.paused) continue;
    if (follows_course(*survey.jobs[job])) {
      survey.follow(job);
      if (model.settings.budgets_span_cells) survey.limit_budgets(granted);
    }
    if (!rules.rolling) continue;
    load_trial_hosts(model, *survey.jobs[job], survey.layout, job, survey.hosts);
    time_soaking_hosts(model, survey, job);
  }

  Moves moves = plan_moves(survey.layout);
  std::vector<bool> makes_room(survey.jobs.size());
  std::optional<std::set<std::string_view>> owing;  // few plans need it
  const auto owes_steps = [&](Index job) {
    if (!owing) owing = jobs_owing_steps(model);
    return owing->contains(survey.jobs[job]->id);
  };
  std::vector<Index> by_urgency(survey.jobs.size());
  std::iota(by_urgency.begin(), by_urgency.end(), 0);
  std::ranges::stable_partition(by_urgency,
                                [&](Index job) { return survey.layout.jobs[job].urgent; });
  bool has_begun_a_plan = false;
  for (const Index job : by_urgency) {
    const bool is_evacuation = survey.jobs[job]->is(api::JobRequest::evacuate);
    const bool is_stuck =
        is_evacuation ? fits_nowhere(survey.layout, job, moves) : waves[job].lacks_room;
    const bool goes_on = is_evacuation &&
                         std::ranges::count(survey.layout.flows, job, &Layout::Flow::job) == 0 &&
                         owes_steps(job);
    makes_room[job] = follows_course(*survey.jobs[job]);
    if ((!is_stuck && !goes_on) || makes_room[job]) continue;
    // Two plans that begin at once would count on the same room, so the second waits its turn.
    makes_room[job] = has_begun_a_plan || survey.make_room(job, is_stuck);
    if (!makes_room[job] && contains(careful, survey.jobs[job]) && moves.starts.empty() &&
        has_no_step_left(model, *survey.jobs[job])) {
      makes_room[job] = turn_to_course(model, *survey.jobs[job], survey.outlook(careful));
      continue;
    }
    if (has_begun_a_plan || !makes_room[job]) continue;
    if (model.settings.budgets_span_cells) survey.limit_budgets(granted);
    moves = plan_moves(survey.layout);
    keep_plan(model, *survey.jobs[job], steps_of(survey, job, moves));
    has_begun_a_plan = std::ranges::any_of(moves.starts, [&](const Moves::Start& start) {
      return survey.layout.guests[start.guest].job == job;
    });
  }
  if (checks_steps) hold_back_rash_moves(model, survey, careful, makes_room, moves);
  for (const Index index : moves.leaves) {
    withdraw_migration(model, *survey.flows[survey.layout.stragglers[index].flow],
                       survey.reasons_to_leave[index]);
  }
  for (const Index index : moves.releases) release(model, *survey.flows[index]);
  for (Index index = 0; index < survey.flows.size(); ++index) {
    const Migration& migration = *survey.flows[index];
    // Another leader released an adopted pre-copy phase. Release it again, in case its agent
    // restarts.
    if (migration.progress->figures.bytes_done() > 0) release(model, migration);
    // While the destination is only in doubt, the source waits with what it has copied (orders.cc).
    const Host& destination = *migration.destination;
    const Job* roll = destination.status->job;
    if (!migration.status->committed && !may_receive(model, destination, model.job_of(migration)) &&
        (!destination.status->takes_guests || (roll && has_halted_for_harm(*roll)))) {
      withdraw_migration(model, migration, "its destination was taken out of service");
    }
  }
  for (Index index = 0; index < survey.guests.size(); ++index) {
    const Layout::Guest& guest = survey.layout.guests[index];
    give_notice(model, *survey.jobs[guest.job], *survey.guests[index]);
    Vm::Plan& plan = survey.guests[index]->plan;
    plan.wait = moves.waits[index];
    plan.job = survey.jobs[guest.job]->id;
    if (plan.wait == Wait::kHostsTurn &&
        (waves[guest.job].stuck || survey.hosts[guest.host]->status->has_unknown_domains)) {
      plan.wait = why_no_turn(survey.layout, guest);
    }
    if (makes_room[guest.job] && cannot_fit(plan.wait)) plan.wait = Wait::kRoomBeingMade;
    plan.misfit = survey.misfit(index, plan.wait);
    if (plan.wait == Wait::kBudget) {
      model.budget_claims.note_waiting(*survey.guests[index]->treatment,
                                       survey.layout.jobs[guest.job].urgent);
      if (model.budget_claims.lacks_a_count()) {
        plan.misfit =
            "its disruption budget can't be counted while a cell has no leader, or has listed "
            "hosts that its leader has not heard; start those, or declare them dead";
      }
    }
  }
  const ForwarderChooser forwarders(model);
  for (const auto& [index, destination, parked, narrows_spread] : moves.starts) {
    const Layout::Guest& guest = survey.layout.guests[index];
    const Vm& vm = *survey.guests[index];
    const Job& job = *survey.jobs[guest.job];
    vm.plan.wait = Wait::kNotPlanned;
    job.stuck.reset();
    note_move_on_course(model, job, vm, guest, *survey.hosts[destination], contains(careful, &job));
    vm.host().watch.has_sent = true;
    if (guest.tests_its_host) vm.host().watch.tested_at = model.awake();
    note_gathering(model, vm, *survey.hosts[destination],
                   narrows_spread && job.request().destination().empty());
    start(model, job, vm, *survey.hosts[guest.host], *survey.hosts[destination], parked,
          forwarders);
  }
}

api::Plan dry_run(const Model& model, const Job& job) {
  Survey survey(model, Scope::kWaves, &job);
  // The job would wait for a host that is only just back (patience.h).
  for (const Host* host : survey.hosts) {
    survey.layout.hosts[host->index_in_plan].steady |= host->status->reachable &&
                                                       !host->status->recorded.quarantined &&
                                                       !lacks_network(model, *host);
  }
  Survey::Bystanders bystanders = survey.bystanders(0);
  const Rehearsal rehearsal = rehearse(survey.layout, 0, bystanders.guests);
  // One that steps aside onto a host of the job may be among those that are left.
  std::ranges::move(bystanders.guests, std::back_inserter(survey.layout.guests));
  survey.guests.insert(survey.guests.end(), bystanders.vms.begin(), bystanders.vms.end());
  api::Plan plan;
  plan.set_fits(rehearsal.unplaced.empty());
  for (const Rehearsal::Move& planned : rehearsal.moves) {
    const wire::VmSpec& spec = *survey.guests[planned.guest]->spec;
    api::Plan::Move& move = *plan.add_moves();
    move.set_vm(wire::name_of(spec));
    move.set_source(survey.hosts[planned.source]->name());
    move.set_destination(survey.hosts[planned.destination]->name());
    move.set_memory_mib(to_mib(spec.pages()));
    const std::vector<Layout::Host>& hosts = survey.layout.hosts;
    const Pace pace = pace_of(survey.layout, planned.source, planned.destination, 0);
    const double measured = pace.is_slow() ? pace.mbit : hosts[planned.source].sent_mbit;
    move.set_mbit(
        slower(slower(hosts[planned.source].link_mbit, hosts[planned.destination].link_mbit),
               slower<uint32_t>(job.request().bandwidth_mbit(), std::ceil(measured))));
    plan.set_bytes_total(plan.bytes_total() + to_bytes(spec.pages()));
  }
  std::vector<std::pair<const Vm*, Wait>> left;
  left.reserve(rehearsal.unplaced.size());
  for (const auto& one : rehearsal.unplaced) left.emplace_back(survey.guests[one.guest], one.wait);
  const std::set<const Host*> with_policies = find_hosts_with_policies(model, job, left);
  for (const Rehearsal::Unplaced& unplaced : rehearsal.unplaced) {
    api::Waiting& waiting = *plan.add_unplaced();
    waiting.set_vm(survey.guests[unplaced.guest]->name());
    waiting.set_host(survey.hosts[unplaced.host]->name());
    waiting.set_fits_nowhere(cannot_fit(unplaced.wait) &&
                             !with_policies.contains(survey.hosts[unplaced.host]));
    waiting.set_reason(describe(unplaced.wait, survey.misfit(unplaced.guest, unplaced.wait)));
  }
  std::set<const Vm*> listed;
  for (const auto& [vm, wait] : left) listed.insert(vm);
  for (const Rehearsal::Move& planned : rehearsal.moves) {
    const Vm& vm = *survey.guests[planned.guest];
    const std::string why = why_it_would_stay(model, job, vm);
    if (why.empty() || !listed.insert(&vm).second) continue;
    plan.set_fits(false);
    api::Waiting& waiting = *plan.add_unplaced();
    waiting.set_vm(vm.name());
    waiting.set_host(vm.host().name());
    waiting.set_reason(why);
  }
  if (plan.fits()) {
    for (api::Waiting& waiting : crowded_out(model, job)) *plan.add_unplaced() = std::move(waiting);
    plan.set_fits(plan.unplaced().empty());
  }
  add_blocked_hosts(model, job.request(), plan);
  return plan;
}

}  // namespace ferry::fleet
