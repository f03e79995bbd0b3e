#include "core/fleet/jobs/objection.h"

#include "core/fleet/jobs/domains.h"
#include "core/fleet/jobs/guard.h"
#include "core/fleet/model/guest_labels.h"
#include "core/fleet/model/node_room.h"
#include "wire/domain_names.h"
#include "wire/features.h"
#include "wire/machine.h"
#include "wire/regions.h"

namespace ferry::fleet {

bool has_failed_for_good(const Vm& vm) {
  return vm.status->recorded.life == Life::FAILED && !vm.status->moving && !vm.status->has_image;
}

std::string objection(const Model& model, const Host& host, const wire::VmSpec& spec) {
  if (!host.status->reachable) return "is unreachable";
  const uint64_t its_own = wire::pages_of(host.report->census(), spec);
  const bool is_found_again = its_own > 0 && spec.restarted_as() > 0 && may_enrol_again(host);
  if (!is_found_again && !host.status->takes_guests) return "is not in service";
  if (!is_found_again && !may_receive(model, host, nullptr)) return "has a patch that is in doubt";
  if (!wire::has_memory_of(host.report->census(), spec) &&
      host.status->used_pages + spec.pages() > host.status->recorded.memory_pages + its_own) {
    return "has no room";
  }
  wire::Seats seats = seats_of(spec, *host.report);
  if (has_a_pool(*host.report)) seats = with_unbound_memory(std::move(seats), spec);
  seats = with_disks(std::move(seats), spec.disks());
  if (host.report->max_vcpus() > 0) seats = with_vcpus(std::move(seats), spec);
  if (its_own == 0 && !node_room_of(host).fits(seats)) {
    return "has no room for " + wire::describe(seats);
  }
  // To refuse a domain that is there already would not part it from its group.
  if (const Label group = label_of(group_of(spec));
      its_own == 0 && group != 0 && contains(host.status->labels, group)) {
    return "has a guest with that anti-affinity label";
  }
  const Treatment treatment = treatment_of(model.rules(), spec);
  if (its_own == 0 && treatment.policy.never_canary() && has_untried_patch(host)) {
    return "is a canary, which the policy " + treatment.policy.name() + " keeps it from";
  }
  const std::string selector = treatment.host_selector(spec);
  if (!wire::selects(selector, labelled(*host.report))) return "does not match " + selector;
  const Result<> fits = can_run(*host.report, spec);
  if (!fits) return "can't run it: " + fits.error();
  if (spec.restarted_as() > 0 && !wire::has_feature(*host.report, wire::Feature::kRestartsByUid)) {
    return "has an agent that can't start a VM again: upgrade it, or delete the VM first";
  }
  return "";
}

std::string objection_to_enrolment(const Model& model, const Host& host, wire::VmSpec spec) {
  if (!is_valid_name(spec.name())) return wire::kRuleForDomainNames;
  for (const Vm* other : model.vms_called(spec.name())) {
    if (may_have_started_on(host, *other)) {
      spec.set_restarted_as(other->status->recorded.generation + 1);
    } else if (!has_failed_for_good(*other)) {
      return "there is already a VM '" + spec.name() + "'";
    }
  }
  const Result<> known = wire::take_outline(host.report->census(), spec);
  const std::string why = known ? objection(model, host, spec) : known.error();
  return why.empty() ? "" : host.name() + " " + why;
}

}  // namespace ferry::fleet
