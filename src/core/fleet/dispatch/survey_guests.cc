// Which guests a survey lists, for which job, and what each may do.
#include <fmt/format.h>

#include <numeric>

#include "core/fleet/dispatch/survey.h"
#include "core/fleet/jobs/approvals.h"
#include "core/fleet/jobs/guard.h"
#include "core/fleet/jobs/health.h"
#include "core/fleet/jobs/jobs.h"
#include "core/fleet/jobs/loss_limits.h"
#include "core/fleet/jobs/notices.h"
#include "core/fleet/jobs/prospects.h"
#include "core/fleet/jobs/soak.h"
#include "core/fleet/jobs/speed.h"
#include "core/fleet/jobs/steps_aside.h"
#include "core/fleet/jobs/symptoms.h"
#include "core/fleet/jobs/unmovable.h"
#include "core/fleet/model/guest_labels.h"
#include "core/fleet/model/node_room.h"
#include "core/fleet/planner/pace.h"
#include "core/fleet/planner/packing.h"
#include "core/fleet/status/job_views.h"
#include "core/fleet/status/views.h"

namespace ferry::fleet {
namespace {

using HostStage = Layout::Host::Stage;

constexpr uint32_t kFailuresInARow = 3;  // and another guest had better step aside

bool is_movable(const Model& model, const Vm& vm) {
  const auto still_offered = [&](const wire::MigrationReport& report) {
    return report.role() == wire::SOURCE && report.spec().vm().vm() == vm.id;
  };
  return vm.status->runs_whole && vm.status->state != api::Vm::shut_down &&
         !vm.status->verification.pending() && !vm.intent->releases_until &&
         model.now() >= vm.attempts->retry_at &&
         std::ranges::none_of(vm.host().report->migrations(), still_offered);
}

// Whether the roll's canary has given way, and no other has taken its place. Only the roll can then
// end the wait of a guest that avoids canaries.
bool lacks_a_canary(const Job& roll) {
  const auto gave_way = [&](const Host* host) {
    return has_given_way(roll, *host) && has_untried_patch(*host);
  };
  const auto is_tried = [](const Host* host) { return is_down(*host) || host->is_soaking(); };
  return std::ranges::any_of(roll.status->hosts, gave_way) &&
         std::ranges::none_of(roll.status->hosts, is_tried);
}

}  // namespace

std::string Survey::misfit(Index guest, Wait wait) const {
  const Layout::Guest& entry = layout.guests[guest];
  if (layout.hosts[entry.host].blocked && !layout.is_due(entry)) {
    return "its host " + hosts[entry.host]->status->blocker;
  }
  if (!cannot_fit(wait)) return "";
  const Vm& vm = *guests[guest];
  const api::JobRequest& request = jobs[entry.job]->request();
  const Treatment& treatment = *vm.treatment;
  const std::string selector = treatment.host_selector(*vm.spec, request.destination_selector());
  for (const std::string& why :
       {treatment.why_forbidden(), why_over_limit(model_, vm),
        why_unmovable(*hosts[entry.host]->report, *vm.spec, treatment.mode(request))}) {
    if (!why.empty()) return why;
  }
  std::string why = kinds_.explain(vm.plan.objections);
  if (const auto kept = namesakes_.find(&vm); kept != namesakes_.end()) {
    why += fmt::format("{}{} {}", why.empty() ? "" : "; ", hosts[kept->second.front()]->name(),
                       wire::keeps_a_namesake(vm.name()));
  }
  if (const std::string rejections = rejecters_.explain(*jobs[entry.job], vm);
      !rejections.empty()) {
    why += (why.empty() ? "" : "; ") + rejections;
  }
  if (why.empty() && !selector.empty()) why = "it may go only to hosts that match " + selector;
  if (!entry.seats.empty()) {
    why += (why.empty() ? "it needs " : "; it needs ") + wire::describe(entry.seats);
  }
  return std::string(describe(wait)) + (why.empty() ? "" : " (" + why + ")");
}

void Survey::add_guest(const Vm& vm, Index host, Index job) {
  guests.push_back(&vm);
  layout.guests.push_back(lay_out(vm, host, job));
}

Layout::Guest Survey::lay_out(const Vm& vm, Index host, Index job) {
  const wire::VmSpec& spec = *vm.spec;
  // A sick guest will hardly stop for its handover, so the others must not wait behind it.
  const int32_t priority = vm.status->is_sick() ? INT32_MIN : spec.priority();
  Layout::Guest guest{.host = host,
                      .job = job,
                      .pages = spec.pages(),
                      .priority = priority,
                      .label = label_of(group_of(spec)),
                      .movable = is_movable(model_, vm)};
  for (const Host* other : vm.status->other_images) guest.barred.push_back(other->index_in_plan);
  guest.id = label_of(vm.id);
  guest.is_sick = vm.status->is_sick();
  guest.is_at_rest = spec.has_machine() && is_at_rest(condition_of(vm));
  add_experience(model_, vm, guest);
  add_preferences(model_, vm, guest);
  if (spec.has_machine()) {
    guest.seats = seats_of(spec, *hosts[host]->report);
    if (has_pools_) guest.seats = with_unbound_memory(std::move(guest.seats), spec);
    const wire::VmSpec rewired = rewired_spec_of(vm);
    const std::string machine = rewired.machine().SerializeAsString();
    if (vm.plan.machine != machine) vm.plan.objections.clear();
    vm.plan.machine = machine;
    guest.unfit_kinds = kinds_.unfit_for(rewired, vm.plan.objections);
    if (const auto kept = namesakes_.find(&vm); kept != namesakes_.end()) {
      for (const Index other : kept->second) {
        const Index kind = layout.hosts[other].kind;
        if (!contains(guest.unfit_kinds, kind)) guest.unfit_kinds.push_back(kind);
      }
    }
  } else {
    guest.unfit_kinds = kinds_.unfit_for(spec, vm.plan.objections);
  }
  guest.seats = with_disks(std::move(guest.seats), local_disks_of(vm));
  guest.vcpus = spec.vcpus();
  if (limits_vcpus_) guest.seats = with_vcpus(std::move(guest.seats), spec);
  const api::JobRequest& request = jobs[job]->request();
  const Treatment& treatment = *vm.treatment;
  rules_.restrict(guest, spec, treatment, request);
  rejecters_.avoid(*jobs[job], vm, layout, guest);
  if (treatment.mode(request).value_or(model_.settings.default_mode) == wire::HYBRID) {
    guest.written_mbit = to_mbit(*vm.written_bytes_per_s);
    guest.precopies = why_not_hybrid(*hosts[host]->report, spec).empty();
  }
  if (!why_unmovable(*hosts[host]->report, spec, treatment.mode(request)).empty() ||
      !why_over_limit(model_, vm).empty()) {
    guest.unfit_kinds.resize(kinds_.size());
    std::iota(guest.unfit_kinds.begin(), guest.unfit_kinds.end(), 0);
  }
  guest.under_notice = is_under_notice(model_, *jobs[job], vm);
  guest.movable &= !guest.under_notice;
  // Once for each job, so that no guest is pushed to and fro.
  guest.may_step_aside = !vm.status->is_sick() && !has_stepped_aside(*jobs[job], vm);
  guest.keeps_failing = vm.attempts->failed >= kFailuresInARow;
  if (const Host* step = owed_step(model_, *jobs[job], vm);
      step && !pace_of(layout, guest, step->index_in_plan).is_hopeless()) {
    guest.owed_step = step->index_in_plan;
  }
  return guest;
}

bool Survey::fits_only_on_a_canary(Index job, const Vm& vm) {
  Layout::Guest guest = lay_out(vm, vm.host().index_in_plan, job);
  const Packing packing(layout);
  const auto fits = [&] { return packing.find(guest, Packing::Reach::kNarrowing) != kNone; };
  return !fits() && std::exchange(guest.avoids_canaries, false) && fits();
}

// Whether the job of the guest's host is to move it, rather than the job for that one guest.
bool Survey::gives_way(Index job, const Vm& vm) {
  const Layout::Host& host = layout.hosts[vm.host().index_in_plan];
  if (host.stage == HostStage::kSettled) return false;
  // While both stand still, a running notice is replaced only for a window that opens sooner.
  if (layout.jobs[host.job].paused) {
    if (jobs[job]->watch.too_early && jobs[host.job]->watch.too_early) {
      return jobs[host.job]->request().not_before() < jobs[job]->request().not_before();
    }
    return layout.jobs[job].paused && vm.intent->notice.job() == jobs[host.job]->id;
  }
  if (layout.jobs[job].paused) return true;
  // The answer must not depend on whether a roll has reached the host. Otherwise the roll would
  // choose the host for want of that guest, then give it back, and so for ever.
  const Host* chosen = find(model_.hosts(), jobs[job]->request().destination());
  const Job& owner = *jobs[host.job];
  const bool is_given_up = owner.watch.awaited_guests.contains(vm.spec->vm());
  return (layout.jobs[host.job].urgent && !layout.jobs[job].urgent && !is_given_up) ||
         (!chosen && lacks_a_canary(owner) && fits_only_on_a_canary(job, vm)) ||
         (chosen && (!chosen->status->reachable || is_suspect(model_, *chosen) ||
                     (vm.treatment->policy.never_canary() && has_untried_patch(*chosen))));
}

void Survey::add_migrant(Index job, bool is_proposed) {
  for (const Vm* vm : waiting_guests(model_, *jobs[job])) {
    if ((!is_proposed && gives_way(job, *vm)) || !migrants_.insert(vm).second) continue;
    add_guest(*vm, vm->host().index_in_plan, job);
    if (const Host* chosen = find(model_.hosts(), jobs[job]->request().destination())) {
      layout.guests.back().destination = chosen->index_in_plan;
    }
  }
}

void Survey::add_guests_of(Index index) {
  const Layout::Host& host = layout.hosts[index];
  by_name_.assign(hosts[index]->vms->begin(), hosts[index]->vms->end());
  // The guests' order matters only once it is their host's turn.
  if (host.stage != HostStage::kWaiting) std::ranges::stable_sort(by_name_, {}, &Vm::name);
  const size_t first = layout.guests.size();
  for (const Vm* vm : by_name_) {
    if (vm->status->can_be_planned() && !migrants_.contains(vm)) add_guest(*vm, index, host.job);
  }
  if (!host.under_test || !is_due_for_test(model_, *hosts[index])) return;
  const auto its_guests = std::span(layout.guests).subspan(first);
  const auto easiest = std::ranges::min_element(its_guests, {}, [](const Layout::Guest& guest) {
    return std::tuple(!guest.movable, guest.unfit_kinds.size(), guest.pages);
  });
  if (easiest == its_guests.end()) return;
  easiest->tests_its_host = true;
  easiest->destination = find_host_behind_same_uplinks(*easiest);
}

// An uplink may be what is slow, so a source's test crosses those that its slow move did.
Index Survey::find_host_behind_same_uplinks(const Layout::Guest& guest) const {
  const Host& source = *hosts[guest.host];
  const auto slow = std::ranges::find_if(hosts, [&](const Host* host) {
    return host->findings().is_slow && host->rack() != source.rack() &&
           host->watch.slow_with.contains(source.name());
  });
  if (slow == hosts.end()) return kNone;
  for (const bool crosses_both : {true, false}) {
    Packing packing(layout);
    for (const Host* other : hosts) {
      const bool crosses =
          crosses_both ? other->rack() == (*slow)->rack() : other->rack() != source.rack();
      if (!crosses || layout.hosts[other->index_in_plan].last_resort) {
        packing.leave_out(other->index_in_plan);
      }
    }
    const Index found = packing.find(guest, Packing::Reach::kUnpatched);
    if (found != kNone) return found;
  }
  return kNone;
}

// A patched host sends its largest guest that fits elsewhere, since a small one can't be timed.
void Survey::add_test_of(Index index) {
  const Host& host = *hosts[index];
  if (!is_due_for_test(model_, host) || !host.migrations->empty()) return;
  Packing packing(layout);
  for (const Host* other : hosts) {
    if (layout.hosts[other->index_in_plan].last_resort || !can_show_speed_of(host, *other) ||
        host.watch.slow_with.contains(other->name())) {
      packing.leave_out(other->index_in_plan);
    }
  }
  by_name_.assign(host.vms->begin(), host.vms->end());
  std::ranges::stable_sort(by_name_, std::greater<>(),
                           [](const Vm* vm) { return vm->spec->pages(); });
  for (const Vm* vm : by_name_) {
    if (!vm->status->can_be_planned() || migrants_.contains(vm)) continue;
    Layout::Guest guest = lay_out(*vm, index, layout.hosts[index].job);
    guest.destination = packing.find(guest, Packing::Reach::kUnpatched);
    if (!guest.movable || guest.is_sick || guest.destination == kNone) continue;
    guest.tests_its_host = true;
    guests.push_back(vm);
    return layout.guests.push_back(std::move(guest));
  }
}

}  // namespace ferry::fleet
