#include "core/fleet/jobs/fence.h"

#include "core/fleet/jobs/commands.h"
#include "core/fleet/jobs/host_tokens.h"
#include "core/fleet/jobs/jobs.h"
#include "core/fleet/jobs/replies.h"

namespace ferry::fleet {
namespace {

using api::Command;
using Error = api::Reply::Error;
using Subjects = std::vector<std::string>;

// Longer than the API waits for a request and its answer together.
constexpr Duration kMemory = 120s;

// Guests go by name, so that a late creation is seen to be about a guest that has been deleted.
Subjects guest(const Model& model, const std::string& id_or_name) {
  const Vm* vm = find(model.vms(), id_or_name);
  return {"vm/" + (vm ? vm->name() : id_or_name)};
}

Subjects subjects_of(const Model& model, const Command::SubmitJob& job) {
  Subjects subjects = job.request().vm().empty() ? Subjects() : guest(model, job.request().vm());
  for (const auto& [id, host] : model.hosts()) {
    if (covers(job.request(), host)) subjects.push_back("host/" + id);
  }
  subjects.push_back("job/" + job.id());
  return subjects;
}

Subjects subjects_of(const Model& model, const Command& command) {
  switch (command.command_case()) {
    case Command::kSubmitJob:
      return subjects_of(model, command.submit_job());
    case Command::kPauseJob:
      return {"job/" + command.pause_job()};
    case Command::kResumeJob:
      return {"job/" + command.resume_job()};
    case Command::kCancelJob:
      return {"job/" + command.cancel_job()};
    case Command::kChangeJob:
      return {"job/" + command.change_job().job()};
    case Command::kCreateVm:
      return guest(model, command.create_vm().id());
    case Command::kLabelVm:
      return guest(model, command.label_vm().vm());
    case Command::kDeleteVm:
      return guest(model, command.delete_vm());
    case Command::kReleaseVm:
      return guest(model, command.release_vm());
    case Command::kSettleVm:
      return guest(model, command.settle_vm().vm());
    case Command::kCordonHost:
      return {"host/" + command.cordon_host().host()};
    case Command::kUncordonHost:
      return {"host/" + command.uncordon_host()};
    case Command::kHostPatched:
      return {"host/" + command.host_patched()};
    case Command::kRetryHost:
      return {"host/" + command.retry_host()};
    case Command::kSkipHost:
      return {"host/" + command.skip_host()};
    case Command::kDeclareDead:
      return {"host/" + command.declare_dead().host()};
    default:
      return {};  // no later request can take an abort back, and a verification changes nothing
  }
}

// Such a command only finds what is there, or is refused.
bool creates_nothing(const Model& model, const Command& command) {
  if (command.has_submit_job()) return model.jobs().contains(command.submit_job().id());
  const auto is_alive = [](const Vm* vm) { return vm->status->is_alive(); };
  return command.has_create_vm() &&
         std::ranges::any_of(model.vms_called(command.create_vm().id()), is_alive);
}

std::string refusal_of(const Command::Fence& fence) { return "refused/" + fence.digest(); }

bool is_overtaken(const Model& model, const Command::Fence& fence, Subjects subjects) {
  subjects.push_back(refusal_of(fence));
  const Time sent_after{std::chrono::nanoseconds(fence.sent_after_ns())};
  return sent_after < model.requests_known_from ||
         std::ranges::any_of(
             subjects,
             [&](const std::string& subject) {
               const Model::Request* last = find(model.requests, subject);
               return last && last->id != fence.request() && last->handled_at > sent_after;
             });
}

void forget_old_requests(Model& model) {
  if (model.now() - model.requests_known_from < 2 * kMemory) return;
  model.requests_known_from = model.now() - kMemory;
  std::erase_if(model.requests, [&](const auto& entry) {
    return entry.second.handled_at < model.requests_known_from;
  });
}

api::Reply refuse_overtaken(Model& model, Command command) {
  // If a job would be refused anyway, that reason is the more useful one.
  if (command.has_submit_job()) {
    command.mutable_submit_job()->mutable_request()->set_dry_run(true);
    if (api::Reply tried = carry_out(model, command); tried.has_error()) return tried;
  }
  return refuse_as_overtaken();
}

}  // namespace

api::Reply refuse_as_overtaken() {
  api::Reply reply =
      refuse(Error::unavailable,
             "a later request may have overtaken this one; send it again if it is still wanted");
  reply.mutable_error()->set_overtaken(true);
  return reply;
}

api::Reply carry_out_unless_overtaken(Model& model, const Command& command) {
  forget_old_requests(model);
  if (command.has_note_refusal()) {
    model.requests[refusal_of(command.fence())] = {command.fence().request(), model.now()};
    return {};
  }
  if (model.cell->ready && !is_within_its_token(model, command)) {
    return refuse(Error::forbidden, "this token is good only for {} and its VMs",
                  command.only_host());
  }
  if (!command.has_fence() || !model.cell->ready) return carry_out(model, command);
  Subjects subjects = subjects_of(model, command);
  // A job's rehearsal changes nothing. But it is fenced, so that no cell takes a part of a late
  // job, and a job that it refuses must not start from a late copy.
  const bool is_dry_run = command.submit_job().request().dry_run();
  const bool is_repeat = creates_nothing(model, command);
  if (!subjects.empty() && !is_repeat && is_overtaken(model, command.fence(), subjects)) {
    return refuse_overtaken(model, command);
  }
  if (command.fence().is_trial()) return {};
  api::Reply reply = carry_out(model, command);
  if (command.has_submit_job()) {
    if (is_repeat || (is_dry_run && !reply.has_error())) return reply;
    if (reply.has_error()) subjects = {"job/" + command.submit_job().id()};
  }
  for (const std::string& subject : subjects) {
    model.requests[subject] = {command.fence().request(), model.now()};
  }
  return reply;
}

}  // namespace ferry::fleet
