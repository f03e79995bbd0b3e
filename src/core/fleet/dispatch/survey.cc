#include "core/fleet/dispatch/survey.h"

#include <cmath>
#include <set>

#include "core/fleet/jobs/guard.h"
#include "core/fleet/jobs/health.h"
#include "core/fleet/jobs/jobs.h"
#include "core/fleet/jobs/prospects.h"
#include "core/fleet/jobs/put_off.h"
#include "core/fleet/jobs/soak.h"
#include "core/fleet/jobs/speed.h"
#include "core/fleet/jobs/steps_aside.h"
#include "core/fleet/jobs/symptoms.h"
#include "core/fleet/jobs/turns.h"
#include "core/fleet/model/guest_labels.h"
#include "core/fleet/model/hosts_down.h"
#include "core/fleet/model/node_room.h"
#include "core/fleet/planner/gathering.h"
#include "core/fleet/planner/pace.h"
#include "core/fleet/planner/spread.h"
#include "core/fleet/status/job_views.h"
#include "core/fleet/status/routes.h"
#include "core/fleet/status/views.h"

namespace ferry::fleet {
namespace {

using HostStage = Layout::Host::Stage;
using FlowStage = Layout::Flow::Stage;

// About how long a release takes to become pages on the wire.
constexpr double kReleaseLeadS = 0.03;
// A shorter pause is probably a stream being replaced, and will want its links back at once.
constexpr Duration kLongPause = 2s;
// A smaller roll has too few waves to gain much from wider ones.
constexpr size_t kHostsOfALargeRoll = 20;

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

// How many moves an uplink of unknown speed may carry: one more than it has been seen to serve at
// full speed. That one either raises the peak, or shows that the uplink is full. Full speed is
// that of the rack's own best move, or a rack of slow hosts would never get past two.
//
// Pre-copies may also have as many places as trials have found. Too many of those stall no guest,
// since the busy ones then take turns.
uint32_t uplink_flows(const Model& model, const std::string& rack, bool only_precopies) {
  const double* peak = find(model.peaks->uplinks, rack);
  const double* flow = find(model.peaks->flows, rack);
  const bool has_peaks = peak != nullptr && flow != nullptr && *flow > 0;
  const uint32_t one_more = has_peaks ? std::max<uint32_t>(std::lround(*peak / *flow), 1) + 1 : 2;
  if (!only_precopies) return one_more;
  const CellWidths& widths = model.experience->widths;
  return std::max({one_more, widths.from_racks.moves(rack), widths.into_racks.moves(rack)});
}

// A host proves a patch only for its own kind of hardware, even in a roll that has no canaries.
bool is_in_full_swing(const Job& job) {
  if (!job.is(api::JobRequest::rolling) || job.status->hosts.size() < kHostsOfALargeRoll) {
    return false;
  }
  std::set<std::string> proven, begun;
  for (const Host* host : job.status->hosts) {
    if (host->attempt().stage == Attempt::kProven) proven.insert(hardware_of(*host));
    if (host->phase() == Phase::EMPTYING || is_unproven(*host)) begun.insert(hardware_of(*host));
  }
  return !proven.empty() && std::ranges::includes(proven, begun);
}

}  // namespace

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

Survey::Survey(const Model& model, Scope scope, const Job* proposed) : model_(model) {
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
    Layout::Job& rules = layout.jobs[index];
    rules.is_short_of_room = rules.is_in_full_swing && RoomStock(layout, index).is_short();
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
    layout.flows.push_back({migration->source->index_in_plan, migration->destination->index_in_plan,
                            index_of(model.job_of(*migration)), stage_of(model, *migration),
                            label_of(group_of(migration->spec.vm())),
                            seconds_left(model, layout, *migration),
                            &(*migration->vm)->host() == migration->source});
    if (const Layout::Flow& flow = layout.flows.back(); flow.may_stay) {
      move_member(layout, flow.label, flow.source, flow.destination);
    }
    add_experience(model, *migration, layout.flows.back());
    add_if_straggling(*migration);
  }
}

Index Survey::index_of(const Job* job) const {
  const auto found = std::ranges::find(jobs, job);
  return found == jobs.end() ? kNone : static_cast<Index>(found - jobs.begin());
}

void Survey::add_job(const Job& job) {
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
       .awaits_freed_room = awaits_freed_room(model_, job),
       .is_in_full_swing = is_in_full_swing(job),
       .patch_s = job.record->view().longest_patch_s()});
  for (const auto& [hardware, allowance] : job.watch.allowances) {
    layout.jobs.back().hosts_to_begin.push_back(allowance.to_empty);
  }
}

void Survey::add_host(const Host& host, const Job* proposed) {
  const HostFacts& record = host.status->recorded;
  const auto [rack, added] = rack_index_.try_emplace(record.rack, layout.racks.size());
  if (added) {
    const bool only_precopies = std::ranges::all_of(layout.jobs, &Layout::Job::precopies);
    layout.racks.push_back({.uplink_flows = uplink_flows(model_, record.rack, only_precopies)});
  }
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
  limits_vcpus_ |= host.report->max_vcpus() > 0;
  layout.hosts.back().cpus = host.report->cpus();
  layout.hosts.back().used_vcpus = host.status->used_vcpus;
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
  layout.hosts.back().has_sent = host.plan.has_sent;
  layout.hosts.back().used_pages = used;
  if (job && !joins && phase == Phase::EMPTYING) {
    layout.hosts.back().emptying_for_s = to_seconds(model_.awake() - host.visit().since);
  }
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
uint64_t Survey::note_namesakes(const Host& host) {
  uint64_t digest = *host.hypervisor_digest;
  if (!refusals_.contains(&host)) return digest;
  for (const Vm* vm : refusals_.at(&host)) {
    namesakes_[vm].push_back(host.index_in_plan);
    digest += std::hash<std::string>{}(vm->spec->vm());
  }
  return digest;
}

// For the flow that was added last. A guest whose destination was chosen for it would only be
// sent there again.
void Survey::add_if_straggling(const Migration& migration) {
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

}  // namespace ferry::fleet
