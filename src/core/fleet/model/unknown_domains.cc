#include "core/fleet/model/unknown_domains.h"

#include "wire/domain_names.h"
#include "wire/machine.h"

namespace ferry::fleet {

const Vm* failed_enrolment_of(const Model& model, const Host& host, const UnknownDomain& domain) {
  for (const Vm* vm : model.vms_called(wire::guest_name_for(domain.name()))) {
    if (vm->status->state == api::Vm::failed && &vm->host() == &host) return vm;
  }
  return nullptr;
}

wire::VmSpec spec_of(const Model& model, const Host& host, const UnknownDomain& domain) {
  wire::VmSpec spec;
  spec.set_name(wire::guest_name_for(domain.name()));
  wire::note_domain_name(domain.name(), spec);
  spec.set_pages(to_mib(domain.pages()) * kMiB / kPageBytes);
  spec.set_vcpus(1);
  spec.set_huge_pages(true);
  spec.mutable_machine();
  if (const Vm* failed = failed_enrolment_of(model, host, domain)) {
    *spec.mutable_labels() = failed->spec->labels();
  }
  return spec;
}

wire::VmSpec running_spec_of(const Model& model, const Host& host, const UnknownDomain& domain) {
  wire::GuestCondition condition;
  if (domain.inspection().has_machine()) {
    *condition.mutable_machine() = domain.inspection().machine();
  }
  return wire::as_it_runs(spec_of(model, host, domain), condition, host.report->hypervisor());
}

}  // namespace ferry::fleet
