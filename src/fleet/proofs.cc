#include "fleet/proofs.h"

#include "wire/proof.h"

namespace ferry::fleet {

std::optional<wire::Orders::Verdict> completion_of(const Vm& vm, const wire::GuestReport& image) {
  if (image.lock().empty()) return std::nullopt;
  for (const Copy& copy : vm.copies) {
    for (const wire::GuestReport& guest : copy.host->report.guests()) {
      for (const std::string& proof : guest.proofs()) {
        if (!wire::opens(proof, image.lock())) continue;
        wire::Orders::Verdict verdict;
        verdict.set_kind(wire::Orders::Verdict::COMPLETED);
        verdict.set_migration(image.leaving_by());
        verdict.set_proof(proof);
        return verdict;
      }
    }
  }
  return std::nullopt;
}

bool is_proven_complete(const Vm& vm, const Migration& migration) {
  return std::ranges::any_of(migration.source.host->report.guests(), [&](const auto& image) {
    return image.leaving_by() == migration.spec().id() && completion_of(vm, image);
  });
}

}  // namespace ferry::fleet
