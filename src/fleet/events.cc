#include "fleet/events.h"

#include <fmt/format.h>

#include "fleet/views.h"

namespace ferry::fleet {
namespace {

std::string sentence(std::string_view subject, std::string state, std::string_view reason) {
  std::ranges::replace(state, '_', ' ');
  return fmt::format("{}: {}{}{}", subject, state, reason.empty() ? "" : "; ", reason);
}

}  // namespace

void announce(Inventory& inventory, const Vm& vm, const std::string& detail) {
  const api::Vm view = view_of(inventory, vm);
  // An event goes out only once it is recorded, so it need not lag as the view does.
  const std::string& state = api::Vm::State_Name(
      vm.record.life() == Life::ALIVE ? state_if_alive(inventory, vm) : view.state());
  api::Event& event = inventory.announce(
      "vm", state,
      sentence(view.id() + " on " + view.host(), state, detail.empty() ? view.reason() : detail));
  event.set_vm(view.id());
  event.set_vm_uid(view.uid());
  event.set_host(view.host());
  event.set_migration(view.migration());
}

void announce(Inventory& inventory, const Migration& migration) {
  const api::Migration& view = migration.view();
  const std::string& state = api::Migration::State_Name(view.state());
  const std::string subject =
      fmt::format("{} from {} to {}", view.vm(), view.source(), view.destination());
  api::Event& event =
      inventory.announce("migration", state, sentence(subject, state, view.reason()));
  event.set_migration(view.id());
  event.set_vm(view.vm());
  event.set_vm_uid(view.vm_uid());
  event.set_host(view.source());
  event.set_job(view.job());
  event.set_epoch(view.epoch());
  event.set_stale_frames(view.stale_frames());
}

void announce(Inventory& inventory, const Job& job) {
  const api::Job& view = job.record.view();
  const std::string& state = api::Job::State_Name(view.state());
  const std::string subject = api::JobRequest::Kind_Name(view.kind()) + " job " + view.id();
  inventory.announce("job", state, sentence(subject, state, view.reason())).set_job(view.id());
}

void announce_if_presumed_lost(Inventory& inventory, Vm& vm) {
  const bool presumed = state_of(inventory, vm) == api::Vm::presumed_lost;
  if (std::exchange(vm.announced_presumed_lost, presumed) != presumed && presumed) {
    announce(inventory, vm);
  }
}

void announce_if_changed(Inventory& inventory, Host& host) {
  const std::string& state = api::HostState_Name(state_of(inventory, host));
  if (state == host.announced) return;
  // A new leader doesn't announce again what it merely finds in order.
  const bool as_expected = host.announced.empty() && host.in_store && inventory.reachable(host);
  host.announced = state;
  if (as_expected) return;
  api::Event& event = inventory.announce(
      "host", state, sentence(host.record.name(), state, view_of(inventory, host).reason()));
  event.set_host(host.record.name());
  if (inventory.job_of(host)) event.set_job(host.record.job());
}

}  // namespace ferry::fleet
