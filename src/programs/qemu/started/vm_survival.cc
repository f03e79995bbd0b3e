// A Vm whose QEMU may outlive this process, or has outlived an earlier one.
#include "io/memory/control_block.h"
#include "programs/guest/server.h"
#include "programs/qemu/started/vm.h"

namespace ferry::qemu {

// Only a Stop, a release and QEMU's end take a VM from its rest, and each of those forbids. A copy
// that somebody has resumed after its commit may look as if it were at rest.
void Vm::tend_survival() {
  if (!is_replaceable() || memory::ControlBlock::may_have_left(guest::kControlBlockFd)) {
    return survival_.forbid();
  }
  survival_.notes().reboots = status().reboots();
  survival_.save();
  if (state_ == State::kRunning && !saved_state_ && !was_awaiting_pages_ && !halted_ &&
      libvirt_.is_settled() && domain_.is_settled() &&
      !memory::ControlBlock::is_arriving(guest::kControlBlockFd)) {
    survival_.allow();
  }
}

Result<> Vm::take_over() {
  set_replaceable(true);
  // Writes may have been missed, as after a revert, so a move that has begun gets no handover.
  move_before_revert_ = memory::ControlBlock::latest_move(guest::kControlBlockFd);
  rounds_.start_afresh();
  change_status([this](Status& status) { status.set_reboots(survival_.notes().reboots); });
  if (Result<> heard = qmp_.skip_old_answers(); !heard) return heard;
  if (Result<> connected = connect(); !connected) return connected;
  // The last process may have read the events that told of these.
  const std::string state = text_at(qmp_.call("query-status").value_or(nullptr), "/status");
  if (state == "io-error") latest_disk_error_ = "see `virsh domblkerror`";
  change_status([&](Status& status) {
    status.set_asleep(state == "suspended");
    if (status.asleep()) status.set_suspended(false);
  });
  return {};
}

}  // namespace ferry::qemu
