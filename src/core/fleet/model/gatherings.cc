#include "core/fleet/model/gatherings.h"

#include "core/fleet/model/guest_labels.h"

namespace ferry::fleet {

std::vector<const Vm*> fellows_in(const Model& model, const Vm& vm, const std::string& rack) {
  std::vector<const Vm*> fellows;
  for (const auto& [id, host] : model.hosts()) {
    if (host.rack() != rack) continue;
    std::ranges::copy_if(*host.vms, std::back_inserter(fellows), [&](const Vm* other) {
      return other != &vm && group_of(*other->spec) == group_of(*vm.spec) &&
             other->status->is_alive();
    });
  }
  return fellows;
}

void note_gathering(Model& model, const Vm& vm, const Host& destination, bool has_to_gather) {
  const std::string& rack = destination.rack();
  if (group_of(*vm.spec).empty() || rack == vm.host().rack()) return;
  const auto mark = [&](const Vm& guest, bool is_gathered) {
    if (is_gathered == (guest.intent->gathered_in == rack)) return;
    model.edit(guest).gathered_in = is_gathered ? rack : "";
    model.save(guest);
  };
  mark(vm, has_to_gather);
  // One that has been left alone there has a mark from an earlier gathering.
  const std::vector<const Vm*> fellows = fellows_in(model, vm, rack);
  if (fellows.size() == 1) mark(*fellows[0], false);
}

}  // namespace ferry::fleet
