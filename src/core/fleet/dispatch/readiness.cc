#include "core/fleet/dispatch/readiness.h"

#include <fmt/format.h>

#include "base/text.h"
#include "core/fleet/jobs/blocked_hosts.h"
#include "core/fleet/jobs/domains.h"
#include "core/fleet/jobs/objection.h"
#include "core/fleet/jobs/rejected.h"
#include "core/fleet/model/storage.h"
#include "core/fleet/model/unknown_domains.h"
#include "core/fleet/status/views.h"
#include "wire/dirty_log.h"
#include "wire/disks.h"

namespace ferry::fleet {
namespace {

using api::Finding;

const char* advice_for(Finding::Reason reason) {
  switch (reason) {
    case Finding::not_checked:
      return "Ask again in a few seconds. If it lasts, upgrade the agent or look at its storage.";
    case Finding::host_unreachable:
      return "Bring the host back, or leave it out of the job.";
    case Finding::host_blocked:
      return "Mend that on the host. `ferry host show` has more.";
    case Finding::not_enrolled:
      return "Run `ferry enrol`.";
    case Finding::enrolment_refused:
      return "Mend the cause, or give it a policy with if_unmovable.";
    case Finding::disk_owners:
      return "Run that command, or enrol with --owners-stay if libvirt changes no owner.";
    case Finding::enrolment_failed:
      return "Mend the cause and enrol it again, or give it a policy with if_unmovable.";
    case Finding::forbidden:
      return "Change the rules, or give its policy an if_unmovable.";
    case Finding::storage_not_shared:
      return "Make that folder one of the agents' pools, or give it a policy with if_unmovable.";
    case Finding::no_host_can_run:
      return "Give another host of its cell what it needs, or give it a policy with if_unmovable.";
    case Finding::would_be_split:
      return "A cut in its move would freeze it, and the death of either host would lose it.";
    default:
      return "Mend the cause, or give it a policy with if_unmovable.";
  }
}

class Assessor {
 public:
  explicit Assessor(const Model& model) : model_(model), storage_(model) {
    for (const auto& [id, host] : model.hosts()) {
      if (host.report->host().empty() || host.status->dead()) continue;
      Kind& kind = kinds_[*host.hypervisor_digest];
      if (kind.size() < 2) kind.push_back(&host);
      for (const wire::DiskPool& pool : host.report->pools()) {
        if (pool.trouble().empty()) rooms_[pool.name()].emplace(pool.free_mib(), &host);
      }
      if (!host.status->reachable) continue;
      for (const UnknownDomain& domain : host.report->census().domains()) {
        first_with_domain_.try_emplace(domain.name(), &host);
      }
    }
  }

  api::Readiness assess(const Host& host) {
    found_.Clear();
    // What it last reported may be out of date.
    if (!host.status->reachable || !can_be_patched(*host.status->state)) {
      note(Finding::host_unreachable, "", "it is " + api::HostState_Name(*host.status->state));
      return found_;
    }
    const wire::Census& census = host.report->census();
    if (!host.status->has_unknown_domains) {
      const std::string why = why_never_empty(model_, host);
      if (!why.empty()) note(Finding::host_blocked, "", "it " + why);
    } else if (!census.doubt().empty()) {
      note(Finding::host_blocked, "", "it may run more domains: " + census.doubt());
    }
    if (host.report->has_hypervisor() && census.storage().empty()) {
      note(Finding::not_checked, "", "it has not told which storage it has");
    }
    uint32_t to_enrol = 0;
    for (const UnknownDomain& domain : census.domains()) {
      if (is_being_enrolled(host, domain)) continue;
      found_.set_vms(found_.vms() + 1);
      if (!check_enrolment(host, domain)) continue;
      to_enrol += is_enrolled_by_a_job(model_, host, domain) ? 0 : 1;
      check_move(host, domain);
    }
    if (to_enrol > 0) {
      note(Finding::not_enrolled, "", counted(to_enrol, "domain") + " must be enrolled");
    }
    for (const Vm* vm : *host.vms) {
      if (!vm->status->can_be_planned()) continue;
      found_.set_vms(found_.vms() + 1);
      check_move(*vm);
    }
    return found_;
  }

 private:
  // Two hosts of one kind, so that a VM on either has another to be judged against.
  using Kind = std::vector<const Host*>;

  // An empty detail is no finding.
  void note(Finding::Reason reason, const std::string& vm, const std::string& detail) {
    if (detail.empty()) return;
    Finding& finding = *found_.add_findings();
    finding.set_reason(reason);
    finding.set_vm(vm);
    finding.set_detail(detail);
    finding.set_advice(advice_for(reason));
    finding.set_blocks(reason != Finding::would_be_split && reason != Finding::not_checked);
  }

  // Returns whether it might be enrolled.
  bool check_enrolment(const Host& host, const UnknownDomain& domain) {
    const wire::Census::Inspection& seen = domain.inspection();
    std::string refusal = objection_to_enrolment(model_, host, spec_of(model_, host, domain));
    if (refusal.empty()) refusal = seen.refusal();
    const Host* first = first_with_domain_.try_emplace(domain.name(), &host).first->second;
    if (refusal.empty() && first != &host) {
      refusal = first->name() + " runs a domain of that name too, and only one can be enrolled";
    }
    note(Finding::enrolment_refused, domain.name(), refusal);
    if (!refusal.empty()) return false;
    note(Finding::disk_owners, domain.name(), seen.owners_refusal());
    if (const Vm* failed = failed_enrolment_of(model_, host, domain);
        failed != nullptr && seen.owners_refusal().empty()) {
      note(Finding::enrolment_failed, domain.name(), failed->status->recorded.reason);
    }
    if (!seen.has_machine()) {
      note(Finding::not_checked, domain.name(),
           domain.has_inspection() ? "its host has too many domains to tell what each needs"
                                   : "its host has not inspected it");
    }
    return true;
  }

  void check_move(const Host& host, const UnknownDomain& domain) {
    const wire::VmSpec spec = running_spec_of(model_, host, domain);
    note(Finding::unmovable, domain.name(), domain.inspection().unmovable());
    check_pool(host, domain.name(), domain.inspection().pool(), domain.inspection().disk_mib());
    const auto& offers = host.report->hypervisor().offers();
    const bool has_log = std::ranges::count(offers, wire::kDirtyLog) > 0;
    check_destinations(host, domain.name(), spec, treatment_of(model_.rules(), spec),
                       has_log ? "" : "its QEMU has no dirty log that Ferry can trust");
  }

  void check_move(const Vm& vm) {
    const Host& host = vm.host();
    const Treatment& treatment = *vm.treatment;
    std::string obstacle = why_unmovable(*host.report, *vm.spec, treatment.mode({}));
    if (obstacle.empty() && vm.status->state == api::Vm::unresponsive) {
      obstacle = "it is unresponsive";
    }
    note(Finding::unmovable, vm.name(), obstacle);
    note(Finding::hosts_refuse, vm.name(), describe_rejections(model_, vm));
    check_pool(host, vm.name(), local_disks_of(vm).pool(), wire::mib_of(local_disks_of(vm)));
    check_destinations(host, vm.name(), rewired_spec_of(vm), treatment,
                       obstacle.empty() ? why_not_hybrid(*host.report, *vm.spec) : "");
  }

  void check_destinations(const Host& host, const std::string& name, const wire::VmSpec& spec,
                          const Treatment& treatment, const std::string& no_hybrid) {
    note(Finding::forbidden, name, treatment.why_forbidden());
    note(Finding::no_host_can_run, name, why_no_host_can_run(host, spec));
    if (const auto* folder = storage_.find_unshared(host, wire::name_of(spec));
        folder != nullptr && spec.has_machine()) {
      note(Finding::storage_not_shared, name,
           fmt::format("it has a disk in {}, which no other host of its cell shares",
                       folder->folder()));
    }
    const bool is_hybrid =
        treatment.mode({}).value_or(model_.settings.default_mode) == wire::HYBRID;
    note(Finding::would_be_split, name, is_hybrid ? no_hybrid : "its mode is post-copy");
  }

  // Only a dry run can tell whether all guests fit together.
  void check_pool(const Host& source, const std::string& name, const std::string& pool,
                  uint64_t mib) {
    if (pool.empty()) return;
    if (const auto rooms = rooms_.find(pool); rooms != rooms_.end()) {
      for (auto room = rooms->second.lower_bound(mib); room != rooms->second.end(); ++room) {
        if (room->second != &source) return;
      }
    }
    note(Finding::no_host_can_run, name,
         fmt::format("no other host of its cell has {} MiB free in a pool called {}", mib, pool));
  }

  std::string why_no_host_can_run(const Host& source, const wire::VmSpec& spec) const {
    std::string why;
    for (const auto& [digest, kind] : kinds_) {
      const Host* other = kind.front() == &source ? kind.back() : kind.front();
      if (other == &source) continue;
      const Result<> fits = can_run(*other->report, spec);
      if (fits) return "";
      if (why.empty()) why = fmt::format("as on {}: {}", other->name(), fits.error());
    }
    return why.empty() ? "its cell has no other host" : why;
  }

  const Model& model_;
  const SharedStorage storage_;
  std::map<uint64_t, Kind> kinds_;                                          // by digest
  std::map<std::string_view, const Host*> first_with_domain_;               // by its name
  std::map<std::string_view, std::multimap<uint64_t, const Host*>> rooms_;  // by pool, and MiB
  api::Readiness found_;
};

}  // namespace

void add_readiness(const Model& model, std::vector<api::Host>& hosts) {
  Assessor assessor(model);
  for (api::Host& view : hosts) {
    *view.mutable_readiness() = assessor.assess(model.hosts().at(view.id()));
  }
}

}  // namespace ferry::fleet
