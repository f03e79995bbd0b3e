// How a Vm tracks its writes: by the kernel where that is known to see them all, and otherwise by
// QEMU's own dirty log.
#include "base/clock.h"
#include "programs/qemu/disks/drives.h"
#include "programs/qemu/started/vm.h"
#include "wire/nesting.h"

namespace ferry::qemu {
namespace {

constexpr Duration kBetweenChoices = 30s;  // a host may be qualified while its VMs run

}  // namespace

Result<> Vm::check_kernel_tracks() const {
  return status().may_run_vms() ? fail(wire::kMayRunVms) : domain_.check_tracking();
}

// A move keeps the tracker with which it began.
void Vm::choose_tracker() {
  choose_at_ = now() + kBetweenChoices;
  if (!ram_->is_tracking() && !logged_->tracking().is_on()) logged_->choose(check_kernel_tracks());
  tell_of_tracking();
}

void Vm::tell_of_tracking() {
  change_status([&](Status& status) {
    status.set_tracking(ram_->is_tracking());
    status.clear_not_yet();
    status.clear_no_hybrid();
    logged_->tell(status);
  });
}

Result<> Vm::track(const wire::GuestCommand::Track& command) {
  const Result<bool> due = admit(command.on() ? Command::kTrack : Command::kUntrack);
  if (!due) return fail(due.error());
  Result<> done;
  if (command.on()) {
    choose_tracker();
    done = logged_->is_chosen() ? track_by_log(command) : track_by_kernel(command);
  } else {
    ram_->stop_tracking();
    logged_->tracking().turn_off();
  }
  tell_of_tracking();
  return done;
}

Result<> Vm::track_by_kernel(const wire::GuestCommand::Track& command) {
  // QEMU drains every disk before a transaction, even an empty one.
  const auto drain = [&] { return qmp_.order("transaction", {{"actions", boost::json::array()}}); };
  const Result<> able = check_kernel_tracks();
  return able ? ram_->track_writes(command, drain) : able;
}

Result<> Vm::track_by_log(const wire::GuestCommand::Track& command) {
  if (const std::string why = status().no_hybrid(); !why.empty()) return fail(why);
  // The log reads every page, and would wait for each that is missing.
  if (ram_->is_awaiting_pages()) return fail("the VM is still missing pages");
  ram_->stop_sampling();
  return logged_->obey(command, [this]() -> Result<> {
    if (Result<> up = drives::check_storage_answers(opened_); !up) return up;
    if (Result<> free = check_blockers(); !free) return free;
    return is_executing() ? Result<>() : fail("the VM is stopped");
  });
}

bool Vm::is_executing() const {
  const Status shown = status();
  return state_ == State::kRunning && !shown.suspended() && !shown.asleep() && !is_shutting_down();
}

// QEMU 10 completes the log of a VM that has stopped, and can't save that VM again before it has
// run. A log that rests is slow to do so, and so it is usually ended here first.
void Vm::tend_log() {
  if (state_ != State::kRunning && state_ != State::kStopped) return;
  Tracking& tracking = logged_->tracking();
  if (!is_executing() || is_without_agent()) tracking.end_log();
  // In any other case it is a Run that takes the disks back.
  if (state_ == State::kRunning && !saved_state_ && tracking.is_tidying_due()) {
    std::ignore = tracking.tidy();
  }
  now() >= choose_at_ ? choose_tracker() : tell_of_tracking();
}

}  // namespace ferry::qemu
