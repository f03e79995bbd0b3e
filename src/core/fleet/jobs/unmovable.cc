#include "core/fleet/jobs/unmovable.h"

#include <fmt/format.h>

#include "base/text.h"
#include "core/fleet/jobs/patience.h"
#include "core/fleet/jobs/steering.h"
#include "core/fleet/status/views.h"

namespace ferry::fleet {
namespace {

using Policy = api::Rules::Policy;
using Unplaced = std::vector<std::pair<const Vm*, Wait>>;

constexpr Duration kRunAgainAfter = 5min;
// A roll puts the guest's host off for so long, so that other cells don't wait for its canary.
constexpr Duration kLookAgainAfter = 10s;

Policy::IfUnmovable policy_for(const Model& model, const Job& job, const Vm& vm) {
  const Policy::IfUnmovable wanted = vm.treatment->policy.if_unmovable();
  const bool is_possible = !job.is(api::JobRequest::migrate) &&
                           (wanted != Policy::skip_host || job.is(api::JobRequest::rolling)) &&
                           (wanted != Policy::command || model.settings.unmovable_command);
  return is_possible ? wanted : Policy::fail;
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

void run_command(Model& model, const Job& job, const Vm& vm, std::optional<Time>& ran_at) {
  if (ran_at && model.awake() - *ran_at < kRunAgainAfter) return;
  ran_at = model.awake();
  model.outbox.unmovable_guests.push_back({vm.name(), vm.spec->vm(), HostId(vm.host().name()),
                                           JobId(std::string(job.id)), vm.plan.misfit});
}

}  // namespace

bool follow_unmovable_policies(Model& model, const Job& job) {
  bool goes_on = false;
  Unplaced unplaced;
  for (const Vm* vm : waiting_guests(model, job))
    unplaced.emplace_back(vm, wait_for(model, job, *vm));
  for (const Vm* vm : find_unmovable(model, job, unplaced)) {
    const Policy::IfUnmovable policy = policy_for(model, job, *vm);
    if (policy == Policy::fail) continue;
    goes_on = true;
    const Host& host = vm->host();
    if (policy == Policy::skip_host) {
      skip_host(model, host);
      model.edit(job).set_remark(fmt::format(
          "it skipped hosts whose guests can't move, such as {} for {}, by the policy {}", host.id,
          vm->name(), vm->treatment->policy.name()));
      continue;
    }
    std::optional<Time>& ran_at = job.watch.awaited_guests[vm->spec->vm()];
    if (policy == Policy::command) run_command(model, job, *vm, ran_at);
    host.watch.put_off_until = model.awake() + kLookAgainAfter;
  }
  return goes_on;
}

std::set<const Host*> find_hosts_with_policies(const Model& model, const Job& job,
                                               const Unplaced& unplaced) {
  std::set<const Host*> with;
  std::set<const Host*> without;
  for (const Vm* vm : find_unmovable(model, job, unplaced)) {
    (policy_for(model, job, *vm) == Policy::fail ? without : with).insert(&vm->host());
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
