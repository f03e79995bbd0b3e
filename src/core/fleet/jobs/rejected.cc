#include "core/fleet/jobs/rejected.h"

#include <fmt/format.h>

#include "base/text.h"
#include "core/fleet/jobs/guard.h"
#include "core/fleet/jobs/jobs.h"
#include "core/fleet/status/views.h"

namespace ferry::fleet {
namespace {

// So many speak for all the rest, of which a cell may have hundreds.
constexpr std::ptrdiff_t kRejectersThatSuffice = 5;
// Shared storage may be behind a switch that takes three minutes to reboot.
constexpr Duration kLongerThanAnOutage = 4min;
constexpr Duration kBetweenLastTries = 10min;

bool is_patched_by_a_roll(const Host& host) { return host.status->job && host.may_have_patch(); }

bool is_in_doubt(const Model& model, const Host& host) {
  return has_untried_patch(host) || is_suspect(model, host);
}

// A host was empty for its patch, so a guest that runs there shows that the patch can start one.
bool can_start_guests(const Model& model, const Host& host) {
  const auto runs = [](const Vm* vm) { return vm->status->runs_whole; };
  return !is_in_doubt(model, host) &&
         (!is_patched_by_a_roll(host) || std::ranges::any_of(*host.vms, runs));
}

std::vector<const Host*> rejecters_in(const Model& model, const Job& job, const Vm& vm) {
  const Rejections& rejections = vm.attempts->rejections;
  if (rejections.job() != job.id) return {};
  return rejections.lasting(model.awake());
}

// A copy of it, or of one that has every host.
std::vector<bool> hosts_in(const Layout& layout, Index selection) {
  return selection == kNone ? std::vector<bool>(layout.hosts.size(), true)
                            : layout.selections[selection];
}

Index add_selection(Layout& layout, std::vector<bool> selected) {
  layout.selections.push_back(std::move(selected));
  return static_cast<Index>(layout.selections.size() - 1);
}

}  // namespace

Rejecters::Rejecters(const Model& model) : model_(model), storage_(model) {
  for (const auto& [id, host] : model.hosts()) {
    if (host.report->census().storage().empty() || is_in_doubt(model, host)) continue;
    witnesses_.push_back(&host);
    if (witnesses_.size() == 2) break;
  }
}

// A patch may have unmounted the folder, so some other host that is sound must lack it too.
const wire::Census::Storage* Rejecters::find_local_folder(const Vm& vm) const {
  const bool has_witness = std::ssize(witnesses_) > std::ranges::count(witnesses_, &vm.host());
  return has_witness && vm.spec->has_machine() ? storage_.find_local(vm.host(), vm.name())
                                               : nullptr;
}

Rejecters::Bar Rejecters::bar_for(const Job& job, const Vm& vm) const {
  std::vector<const Host*> hosts = rejecters_in(model_, job, vm);
  const std::ptrdiff_t sound = std::ranges::count_if(
      hosts, [this](const Host* one) { return can_start_guests(model_, *one); });
  if (sound == 0) return {};
  const Rejections& rejections = vm.attempts->rejections;
  const bool is_explained = find_local_folder(vm) != nullptr;
  const bool is_final = is_explained || rejections.span() >= kLongerThanAnOutage;
  // The pause doubles, so the tries come at about 1, 2 and 4 minutes.
  const Duration pause = is_final ? kBetweenLastTries : rejections.span();
  if (model_.awake() >= rejections.last_at() + pause) return {};
  return {std::move(hosts), is_explained || sound >= kRejectersThatSuffice, is_final};
}

Index Rejecters::without_patched_hosts(Layout& layout, Index selection) {
  const auto [entry, is_new] = unpatched_.try_emplace(selection);
  if (!is_new) return entry->second;
  std::vector<bool> selected = hosts_in(layout, selection);
  for (const auto& [id, host] : model_.hosts()) {
    if (is_patched_by_a_roll(host)) selected[host.index_in_plan] = false;
  }
  return entry->second = add_selection(layout, std::move(selected));
}

// Three VMs with local disks would fail any patched host. Other hosts may still try such a VM.
void Rejecters::avoid(const Job& job, const Vm& vm, Layout& layout, Layout::Guest& guest) {
  if (find_local_folder(vm)) guest.selection = without_patched_hosts(layout, guest.selection);
  const Bar bar = bar_for(job, vm);
  if (bar.hosts.empty()) return;
  std::vector<bool> selected = hosts_in(layout, guest.selection);
  if (bar.speaks_for_all) selected.assign(selected.size(), false);
  for (const Host* host : bar.hosts) selected[host->index_in_plan] = false;
  guest.selection = add_selection(layout, std::move(selected));
}

std::string Rejecters::explain(const Job& job, const Vm& vm) const {
  if (!bar_for(job, vm).hosts.empty()) return describe_rejections(model_, vm);
  const wire::Census::Storage* folder = find_local_folder(vm);
  if (folder == nullptr) return "";
  return fmt::format("it has a disk in {}, which no other host has", folder->folder());
}

bool Rejecters::awaits_another_try(const Job& job, const Vm& vm) const {
  const Bar bar = bar_for(job, vm);
  return !bar.hosts.empty() && !bar.is_final;
}

bool Rejecters::leave_no_host(const Job& job, const Vm& vm) const {
  return bar_for(job, vm).speaks_for_all;
}

// The planner gives a host back only once nothing else is under way, which in a wide roll is never.
bool step_back_if_rejected(Model& model, const Host& host) {
  if (host.phase() != Phase::EMPTYING || !host.migrations->empty()) return false;
  const Job& job = *host.status->job;
  const auto is_given_up = [&](const Vm* vm) {
    return vm->status->is_alive() && !rejecters_in(model, job, *vm).empty() &&
           Rejecters(model).leave_no_host(job, *vm);
  };
  if (std::ranges::none_of(*host.vms, is_given_up)) return false;
  give_back(model, host);
  return true;
}

bool awaits_another_try(const Model& model, const Job& job) {
  const Rejecters rejecters(model);
  return std::ranges::any_of(waiting_guests(model, job),
                             [&](const Vm* vm) { return rejecters.awaits_another_try(job, *vm); });
}

std::string describe_rejections(const Model& model, const Vm& vm) {
  std::vector<std::string> names;
  for (const Host* host : vm.attempts->rejections.lasting(model.awake())) {
    names.push_back(host->name());
  }
  if (names.empty()) return "";
  return fmt::format("its moves to {} keep failing, the last because {}", some_of(names),
                     vm.attempts->rejections.last_reason());
}

}  // namespace ferry::fleet
