#include "core/fleet/jobs/rejected.h"

#include <fmt/format.h>

#include "base/text.h"
#include "core/fleet/jobs/guard.h"
#include "core/fleet/jobs/jobs.h"

namespace ferry::fleet {
namespace {

// So many speak for all the rest, of which a cell may have hundreds.
constexpr std::ptrdiff_t kRejectersThatSuffice = 5;

std::vector<const Host*> rejecters_in(const Model& model, const Job& job, const Vm& vm) {
  const Rejections& rejections = vm.attempts->rejections;
  if (rejections.job() != job.id) return {};
  return rejections.lasting(model.awake());
}

// A host whose patch is untried or in doubt speaks only for itself, since the patch may be at
// fault.
bool speak_for_all(const Model& model, const std::vector<const Host*>& rejecters) {
  const auto is_trusted = [&](const Host* host) {
    return !has_untried_patch(*host) && !is_suspect(model, *host);
  };
  return std::ranges::count_if(rejecters, is_trusted) >= kRejectersThatSuffice;
}

}  // namespace

void avoid_rejecters(const Model& model, const Job& job, const Vm& vm, Layout& layout,
                     Layout::Guest& guest) {
  const std::vector<const Host*> rejecters = rejecters_in(model, job, vm);
  if (rejecters.empty()) return;
  const bool any_is_left = !speak_for_all(model, rejecters);
  std::vector<bool> selected(layout.hosts.size(), any_is_left);
  if (any_is_left && guest.selection != kNone) selected = layout.selections[guest.selection];
  for (const Host* host : rejecters) selected[host->index_in_plan] = false;
  guest.selection = static_cast<Index>(layout.selections.size());
  layout.selections.push_back(std::move(selected));
}

// The planner gives a host back only once nothing else is under way, which in a wide roll is never.
bool step_back_if_rejected(Model& model, const Host& host) {
  if (host.phase() != Phase::EMPTYING || !host.migrations->empty()) return false;
  const auto is_given_up = [&](const Vm* vm) {
    return vm->status->is_alive() &&
           speak_for_all(model, rejecters_in(model, *host.status->job, *vm));
  };
  if (std::ranges::none_of(*host.vms, is_given_up)) return false;
  give_back(model, host);
  return true;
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
