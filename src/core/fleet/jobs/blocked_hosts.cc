#include "core/fleet/jobs/blocked_hosts.h"

#include <fmt/format.h>

#include "base/text.h"
#include "core/fleet/jobs/domains.h"
#include "core/fleet/jobs/jobs.h"
#include "core/fleet/jobs/unmovable.h"

namespace ferry::fleet {

bool is_occupied(const Host& host) {
  return host.status->has_unknown_domains && host.phase() <= Phase::LATCHING;
}

bool has_occupied_host(const Job& job) {
  return std::ranges::any_of(job.status->hosts,
                             [](const Host* host) { return is_occupied(*host); });
}

bool step_back_if_blocked(Model& model, const Host& host) {
  if (host.phase() == Phase::LATCHING && !host.status->blocker.empty()) {
    transition(model, host, Turn::kRefill);
    return true;
  }
  // It won't go down, so the roll may as well use its room.
  if (host.phase() == Phase::EMPTYING && is_occupied(host)) {
    give_back(model, host);
    return true;
  }
  return false;
}

bool has_just_said_safe(Model& model, const Host& host) {
  constexpr Duration kTimeToAnswer = 5s;
  if (!host.report->has_census()) return true;
  auto& question = host.watch.asked_if_safe;
  if (!question || model.now() - question->second > kTimeToAnswer) {
    question = {model.ask(host), model.now()};
  }
  if (host.status->as_of < question->first) return false;
  question.reset();
  return true;
}

std::string describe_blocked_hosts(const Job& job) {
  std::string first;
  std::vector<std::string> others;
  for (const Host* host : job.status->hosts) {
    const bool is_yet_to_go_down =
        host->phase() <= Phase::PATCHING && !host->status->rebooted_for_patch;
    if (host->status->blocker.empty() || !is_yet_to_go_down) continue;
    if (first.empty()) {
      first = fmt::format("it can't empty {}, which {}", host->id, host->status->blocker);
    } else {
      others.push_back(host->name());
    }
  }
  return others.empty() ? first : first + "; nor " + some_of(others);
}

std::string why_never_empty(const Model& model, const Host& host) {
  if (!host.status->blocker.empty()) return host.status->blocker;
  for (const wire::GuestReport& image : host.report->guests()) {
    const Vm* vm = is_kept(image.state()) ? find(model.vms(), image.spec().vm()) : nullptr;
    if (vm != nullptr && vm->status->state == api::Vm::lost) {
      return fmt::format("keeps the image of {}, which is lost, until that is deleted", vm->name());
    }
  }
  for (const wire::DiskMark& mark : host.report->disks_in_doubt()) {
    const Vm* vm = mark.state() == wire::DiskMark::LEAVING ? find(model.vms(), mark.vm()) : nullptr;
    if (vm != nullptr && vm->status->state == api::Vm::lost) {
      return fmt::format("keeps the disks of {}, which is lost, until that is deleted", vm->name());
    }
  }
  return "";
}

void add_blocked_hosts(const Model& model, const api::JobRequest& request, api::Plan& plan) {
  for (const auto& [id, host] : model.hosts()) {
    std::string why = why_never_empty(model, host);
    const api::HostState state = *host.status->state;
    if (why.empty() && request.kind() == api::JobRequest::rolling && !can_be_patched(state)) {
      why = "is " + api::HostState_Name(state);
    }
    if (why.empty() || host.status->retired || !covers(request, host) ||
        first_phase(request, host) == Phase::DONE) {
      continue;
    }
    plan.set_fits(false);
    api::Waiting entry;
    entry.set_host(host.name());
    const bool fails_the_job =
        host.status->has_unknown_domains && !has_policies_for_domains(model, request, host);
    if (!host.status->has_unknown_domains) {
      entry.set_vm("*");
      entry.set_reason("it " + why);
      *plan.add_unplaced() = entry;
    }
    for (const wire::Census::Domain& domain : host.report->census().domains()) {
      entry.set_vm(domain.name());
      const bool is_stray = is_enrolled_by_a_job(model, host, domain);
      entry.set_fits_nowhere(fails_the_job && !is_stray);
      entry.set_reason(
          is_stray
              ? fmt::format("it runs on {} outside Ferry, and the job would enrol it again", id)
              : fmt::format("it is a domain on {} that Ferry does not know", id));
      *plan.add_unplaced() = entry;
    }
  }
}

}  // namespace ferry::fleet
