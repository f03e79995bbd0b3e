// The copies of local disks that a host lists without their guests (docs/internals/disks.md).
#include <fmt/format.h>

#include "core/fleet/status/judge.h"

namespace ferry::fleet {

using Mark = wire::DiskMark;

// Promise 6: a host that lists nothing may have lost its storage, so only its own word shows that
// it never started the guest. It lists its copy for as long as it could still mark that CURRENT.
bool Judge::has_never_left(const Host& host, const Vm& vm, const Mark& mark) const {
  const Migration* move = find(model_.migrations(), mark.leaving_by());
  if (move == nullptr || move->source != &host || !was_refused(*move) ||
      vm.status->recorded.life != Life::LOST || !observed(vm).copies.empty() ||
      observed(vm).place.generation != mark.generation()) {
    return false;
  }
  const wire::Report& destination = *move->destination->report;
  const auto is_its_pool = [&](const wire::DiskPool& pool) {
    return pool.name() == mark.disks().pool() && pool.trouble().empty();
  };
  return std::ranges::any_of(destination.pools(), is_its_pool) &&
         std::ranges::count(destination.disks_in_doubt(), mark.vm(), &Mark::vm) == 0;
}

// As with a kept image, deleting the guest is the operator's word that it is not wanted.
Mark::State Judge::settled_state(const Host& host, const Mark& mark) const {
  if (observed(host).quarantined || mark.state() == Mark::ARRIVING) return mark.state();
  const Vm* vm = find(model_.vms(), mark.vm());
  if (vm ? vm->status->recorded.life == Life::DELETING : model_.deletions->contains(mark.vm())) {
    return Mark::SET_ASIDE;
  }
  const bool is_true = vm && mark.state() == Mark::LEAVING && has_never_left(host, *vm, mark);
  return is_true ? Mark::CURRENT : mark.state();
}

std::vector<wire::SettleDisks> Judge::settlements_for(const Host& host) const {
  std::vector<wire::SettleDisks> orders;
  for (const Mark& mark : host.report->disks_in_doubt()) {
    const Mark::State state = settled_state(host, mark);
    if (state == mark.state()) continue;
    wire::SettleDisks& order = orders.emplace_back();
    order.set_vm(mark.vm());
    order.set_generation(mark.generation());
    order.set_state(state);
  }
  return orders;
}

// The copy of a guest that lives is soon set aside, on the proof of its move.
const Mark* Judge::find_lasting_doubt(const Host& host) const {
  for (const Mark& mark : host.report->disks_in_doubt()) {
    if (mark.state() != Mark::LEAVING || settled_state(host, mark) != Mark::LEAVING) continue;
    const Vm* vm = find(model_.vms(), mark.vm());
    if (vm ? vm->status->recorded.life == Life::LOST : model_.cell->resynced) return &mark;
  }
  return nullptr;
}

std::string Judge::explain_disks(const Host& host) const {
  const auto& copies = host.report->disks_in_doubt();
  const auto leaving = std::ranges::find(copies, Mark::LEAVING, &Mark::state);
  if (leaving != copies.end()) {
    const Mark* lasting = find_lasting_doubt(host);
    const Mark& mark = lasting ? *lasting : *leaving;
    const Vm* vm = find(model_.vms(), mark.vm());
    return fmt::format(
        "it may have the only true copy of the disks of {}, which were leaving for {}{}",
        vm ? vm->name() : mark.vm(), mark.destination(),
        lasting && vm ? ", until that guest is deleted" : "");
  }
  for (const wire::DiskPool& pool : host.report->pools()) {
    if (pool.trouble().empty() || host.report->guests_size() > 0) continue;
    return fmt::format("its pool {} can't be used: {}", pool.name(), pool.trouble());
  }
  return "";
}

}  // namespace ferry::fleet
