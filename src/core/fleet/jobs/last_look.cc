#include "core/fleet/jobs/last_look.h"

#include "base/text.h"

namespace ferry::fleet {
namespace {

// The report that ended the last move need not be repeated.
constexpr Duration kFreshReport = 250ms;

bool is_out_of_sight(const Vm& vm) {
  return vm.status->state == api::Vm::unknown || !vm.host().status->reachable;
}

std::vector<const Vm*> unseen_guests(const Job& job) {
  std::vector<const Vm*> unseen;
  if (!job.worked_until) return unseen;
  std::ranges::copy_if(job.status->moved, std::back_inserter(unseen), [&](const Vm* vm) {
    return vm->status->is_alive() && vm->status->state != api::Vm::presumed_lost &&
           (is_out_of_sight(*vm) || *vm->host().heard_at + kFreshReport < *job.worked_until);
  });
  return unseen;
}

}  // namespace

bool awaits_last_look(Model& model, const Job& job) {
  if (!job.worked_until) {
    job.worked_until = model.awake();
    for (const Vm* vm : unseen_guests(job)) model.ask(vm->host());
  }
  return !unseen_guests(job).empty() &&
         model.awake() - *job.worked_until < model.settings.presume_lost_after;
}

bool has_guest_out_of_sight(const Model& model, const Job& job) {
  return std::ranges::any_of(job.status->moved, [&](const Vm* vm) {
    const Duration silence = model.silence(vm->host());
    return vm->status->is_alive() && vm->status->state != api::Vm::presumed_lost &&
           (!vm->host().status->reachable || silence >= model.settings.quiet_limit) &&
           silence < model.settings.presume_lost_after;
  });
}

std::string describe_unseen_guests(const Job& job) {
  std::vector<std::string> names;
  for (const Vm* vm : unseen_guests(job)) {
    if (is_out_of_sight(*vm)) names.push_back(vm->name() + " on " + vm->host().name());
  }
  return names.empty() ? "" : "it has had no word of guests that it moved: " + some_of(names);
}

}  // namespace ferry::fleet
