#include "core/fleet/jobs/unmovable.h"

#include <fmt/format.h>

#include "base/text.h"
#include "core/fleet/jobs/blocked_hosts.h"
#include "core/fleet/jobs/domains.h"
#include "core/fleet/jobs/guard.h"
#include "core/fleet/jobs/objection.h"
#include "core/fleet/jobs/patience.h"
#include "core/fleet/jobs/steering.h"
#include "core/fleet/model/unknown_domains.h"
#include "core/fleet/status/views.h"

namespace ferry::fleet {
namespace {

using Policy = api::Rules::Policy;
using Unplaced = std::vector<std::pair<const Vm*, Wait>>;

constexpr Duration kRunAgainAfter = 5min;
// A roll puts the guest's host off for so long, so that other cells don't wait for its canary.
constexpr Duration kLookAgainAfter = 10s;

// A guest or an unknown domain that can't move.
struct Holdout {
  const Host* host = nullptr;
  std::string name;
  std::string key;    // in Job::Watch::awaited_guests
  wire::VmSpec spec;  // with no id, if it is a domain
  Treatment treatment;
  Policy::IfUnmovable action = Policy::fail;
  std::string reason;
};

Policy::IfUnmovable action_for(const Model& model, const api::JobRequest& request,
                               const Policy& policy) {
  const Policy::IfUnmovable wanted = policy.if_unmovable();
  const bool is_possible =
      request.kind() != api::JobRequest::migrate &&
      (wanted != Policy::skip_host || request.kind() == api::JobRequest::rolling) &&
      (wanted != Policy::command || model.settings.unmovable_command);
  return is_possible ? wanted : Policy::fail;
}

Policy::IfUnmovable policy_for(const Model& model, const Job& job, const Vm& vm) {
  return action_for(model, job.request(), vm.treatment->policy);
}

// Whether the first policy that selects it would be the same, whatever its labels were.
bool is_decided_by_name(const api::Rules& rules, const wire::VmSpec& spec) {
  for (const Policy& policy : rules.policies()) {
    const std::optional<bool> selected =
        wire::selects_unlabelled(policy.selector(), labelled(spec));
    if (!selected || *selected) return selected.has_value();
  }
  return true;
}

Holdout holdout_of(const Model& model, const Job& job, const Vm& vm) {
  return {.host = &vm.host(),
          .name = vm.name(),
          .key = vm.spec->vm(),
          .spec = rewired_spec_of(vm),
          .treatment = *vm.treatment,
          .action = policy_for(model, job, vm),
          .reason = vm.plan.misfit};
}

// Empty if the job must fail for any of them, since nothing is then gained by disturbing the rest.
std::vector<Holdout> find_domains(const Model& model, const api::JobRequest& request,
                                  const Host& host) {
  std::vector<Holdout> found;
  for (const UnknownDomain& domain : host.report->census().domains()) {
    if (is_being_enrolled(host, domain) || is_enrolled_by_a_job(model, host, domain)) continue;
    const Vm* failed = failed_enrolment_of(model, host, domain);
    Holdout& one = found.emplace_back();
    one.host = &host;
    one.name = domain.name();
    one.key = host.name() + "/" + domain.name();
    one.spec = running_spec_of(model, host, domain);
    one.treatment = treatment_of(model.rules(), one.spec);
    one.action = action_for(model, request, one.treatment.policy);
    one.reason = failed ? "it could not be enrolled: " + failed->status->recorded.reason
                        : "it is not enrolled";
    // A command may shut it down, so it must not get that policy only for want of a label.
    const bool is_a_guess = !failed && !is_decided_by_name(model.rules(), one.spec);
    // The census may have cut such a name short, and a command may take it for an option.
    const bool is_misnamed = !is_valid_name(one.spec.name());
    if (one.action == Policy::command && (is_a_guess || is_misnamed)) return {};
    if (one.action == Policy::fail) return {};
  }
  return found;
}

// The guests whose policies decide. Those that only wait for a neighbour are not asked. If each of
// a host's guests fits, but not all, one answers for them, since a command may delete its guest.
std::vector<const Vm*> find_unmovable(const Model& model, const Job& job,
                                      const Unplaced& unplaced) {
  const auto rank = [&](const Vm* vm) {
    return std::pair(policy_for(model, job, *vm) != Policy::fail, vm->spec->pages());
  };
  std::vector<const Vm*> found;
  std::map<std::string_view, const Vm*> of_crowded_hosts;
  for (const auto& [vm, wait] : unplaced) {
    if (wait == Wait::kHostStuck) {
      const Vm*& chosen = of_crowded_hosts[vm->host().id];
      if (chosen == nullptr || rank(vm) > rank(chosen)) chosen = vm;
    } else if (cannot_fit(wait)) {
      found.push_back(vm);
    }
  }
  for (const Vm* vm : found) of_crowded_hosts.erase(vm->host().id);
  for (const auto& [host, vm] : of_crowded_hosts) {
    if (vm->host().status->blocker.empty()) found.push_back(vm);
  }
  return found;
}

std::vector<Holdout> find_holdouts(const Model& model, const Job& job) {
  Unplaced unplaced;
  for (const Vm* vm : waiting_guests(model, job)) {
    unplaced.emplace_back(vm, wait_for(model, job, *vm));
  }
  std::vector<Holdout> all;
  for (const Vm* vm : find_unmovable(model, job, unplaced)) {
    all.push_back(holdout_of(model, job, *vm));
  }
  for (const Host* host : job.status->hosts) {
    // What a silent host last listed may be out of date.
    if (!is_occupied(*host) || !host->status->reachable) continue;
    std::ranges::move(find_domains(model, job.request(), *host), std::back_inserter(all));
  }
  return all;
}

// The pages that commands of this round have been told to send to each host.
using Promised = std::map<const Host*, uint64_t>;

// For a command that moves it by other means. A host that the job is through with comes first, so
// that it need move only once.
std::string suggest_destination(const Model& model, const Job& job, const Holdout& one,
                                Promised& promised) {
  if (one.treatment.policy.never_move()) return "";
  const Host* best = nullptr;
  std::tuple<bool, bool, uint64_t> most;
  for (const auto& [id, host] : model.hosts()) {
    const uint64_t memory = host.status->recorded.memory_pages;
    const uint64_t free = memory - std::min(memory, host.status->used_pages + promised[&host]);
    const std::tuple<bool, bool, uint64_t> rank(host.status->job == nullptr || host.status->done,
                                                !is_last_resort(model, host), free);
    if (&host == one.host || free < one.spec.pages() || (best != nullptr && rank <= most) ||
        !host.is_selected_by(job.request().destination_selector()) ||
        !objection(model, host, one.spec).empty()) {
      continue;
    }
    best = &host;
    most = rank;
  }
  if (best == nullptr) return "";
  promised[best] += one.spec.pages();
  return best->name();
}

void run_command(Model& model, const Job& job, const Holdout& one, Promised& promised) {
  std::optional<Time>& ran_at = job.watch.awaited_guests[one.key];
  if (ran_at && model.awake() - *ran_at < kRunAgainAfter) return;
  ran_at = model.awake();
  const std::string_view uuid = wire::uuid_in(one.host->report->census(), one.spec.name());
  model.outbox.unmovable_guests.push_back(
      {.name = one.name,
       .uid = one.spec.vm(),
       .host = HostId(one.host->name()),
       .job = JobId(std::string(job.id)),
       .reason = one.reason,
       .policy = one.treatment.policy.name(),
       .domain_uuid = std::string(one.spec.has_machine() ? uuid : std::string_view()),
       .destination = suggest_destination(model, job, one, promised)});
}

}  // namespace

bool follow_unmovable_policies(Model& model, const Job& job) {
  bool goes_on = false;
  Promised promised;
  for (const Holdout& one : find_holdouts(model, job)) {
    if (one.action == Policy::fail) continue;
    goes_on = true;
    if (one.action == Policy::skip_host) {
      skip_host(model, *one.host);
      model.edit(job).set_remark(fmt::format(
          "it skipped hosts whose guests can't move, such as {} for {}, by the policy {}",
          one.host->id, one.name, one.treatment.policy.name()));
      continue;
    }
    job.watch.awaited_guests.try_emplace(one.key);
    if (one.action == Policy::command) run_command(model, job, one, promised);
    one.host->watch.put_off_until = model.awake() + kLookAgainAfter;
  }
  return goes_on;
}

bool has_policies_for_domains(const Model& model, const api::JobRequest& request,
                              const Host& host) {
  return !find_domains(model, request, host).empty();
}

bool is_command_wanted(const Model& model, const UnmovableGuest& guest) {
  const Host* host = find(model.hosts(), guest.host.value);
  const Job* job = host ? host->status->job : nullptr;
  if (job == nullptr || job->id != guest.job.value || !job->may_start_moves()) return false;
  if (guest.uid.empty()) {
    const auto is_it = [&](const Holdout& one) {
      return one.name == guest.name && one.action == Policy::command &&
             job->watch.awaited_guests.contains(one.key);
    };
    return is_occupied(*host) &&
           std::ranges::any_of(find_domains(model, job->request(), *host), is_it);
  }
  const Vm* vm = find(model.vms(), guest.uid);
  return vm != nullptr && vm->status->can_be_planned() && &vm->host() == host &&
         host->status->waiting_guests > 0 && job->watch.awaited_guests.contains(guest.uid) &&
         vm->treatment->policy.if_unmovable() == Policy::command;
}

std::set<const Host*> find_hosts_with_policies(const Model& model, const Job& job,
                                               const Unplaced& unplaced) {
  std::set<const Host*> with;
  std::set<const Host*> without;
  for (const Vm* vm : find_unmovable(model, job, unplaced)) {
    (policy_for(model, job, *vm) == Policy::fail ? without : with).insert(&vm->host());
  }
  for (const auto& [vm, wait] : unplaced) {
    if (has_policies_for_domains(model, job.request(), vm->host())) with.insert(&vm->host());
  }
  std::erase_if(with, [&](const Host* host) { return without.contains(host); });
  return with;
}

std::string describe_awaited_guests(const Model& model, const Job& job) {
  std::vector<std::string> names;
  for (const auto& [id, ran_at] : job.watch.awaited_guests) {
    const Vm* vm = find(model.vms(), id);
    if (vm && vm->status->can_be_planned() && vm->host().status->waiting_guests > 0) {
      names.push_back(vm->name());
    }
  }
  return names.empty() ? "" : "a policy has it wait for guests that can't move: " + some_of(names);
}

}  // namespace ferry::fleet
