#include "core/fleet/jobs/loss_limits.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/fleet/planner/pace.h"
#include "wire/features.h"

namespace ferry::fleet {

std::string why_over_limit(const Model& model, const Vm& vm) {
  const wire::Report& host = *vm.host().report;
  if (vm.treatment->has_limit() && !host.host().empty() &&
      !wire::has_feature(host, wire::Feature::kLossLimits)) {
    return "its host's agent is too old to keep the limit of the policy " +
           vm.treatment->policy.name();
  }
  const std::string& pool = vm.spec->disks().pool();
  if (vm.spec->has_disks() && !host.host().empty() &&
      std::ranges::count(host.pools(), pool, &wire::DiskPool::name) == 0) {
    return "its host's agent is too old to move local disks, or has no pool called " + pool;
  }
  const Attempts::OverLimit& miss = vm.attempts->over_limit;
  return model.awake() < miss.until && miss.rules == vm.treatment->digest() ? miss.reason : "";
}

// A guest that writes evenly at k times its move's rate keeps 1 - 1 / k of its memory stale.
std::string why_likely_over_limit(const Model& model, const Vm& vm, const api::JobRequest& request,
                                  uint32_t mbit) {
  const Treatment& treatment = *vm.treatment;
  const double rate = from_mbit(slower(mbit, treatment.bandwidth_mbit(request)));
  const double written = *vm.written_bytes_per_s;
  if (!treatment.has_limit() || rate == 0 || written <= rate) return "";
  const double rest_ms = 1e3 * to_bytes(vm.spec->pages()) * (1 - rate / written) / rate;
  const uint32_t most_ms =
      treatment.policy.never_split()
          ? treatment.whole_handover_ms(request, model.settings.whole_handover_ms)
          : treatment.policy.max_lost_ms();
  if (rest_ms <= most_ms) return "";
  return fmt::format(
      "it wrote {:.0f} Mbit/s in its last move and would get only {:.0f}, so it may not move "
      "within the limit of the policy {}",
      to_mbit(written), to_mbit(rate), treatment.policy.name());
}

}  // namespace ferry::fleet
