#include "programs/controller/cells/confirmations.h"

#include <algorithm>

#include "base/clock.h"

namespace ferry::controller {
namespace {

constexpr Duration kPatienceForDisk = 1s;

}  // namespace

Confirmations::~Confirmations() {
  for (Held& held : held_) held.give_up();
}

void Confirmations::Held::give_up() {
  for (api::Host& view : *answer.mutable_hosts()) view.set_only_in_store(true);
  for (api::Vm& view : *answer.mutable_vms()) view.set_only_in_store(true);
  deliver(std::move(answer));
}

void Confirmations::hold(fleet::Cell& cell, Answer answer, Deliver deliver) {
  if (answer.hosts().empty() && answer.vms().empty()) return deliver(std::move(answer));
  const HostId host(answer.vms().empty() ? answer.hosts(0).id() : answer.vms(0).host());
  Held held{host, cell.ask_for_report(host), now() + kPatienceForDisk, std::move(answer),
            std::move(deliver)};
  if (!cell.host(host).value_or(api::Host()).reachable()) return held.give_up();
  held_.push_back(std::move(held));
}

void Confirmations::release(const fleet::Cell& cell) {
  for (Held& held : std::exchange(held_, {})) {
    const auto has_labels = [&](const api::Vm& vm) {
      return cell.has_labels_on_host(VmId(vm.uid()));
    };
    if (cell.has_saved(held.host, held.asked) &&
        std::ranges::all_of(held.answer.vms(), has_labels)) {
      held.deliver(std::move(held.answer));
    } else if (now() >= held.deadline) {
      held.give_up();
    } else {
      held_.push_back(std::move(held));
    }
  }
}

}  // namespace ferry::controller
