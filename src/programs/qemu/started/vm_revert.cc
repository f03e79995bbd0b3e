// A Vm that libvirt reverts to a snapshot. libvirt ends its QEMU for that, and starts another.
#include "io/memory/control_block.h"
#include "programs/guest/server.h"
#include "programs/qemu/domain/own_ram.h"
#include "programs/qemu/started/vm.h"

namespace ferry::qemu {

// Promise 1 holds: the VM is this host's, its last QEMU has ended, and no agent has heard of that.
bool Vm::follow_revert(Ending& ending) {
  const Successor successor =
      find_successor(ending, domain_.finder(), [this] { return dock_.has_caller(); });
  if (successor == Successor::kNone) return false;
  if (!own_ram::may_be_reverted(domain_.host(), identity_.vm.value)) return false;
  ending.libvirts_reason = VIR_DOMAIN_SHUTOFF_FROM_SNAPSHOT;
  // The agent would go on to put the old VM's missing pages into the new one's memory.
  if (was_awaiting_pages_ || halted_) return false;
  Keeper keeper;  // without one, only a snapshot that fits the image can run
  std::ignore = own_ram::allow(keeper, domain_.host(), identity_.vm.value);
  if (successor == Successor::kOutsideFerry) return false;
  while (dock_.has_caller()) {
    const Result<bool> equipped = dock_.equip(qemu_, Dock::Start::kByOthers);
    if (equipped && !*equipped) continue;
    keeper.dismiss();
    if (equipped && take_new_qemu()) return true;
    qemu_.end();
  }
  return false;
}

Result<> Vm::take_new_qemu() {
  move_before_revert_ = memory::ControlBlock::latest_move(guest::kControlBlockFd);
  qmp_ = Qmp(qemu_.take_monitor());
  set_up_monitor();
  forget_run();
  opened_ = {};
  rounds_.start_afresh();
  drives_.clear();
  survival_.notes().covers = 0;
  survival_.notes().has_loan = false;
  // A QEMU that ended without a word may have crashed, and been started again at once.
  if (std::exchange(shutdown_cause_, "").empty()) {
    change_status([](Status& status) { status.set_reboots(status.reboots() + 1); });
  }
  disk_error_.clear();
  change_status([](Status& status) { status.set_tracking(false); });
  if (Result<> greeted = qmp_.order("qmp_capabilities"); !greeted) return greeted;
  if (Result<> attached = attach(); !attached) return attached;
  take_as_it_is();
  return {};
}

// Nothing has tracked the new QEMU's writes, so pages that this move has copied may be wrong.
bool Vm::was_reverted_in_move() const {
  return move_before_revert_ &&
         *move_before_revert_ == memory::ControlBlock::latest_move(guest::kControlBlockFd);
}

}  // namespace ferry::qemu
