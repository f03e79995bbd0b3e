#include "core/fleet/jobs/steps_aside.h"

#include <ranges>

#include "core/fleet/status/job_report.h"

namespace ferry::fleet {

void record_step(Model& model, const Job& job, const Vm& vm, PlannedStep step) {
  records::StepAside& record = model.edit(vm).step_aside = {};
  model.save(vm);
  if (step.destination == nullptr) return;
  record.set_job(std::string(job.id));
  record.set_generation(vm.status->recorded.generation);
  record.set_destination(step.destination->name());
  record.set_has_begun(step.starts);
}

void keep_plan(Model& model, const Job& job, const std::map<const Vm*, PlannedStep>& steps) {
  const bool starts = std::ranges::any_of(steps | std::views::values, &PlannedStep::starts);
  if (!starts && !jobs_owing_steps(model).contains(job.id)) return;
  for (const auto& [id, vm] : model.vms()) {
    const auto found = steps.find(&vm);
    const PlannedStep step = found == steps.end() ? PlannedStep() : found->second;
    if (step.destination == owed_step(model, job, vm) && !step.starts) continue;
    record_step(model, job, vm, step);
  }
}

const Host* owed_step(const Model& model, const Job& job, const Vm& vm) {
  const records::StepAside& step = vm.intent->step_aside;
  const bool is_owed = step.job() == job.id && step.generation() == vm.status->recorded.generation;
  return is_owed ? find(model.hosts(), step.destination()) : nullptr;
}

std::set<std::string_view> jobs_owing_steps(const Model& model) {
  std::set<std::string_view> ids;
  for (const auto& [id, vm] : model.vms()) {
    const std::string& named = vm.intent->step_aside.job();
    const Job* job = named.empty() ? nullptr : find(model.jobs(), named);
    if (job && owed_step(model, *job, vm)) ids.insert(job->id);
  }
  return ids;
}

bool has_stepped_aside(const Job& job, const Vm& vm) {
  const records::StepAside& step = vm.intent->step_aside;
  return step.has_begun() && step.job() == job.id &&
         step.generation() != vm.status->recorded.generation;
}

bool awaits_freed_room(const Model& model, const Job& job) {
  const auto lingers = [&](const Vm* vm) {
    if (vm->status->other_images.empty() || !has_stepped_aside(job, *vm)) return false;
    const api::VmInJob* moves = in_job(*vm, job.id);
    return moves &&
           model.unix_time() < moves->ended_at() + to_seconds(model.settings.stuck_prepare);
  };
  const auto is_being_aborted = [&](const Migration* move) {
    return !move->status->abort_reason.empty() && owed_step(model, job, **move->vm) &&
           move->source->status->reachable && move->destination->status->reachable;
  };
  return job.is(api::JobRequest::evacuate) &&
         (std::ranges::any_of(job.status->moved, lingers) ||
          std::ranges::any_of(model.totals->in_flight, is_being_aborted));
}

}  // namespace ferry::fleet
