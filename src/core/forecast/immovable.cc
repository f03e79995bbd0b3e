#include "core/forecast/immovable.h"

#include <fmt/format.h>

#include <set>

#include "base/text.h"
#include "core/fleet/jobs/blocked_hosts.h"

namespace ferry::forecast {
namespace {

std::string obstacle_of(const api::Host& host, bool is_rolled) {
  if (!host.blocker().empty()) return host.blocker();
  if (!host.unknown_domains().empty()) {
    return fmt::format("{} runs the unknown domain {}", host.id(), host.unknown_domains(0).name());
  }
  if (!is_rolled || fleet::can_be_patched(host.state())) return "";
  return fmt::format("{} is {}. To plan as if that host were well, take out its state", host.id(),
                     api::HostState_Name(host.state()));
}

std::string obstacle_of(const api::Vm& vm) {
  if (vm.state() != api::Vm::unresponsive && vm.state() != api::Vm::conflict) return vm.unmovable();
  return fmt::format("it is {}. To plan as if it were well, take out its state",
                     vm.state() == api::Vm::conflict ? "in conflict" : "unresponsive");
}

}  // namespace

std::string describe_immovable(const Inventory& inventory) {
  const std::set<std::string> named(inventory.evacuate().begin(), inventory.evacuate().end());
  std::set<std::string> in_job;
  std::set<std::string> stuck;
  std::string example;
  for (const api::Host& host : inventory.hosts()) {
    if (!named.empty() && !named.contains(host.id()) && !named.contains(host.rack())) continue;
    in_job.insert(host.id());
    const std::string why = obstacle_of(host, /*is_rolled=*/named.empty());
    if (!why.empty()) stuck.insert(host.id());
    if (example.empty()) example = why;
  }
  for (const api::Vm& vm : inventory.vms()) {
    const std::string why = obstacle_of(vm);
    if (why.empty() || !in_job.contains(vm.host())) continue;
    stuck.insert(vm.host());
    if (example.empty()) example = fmt::format("{} can't move: {}", vm.id(), why);
  }
  if (stuck.empty()) return "";
  return fmt::format("It does not fit, since {} can't be made safe to reboot: {}. For example, {}.",
                     counted(stuck.size(), "host"), some_of({stuck.begin(), stuck.end()}), example);
}

}  // namespace ferry::forecast
