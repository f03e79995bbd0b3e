// What a Vm does unasked: it follows QEMU's events, checks on it, and judges its end.
#include "base/clock.h"
#include "base/stopped_process.h"
#include "io/memory/control_block.h"
#include "io/memory/run_mark.h"
#include "programs/guest/server.h"
#include "programs/qemu/disks/drives.h"
#include "programs/qemu/links/pending_reboot.h"
#include "programs/qemu/started/vm.h"
#include "programs/qemu/state/ending.h"

namespace ferry::qemu {
namespace {

constexpr Duration kIdleInterval = 200ms;
constexpr Duration kPingInterval = 1s;
constexpr Duration kTimeToFlush = 4s;
constexpr Duration kBusyInterval = 20ms;
constexpr Duration kIntervalBeforeCommit = 5ms;  // nothing tells of a signal to a frozen process

}  // namespace

void Vm::on_event(const Json& event) {
  const std::string name = text_at(event, "/event");
  const Duration time = time_of(event);
  if (is_handed_over(state_) && (name == "RESUME" || name == "RESET")) {
    memory::set_run_mark(guest::kImageFd);
  }
  if (name == "MIGRATION") {
    migration_ = text_at(event, "/data/status");
    if (migration_ == "completed" && !is_saving(state_) && shown_as(state_) != Status::LOADING) {
      may_lack_disks_ = true;
    }
  } else if (name == "RESUME") {
    record_.on_run(time);
    has_panicked_ = may_lack_disks_ = false;
    disk_error_.clear();  // whoever resumed it; if the disk still fails, QEMU says so again
    saved_state_ = Fd();
    change_status([](Status& status) { status.set_suspended(false); });
    apply(Event::kResumed);
  } else if (name == "STOP") {
    record_.on_stop(time);
    clock_.on_stop(now() - (unix_time() - time));
    // The agent undoes only a stop for a move or for a disk error. Any other came through libvirt.
    if (is_saving(state_) || !disk_error_.empty()) return apply(Event::kPaused);
    record_.on_suspended(time);
    change_status([&](Status& status) { status.set_suspended(!is_shutting_down()); });
  } else if (name == "BLOCK_IO_ERROR" && text_at(event, "/data/action") == "stop") {
    latest_disk_error_ = disk_error_ = text_at(event, "/data/reason");
  } else if (name == "SUSPEND") {
    ++resets_;  // waking resets most of the machine
    change_status([](Status& status) { status.set_asleep(true); });
  } else if (name == "WAKEUP") {
    change_status([](Status& status) { status.set_asleep(false); });
  } else if (name == "POWERDOWN") {
    powers_off_by_ =
        end_of_wait_for_button(status_file_of(domain_.host().libvirt, identity_.vm.value),
                               unix_time() - time, powers_off_by_);
  } else if (name == "GUEST_PANICKED") {
    has_panicked_ = text_at(event, "/data/action") != "run";
  } else if (name == "WATCHDOG") {
    // A save or a log replaces the state that tells of this, so it is carried as a panic is.
    const bool may_be_replaced = is_saving(state_) || (logged_ && logged_->tracking().is_on());
    has_panicked_ |= may_be_replaced && text_at(event, "/data/action") == "pause";
  } else if (name == preload::kLibvirtEvent) {
    libvirts_pids_.push_back(static_cast<pid_t>(number_at(event, "/data/pid")));
  } else if (name == "SHUTDOWN") {
    if (is_shutting_down()) return;
    shutdown_cause_ = text_at(event, "/data/reason");
    shut_down_at_ = now();
  } else if (name == "RESET") {
    ++resets_;
    apply(Event::kReset);
    forget_run();
    if (time - rebooted_at_ < kResetsOfOneReboot) return;
    rebooted_at_ = time;
    change_status([](Status& status) { status.set_reboots(status.reboots() + 1); });
  }
}

// QEMU 10 tells of a disk's errors only once a second. So a stop for one may come with no reason,
// like a suspension, and only QEMU's state tells them apart.
Result<> Vm::follow_events() {
  if (Result<> read = qmp_.read_events(); !read) return read;
  if (latest_disk_error_.empty() || state_ != State::kRunning || !status().suspended()) return {};
  if (text_at(qmp_.call("query-status").value_or(nullptr), "/status") != "io-error") return {};
  disk_error_ = latest_disk_error_;
  apply(Event::kPaused);
  change_status([](Status& status) { status.set_suspended(false); });
  return {};
}

// For a VM that begins anew.
void Vm::forget_run() {
  change_status([](Status& status) { status.set_asleep(false); });
  has_panicked_ = false;
  shut_down_at_ = Time::max();
  powers_off_by_ = {};
  saved_state_ = Fd();
}

Result<Duration> Vm::tend() {
  if (state_ == State::kShutDown) return fail("the VM has shut down");
  if (!follow_events()) return conclude();
  if (is_handed_over(state_) && is_asked_to_end(qemu_.pid()) && withdraw_from_move()) {
    // As by `virsh destroy`. QEMU still reads none of libvirt's commands, so it can only end.
    qemu_.thaw();
    std::ignore = qemu_.set_hearing(Request::kListenToUs);
    std::ignore = qmp_.wait_until([] { return false; });
    return conclude();
  }
  if (is_frozen(state_)) std::ignore = hold();  // in case somebody has sent QEMU a SIGCONT
  record_.on_alive(unix_time());
  if (is_handed_over(state_) && !memory::ControlBlock::may_have_left(guest::kControlBlockFd)) {
    return kIntervalBeforeCommit;
  }
  tend_log();
  if (state_ != State::kRunning) return kIdleInterval;
  flush_if_wanted();
  if (now() >= ping_at_) ping();
  begin_flush();  // for a copy that has run unasked

  if (was_awaiting_pages_) {
    if (ram_->is_awaiting_pages()) return kBusyInterval;
    was_awaiting_pages_ = false;
    record_.stop_sampling();
  }
  if (!status().suspended()) clock_.on_free_run();
  return ram_->sample_accesses() || ram_->restore_huge_mappings() ? kBusyInterval : kIdleInterval;
}

// Once QEMU has ended: fails with the reason. The VM is SHUT_DOWN only if that was asked for.
Result<Duration> Vm::conclude() {
  survival_.forbid();
  record_.on_stop(unix_time());
  const bool is_at_home = state_ == State::kRunning || state_ == State::kStopped;
  const bool is_ours = is_at_home || (is_handed_over(state_) && withdraw_from_move());
  Ending known{shutdown_cause_, ending_ ? "" : qemu_.explain_end(), may_lack_disks_,
               libvirts_pids_};
  if (is_at_home && follow_revert(known)) return kBusyInterval;
  dock_.close();
  // This comes first, since the agent ends this process once it has heard.
  if (is_ours) {
    begin_flush();
    domain_.leave_defined();
    domain_.flush().await(kTimeToFlush);
  }
  if (has_panicked_ && !known.libvirts_reason) return fail("the VM panicked, and was then ended");
  // libvirt ends the QEMU of a VM that has powered off, and of one that it destroys or saves. One
  // that is frozen is killed in the end, and sends no event.
  if (!ending_ && (is_at_home || is_handed_over(state_))) {
    ending_ = judge(known, domain_.finder());
  }
  if (!ending_) return fail(known.last_words);
  if (!*ending_) return fail(ending_->error());
  if (!is_ours) {
    apply(Event::kEndedAfterCommit);
    return kIdleInterval;
  }
  apply(Event::kEnded);
  return fail("the VM has shut down");
}

// A hung QEMU sends no event that would reveal it, and nor does one that can no longer save its VM.
void Vm::ping() {
  unanswered_since_ = now();
  std::ignore = check_blockers();
  handover_.tend();
  libvirt_.tend(status().suspended(), /*has_all_pages=*/!was_awaiting_pages_);
  // The VM stands still while QEMU lists its files, so that is asked only after a change.
  if (!logged_->may_have_covers()) {
    const std::string drives = drives::summary(qmp_, domain_.disk_watch().has_doubts());
    if (std::exchange(drives_, drives) != drives) std::ignore = note_opened_files();
  }
  unanswered_since_ = Time::max();
  tend_survival();
  ping_at_ = now() + kPingInterval;
}

}  // namespace ferry::qemu
