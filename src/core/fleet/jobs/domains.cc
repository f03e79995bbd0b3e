#include "core/fleet/jobs/domains.h"

#include "core/fleet/jobs/commands.h"
#include "core/fleet/jobs/objection.h"
#include "core/fleet/jobs/replies.h"
#include "core/fleet/model/unknown_domains.h"
#include "wire/census.h"
#include "wire/domain_names.h"
#include "wire/features.h"
#include "wire/vm.h"

namespace ferry::fleet {
namespace {

using Domain = wire::Census::Domain;
using Error = api::Reply::Error;

constexpr Duration kTimeToRelease = 30s;
constexpr Duration kBetweenEnrolments = 30s;  // of a domain that its host has refused
constexpr Duration kBetweenRestores = 3s;     // likewise; ferry-emulator waits only 20 s

void learn_uuid(Model& model, const Vm& vm) {
  if (!vm.intent->domain_uuid.empty() || vm.status->state != api::Vm::running) return;
  const std::string_view uuid = wire::uuid_in(vm.host().report->census(), vm.name());
  if (uuid.empty()) return;
  model.edit(vm).domain_uuid = uuid;
  model.save(vm);
}

// Another leader may have ordered it.
void note_release(Model& model, const Vm& vm) {
  if (vm.intent->was_released && vm.status->state == api::Vm::running) {
    model.edit(vm).was_released = false;  // the store has gone back to before its enrolment
    model.save(vm);
  }
  if (vm.intent->was_released || !is_off(vm)) return;
  if (condition_of(vm).reason() == wire::kReleased ||
      vm.status->recorded.reason.ends_with(wire::kReleased)) {
    model.edit(vm).was_released = true;
    model.save(vm);
  }
}

void end_release(Model& model, const Vm& vm) {
  const std::optional<Time> until = vm.intent->releases_until;
  if (!until) return;
  std::string failure = condition_of(vm).release_refusal();
  if (failure == "unknown command") {
    failure = "its ferry-qemu is too old: move the VM once, or restart it";
  } else if (vm.intent->was_released) {
    failure.clear();
  } else if (is_off(vm) || !vm.status->is_alive()) {
    failure = "it has ended";
  } else if (failure.empty()) {
    if (model.awake() < *until) return;
    failure = "its host has not answered, and may yet release it";
  }
  VmIntent& intent = model.edit(vm);
  intent.releases_until.reset();
  intent.release_failure = std::move(failure);
  model.recheck_orders(vm.host());
  model.plan_due = true;
}

bool has_started(const Host& host, std::string_view name) {
  return std::ranges::any_of(host.report->census().identities(), [&](const auto& domain) {
    return domain.name() == name && domain.has_started();
  });
}

// Two copies are for an operator to sort out (status/twins.h).
bool runs_only_on(const Model& model, const Host& host, const Vm& vm) {
  return std::ranges::all_of(model.hosts(), [&](const auto& entry) {
    const Host& each = entry.second;
    return (has_domain_of(each, vm) && has_started(each, vm.name())) == (&each == &host);
  });
}

// The rules of a creation apply, so a refusal changes nothing, and the next call tries again.
void enrol(Model& model, const Host& host, const Domain& domain, const Vm& vm,
           const std::string& workload) {
  if (vm.intent->deletes()) return;
  const Duration pause = domain.is_restoring() ? kBetweenRestores : kBetweenEnrolments;
  if (vm.status->state == api::Vm::failed && vm.intent->found_at &&
      model.awake() < *vm.intent->found_at + pause) {
    return;
  }
  api::Command command;
  api::VmRequest& request = *command.mutable_create_vm();
  request.set_id(vm.name());
  request.set_uid(vm.spec->vm());
  request.set_host(host.name());
  request.set_memory_mib(to_mib(domain.pages()));
  request.mutable_machine();
  request.set_workload(workload);
  if (carry_out(model, command).has_vm()) model.edit(vm).found_at = model.awake();
}

// Promise 1. Every start under Ferry makes its host the guest's, so a guest that is still off on
// this host has run nowhere else since it was saved. And it can't be started elsewhere once it has
// been enrolled here. The rules of a creation cover a store that has gone back.
const Vm* guest_that_may_be_restored(const Model& model, const Host& host, const Domain& domain) {
  for (const Vm* vm : model.vms_called(wire::guest_name_for(domain.name()))) {
    const auto runs_it = [&](const auto& entry) {
      const Host& other = entry.second;
      return &other != &host && has_domain_of(other, *vm) && has_started(other, vm->name());
    };
    if (is_off(*vm) && &vm->host() == &host && !vm->intent->was_released &&
        (vm->intent->domain_uuid.empty() || has_domain_of(host, *vm)) &&
        std::ranges::none_of(model.hosts(), runs_it)) {
      return vm;
    }
  }
  return nullptr;
}

// Null unless a job would enrol the domain again.
const Vm* guest_of_stray(const Model& model, const Host& host, const Domain& domain) {
  if (domain.is_released() || domain.is_restoring() || !may_enrol_again(host)) return nullptr;
  for (const Vm* vm : model.vms_called(wire::guest_name_for(domain.name()))) {
    if (is_off(*vm) && !vm->intent->was_released && runs_only_on(model, host, *vm)) return vm;
  }
  return nullptr;
}

void take_in(Model& model, const Host& host, const Domain& domain) {
  if (domain.is_restoring()) {
    const Vm* saved = guest_that_may_be_restored(model, host, domain);
    if (saved != nullptr) enrol(model, host, domain, *saved, wire::kRestoringDomain);
    return;
  }
  if (host.status->job == nullptr) return;
  if (const Vm* vm = guest_of_stray(model, host, domain)) {
    enrol(model, host, domain, *vm, wire::running_domain_workload(vm->intent->owners_stay));
  }
}

}  // namespace

bool is_off(const Vm& vm) {
  return vm.status->state == api::Vm::shut_down || vm.status->recorded.shut_down ||
         (vm.status->state == api::Vm::failed && vm.spec->restarted_as() > 0);
}

bool has_domain_of(const Host& host, const Vm& vm) {
  const std::string& uuid = vm.intent->domain_uuid;
  return !uuid.empty() && wire::uuid_in(host.report->census(), vm.name()) == uuid;
}

bool may_have_started_on(const Host& host, const Vm& vm) {
  return vm.spec->has_machine() && is_off(vm) && (&vm.host() == &host || has_domain_of(host, vm));
}

bool is_being_enrolled(const Host& host, const Domain& domain) {
  return std::ranges::any_of(*host.vms, [&](const Vm* vm) {
    return vm->status->is_alive() && vm->spec->has_machine() &&
           wire::domain_name_of(*vm->spec) == domain.name();
  });
}

bool is_enrolled_by_a_job(const Model& model, const Host& host, const Domain& domain) {
  return guest_of_stray(model, host, domain) != nullptr &&
         failed_enrolment_of(model, host, domain) == nullptr &&
         objection_to_enrolment(model, host, spec_of(model, host, domain)).empty();
}

bool may_enrol_again(const Host& host) {
  return wire::has_feature(*host.report, wire::Feature::kFindsDomains) &&
         !host.report->stays_closed() && !host.status->recorded.quarantined &&
         (host.status->job == nullptr || host.phase() <= Phase::LATCHING);
}

api::Reply release(Model& model, const Vm& vm) {
  if (!vm.spec->has_machine()) return refuse(Error::impossible, "only a real VM can be released");
  note_release(model, vm);
  if (vm.intent->was_released) return show(model, vm);
  if (vm.status->state != api::Vm::running || vm.status->moving) {
    return refuse(Error::conflict, "{} is {}", vm.name(), api::Vm::State_Name(*vm.status->state));
  }
  if (!wire::has_feature(*vm.host().report, wire::Feature::kReleases)) {
    return refuse(Error::impossible, "{} has an agent that can't release a VM: upgrade it",
                  vm.host().name());
  }
  VmIntent& intent = model.edit(vm);
  intent.releases_until = model.awake() + kTimeToRelease;
  intent.release_failure.clear();
  model.recheck_orders(vm.host());
  return show(model, vm);
}

void add_releases(const Host& host, wire::Orders& orders) {
  for (const Vm* vm : *host.vms) {
    if (!vm->intent->releases_until) continue;
    wire::Orders::Delete& order = *orders.add_release();
    order.set_vm(vm->spec->vm());
    order.set_generation(vm->status->recorded.generation);
  }
}

void tend_domains(Model& model) {
  for (const auto& [id, vm] : model.vms()) {
    if (!vm.spec->has_machine()) continue;
    learn_uuid(model, vm);
    note_release(model, vm);
    end_release(model, vm);
  }
  for (const auto& [name, host] : model.hosts()) {
    if (!host.status->reachable) continue;
    for (const Domain& domain : host.report->census().domains()) take_in(model, host, domain);
  }
}

}  // namespace ferry::fleet
