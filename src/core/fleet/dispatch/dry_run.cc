#include "core/fleet/dispatch/dry_run.h"

#include <fmt/format.h>

#include <cmath>

#include "core/fleet/dispatch/survey.h"
#include "core/fleet/jobs/blocked_hosts.h"
#include "core/fleet/jobs/jobs.h"
#include "core/fleet/jobs/loss_limits.h"
#include "core/fleet/jobs/notices.h"
#include "core/fleet/jobs/unmovable.h"
#include "core/fleet/model/compatibility.h"
#include "core/fleet/planner/pace.h"
#include "core/fleet/planner/rehearsal.h"
#include "core/fleet/status/job_views.h"
#include "core/fleet/status/views.h"
#include "wire/disks.h"

namespace ferry::fleet {
namespace {

// Why a job would not move a guest for which it has a place; empty if it would.
std::string why_it_would_stay(const Model& model, const Job& job, const Vm& vm, uint32_t mbit) {
  if (vm.status->state == api::Vm::unresponsive) {
    return "it is unresponsive, and can't move until it answers";
  }
  const double left_s = window_left_s(model, job);
  if (left_s <= 0) return "the job's window has closed";
  if (left_s <= notice_s(job, vm)) return "its notice would outlast the job's window";
  return why_likely_over_limit(model, vm, job.request(), mbit);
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
    move.set_why_not_hybrid(why_not_hybrid(*survey.hosts[planned.source]->report, spec));
    const std::vector<Layout::Host>& hosts = survey.layout.hosts;
    const Pace pace = pace_of(survey.layout, planned.source, planned.destination, 0);
    const double measured = pace.is_slow() ? pace.mbit : hosts[planned.source].sent_mbit;
    move.set_mbit(
        slower(slower(hosts[planned.source].link_mbit, hosts[planned.destination].link_mbit),
               slower<uint32_t>(job.request().bandwidth_mbit(), std::ceil(measured))));
    const Vm& vm = *survey.guests[planned.guest];
    if (const wire::LocalDisks& disks = local_disks_of(vm); !disks.blocks().empty()) {
      move.set_disk_mib(static_cast<uint32_t>(wire::mib_of(disks)));
    }
    plan.set_bytes_total(plan.bytes_total() + to_bytes(pages_to_send(vm)));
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
  for (int index = 0; index < plan.moves_size(); ++index) {
    const Vm& vm = *survey.guests[rehearsal.moves[index].guest];
    const std::string why = why_it_would_stay(model, job, vm, plan.moves(index).mbit());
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
