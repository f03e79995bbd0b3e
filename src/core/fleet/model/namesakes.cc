#include "core/fleet/model/namesakes.h"

#include "wire/census.h"

namespace ferry::fleet {

std::vector<const Vm*> refused_for_their_names(const Model& model, const Host& host) {
  std::vector<const Vm*> refused;
  for (const wire::Census::Identity& domain : host.report->census().identities()) {
    for (const Vm* vm : model.vms_called(domain.name())) {
      if (!vm->spec->has_machine() || &vm->host() == &host) continue;
      const std::string_view own = wire::uuid_in(vm->host().report->census(), domain.name());
      if (!own.empty() && own != domain.uuid()) refused.push_back(vm);
    }
  }
  return refused;
}

}  // namespace ferry::fleet
