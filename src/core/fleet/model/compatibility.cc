#include "core/fleet/model/compatibility.h"

#include <fmt/format.h>

#include "core/fleet/model/own_mode.h"
#include "wire/census.h"
#include "wire/machine.h"
#include "wire/nesting.h"

namespace ferry::fleet {
namespace {

constexpr size_t kMostKindsExplained = 4;

}  // namespace

uint64_t digest_of(const wire::Report& host) {
  return std::hash<std::string>{}(host.hypervisor().SerializeAsString() + host.no_model_guests());
}

Result<> can_run(const wire::Report& host, const wire::VmSpec& spec) {
  if (!spec.has_machine() && !host.no_model_guests().empty()) return fail(host.no_model_guests());
  return wire::can_run(host.hypervisor(), spec);
}

bool objects(const Objections& known, uint64_t digest) {
  return std::ranges::any_of(
      known, [&](const auto& kind) { return kind.first == digest && !kind.second.empty(); });
}

Index HostKinds::add(const wire::Report& host, uint64_t digest, bool takes_guests) {
  auto kind = std::ranges::find(kinds_, digest, &Kind::digest);
  if (kind == kinds_.end()) kind = kinds_.insert(kind, {digest, &host});
  all_run_models_ &= host.no_model_guests().empty();
  if (takes_guests && kind->open_hosts++ == 0) kind->example = &host;
  return static_cast<Index>(kind - kinds_.begin());
}

std::vector<Index> HostKinds::unfit_for(const wire::VmSpec& spec, Objections& known) const {
  std::vector<Index> unfit;
  if (!spec.has_machine() && all_run_models_) {
    known.clear();
    return unfit;
  }
  known.resize(kinds_.size());
  for (Index index = 0; index < kinds_.size(); ++index) {
    auto& [digest, objection] = known[index];
    if (std::exchange(digest, kinds_[index].digest) != kinds_[index].digest) {
      const Result<> fits = can_run(*kinds_[index].example, spec);
      objection = fits ? "" : fits.error();
    }
    if (!objection.empty()) unfit.push_back(index);
  }
  return unfit;
}

std::string HostKinds::explain(const Objections& known) const {
  std::vector<std::string> parts;
  for (Index index = 0; index < known.size() && parts.size() < kMostKindsExplained; ++index) {
    const Kind& kind = kinds_.at(index);
    if (known[index].second.empty() || kind.open_hosts == 0) continue;
    const std::string others =
        kind.open_hosts > 1 ? fmt::format(" and {} more", kind.open_hosts - 1) : "";
    parts.push_back(fmt::format("{}{}: {}", kind.example->host(), others, known[index].second));
  }
  return fmt::format("{}", fmt::join(parts, "; "));
}

std::optional<std::string> own_no_hybrid(const wire::GuestCondition& condition,
                                         const wire::VmSpec& spec) {
  if (!spec.has_machine()) return std::nullopt;
  if (condition.has_no_hybrid()) return condition.no_hybrid();
  if (condition.foreign_ram()) return wire::kOnlyPostcopy;
  if (condition.may_run_vms()) return wire::kMayRunVms;
  if (!condition.has_may_run_vms() &&
      std::ranges::count(spec.machine().needs(), wire::feature(wire::kDomainType, "kvm")) > 0) {
    return wire::kMayRunVmsUnseen;
  }
  return std::nullopt;
}

std::string why_not_hybrid(const wire::Report& host, const wire::VmSpec& spec) {
  if (!spec.has_machine()) return "";
  const std::string& of_host = host.hypervisor().no_hybrid();
  for (const wire::GuestReport& guest : host.guests()) {
    if (guest.spec().vm() != spec.vm()) continue;
    const std::optional<std::string> own = own_no_hybrid(guest.condition(), spec);
    // A reason that is known says more than a doubt.
    if (own && (own != wire::kMayRunVmsUnseen || of_host.empty())) return *own;
  }
  return of_host;
}

std::string why_unmovable(const wire::Report& host, const wire::VmSpec& spec,
                          std::optional<wire::Mode> mode) {
  if (const std::string no_hybrid = why_not_hybrid(host, spec);
      mode == wire::HYBRID && !no_hybrid.empty()) {
    return "its host can't move it in hybrid mode: " + no_hybrid;
  }
  for (const wire::GuestReport& guest : host.guests()) {
    const std::string& obstacle = guest.condition().unmovable();
    if (!obstacle.empty() && guest.spec().vm() == spec.vm()) return obstacle;
  }
  return "";
}

std::string describe(const wire::Hypervisor& hypervisor) {
  if (!hypervisor.unavailable().empty()) return "unavailable: " + hypervisor.unavailable();
  if (hypervisor.qemu_version().empty()) return "";
  return fmt::format("QEMU {} with {}", hypervisor.qemu_version(),
                     hypervisor.kvm() ? "KVM" : "TCG");
}

}  // namespace ferry::fleet
