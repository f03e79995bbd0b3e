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

Refusals find_refusals(const Model& model) {
  Refusals all;
  std::multimap<std::string_view, std::pair<const Host*, std::string_view>> others;  // by UUID
  std::vector<std::pair<const Vm*, std::string_view>> guests;
  for (const auto& [id, host] : model.hosts()) {
    if (auto refused = refused_for_their_names(model, host); !refused.empty())
      all[&host] = std::move(refused);
    for (const wire::Census::Identity& domain : host.report->census().identities()) {
      const size_t before = guests.size();
      for (const Vm* vm : model.vms_called(domain.name())) {
        if (vm->spec->has_machine() && &vm->host() == &host) guests.emplace_back(vm, domain.uuid());
      }
      if (guests.size() == before)
        others.emplace(domain.uuid(), std::pair(&host, std::string_view(domain.name())));
    }
  }
  for (const auto& [vm, uuid] : guests) {
    for (auto [other, end] = others.equal_range(uuid); other != end; ++other) {
      const auto& [host, name] = other->second;
      if (name != vm->name()) all[host].push_back(vm);
    }
  }
  return all;
}

}  // namespace ferry::fleet
