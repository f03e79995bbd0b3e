// A Vm that leaves: whether it can, its offer and its Stop.
#include <fcntl.h>
#include <sys/mman.h>
#include "base/clock.h"
#include "programs/qemu/disks/drives.h"
#include "programs/qemu/links/pending_reboot.h"
#include "programs/qemu/started/state_collector.h"
#include "programs/qemu/started/vm.h"
#include "programs/qemu/state/savable.h"
#include "programs/qemu/state/trailer.h"

namespace ferry::qemu {

std::string Vm::find_blocker() {
  const std::string state = text_at(qmp_.call("query-status").value_or(nullptr), "/status");
  if (state == "running") may_lack_disks_ = false;
  // QEMU 10 may tell of an error after the VM has overcome it.
  if (state == "running" && is_qemu_10_) disk_error_.clear();
  // A dump replaces the state that tells of a crash.
  const bool is_dumped = state == "finish-migrate" || state == "postmigrate";
  const bool crashed = has_panicked_ || state == "guest-panicked" || state == "watchdog" ||
                       state == "internal-error" || (is_dumped && status().crashed());
  change_status([&](Status& status) { status.set_crashed(crashed); });
  const Result<> savable = check_savable(qmp_, state, identity_.shape.pages);
  if (!savable && qmp_.order("query-status")) return savable.error();  // else conclude() says why
  if (!are_all_backends_in_image(qmp_)) return kHasOtherDimms;
  if (would_lose_lease_version_) return kUnderSanlock;
  if (crashed) return "it has crashed: see `virsh domstate --reason`";
  // QEMU ends if it is asked to give up a disk that it does not have, and takes them only to run.
  if (may_lack_disks_) {
    return "it has not run since libvirt dumped, restored or migrated it: use `virsh resume`";
  }
  if (const Result<> free = check_button(powers_off_by_); !free) return free.error();
  // QEMU can't save it again without running it, and the state that we have is for the old domain.
  if (status().suspended() && saved_state_ &&
      (drives::sizes(qmp_) != saved_disk_sizes_ || domain_.latest_digest() != saved_digest_)) {
    return "its XML or a disk's size changed after its last move was aborted: use `virsh resume`";
  }
  if (status().suspended() && saved_state_ && !qemu_.ask(Request::kFindOnlyQueries)) {
    return "libvirt may have changed a device after its last move was aborted: use `virsh resume`";
  }
  // Each host may have its own file, which QEMU fills from the state only when the VM next runs.
  if (status().suspended() && has_writable_flash()) {
    return "it is suspended, so its UEFI variables would not follow it: use `virsh resume`";
  }
  return "";
}

Result<> Vm::check_blockers() {
  const std::string obstacle = find_blocker();
  change_status([&](Status& status) { status.set_unmovable(obstacle); });
  return obstacle.empty() ? Result<>() : fail(obstacle);
}

Result<std::string> Vm::describe() {
  if (const Result<bool> due = admit(Command::kDescribe); !due) return fail(due.error());
  const bool is_held = is_frozen(state_);
  clock_.read_soon();
  const auto look = [&](Description&) -> Result<> {
    if (is_held) return {};
    logged_->tracking().begin_move();
    const bool may_tidy = state_ == State::kRunning && !saved_state_;
    const Result<> tidied = may_tidy ? logged_->tracking().tidy() : fail("the VM is stopped");
    return logged_->may_have_covers() ? tidied : note_opened_files();
  };
  Result<Description> description = handover_.offer(
      {
          .look = look,
          .describe = [&](Description&) { return is_held ? Result<>() : check_blockers(); },
          .remember =
              [&](Description&) {
                facts_ = SourceFacts::gather(qmp_);
                return Result<>();
              },
      },
      is_held);
  if (!description) return fail(description.error());
  offered_xml_ = description->live;
  description->facts = facts_.text();
  return description->text();
}

Result<> Vm::sample() {
  const Result<bool> due = admit(Command::kSample);
  return due ? ram_->start_sampling() : fail(due.error());
}

Result<Fd> Vm::stop(const wire::GuestCommand::Stop& /*command*/) {
  survival_.forbid();
  std::ignore = qmp_.read_events();
  const Result<bool> due = admit(Command::kStop);
  if (!due) return fail(due.error());
  const bool was_running = state_ == State::kRunning;
  Result<> stopped = *due ? hand_over() : Result<>();
  if (!stopped && was_running && stopped.error().starts_with(Tracking::kLogFailed) && run()) {
    std::ignore = domain_.describe();  // which waits until the lock is free
    if (state_ == State::kRunning) stopped = hand_over();
  }
  if (!stopped) {
    if (was_running) std::ignore = run();
    if (!saved_state_ && !is_handed_over(state_)) libvirt_.unlock();
    return fail(stopped.error());
  }
  return state_ == State::kHeld ? Fd(::fcntl(saved_state_.get(), F_DUPFD_CLOEXEC, 0)) : Fd();
}

Result<> Vm::hand_over() {
  if (was_reverted_in_move()) return fail(kChangedSinceOffer);
  const auto is_suspended = [this] { return status().suspended(); };
  bool by_log = logged_->tracking().hurry();
  uint64_t resets = 0;
  const auto save_once = [&](Description& description) {
    apply(Event::kSaveBegan);
    resets = resets_;
    // QEMU can't save a VM twice without running it, so a suspended VM keeps its first state.
    return saved_state_ ? give_disks_up() : save(description, by_log);
  };
  const Result<Description> stopped = handover_.stop({
      // From here on libvirt's commands wait, since one could undo the checks that follow, or find
      // the disks given up.
      .lock = [&](Description&) { return libvirt_.lock(is_suspended); },
      .compare = [&](Description&) { return prepare_to_save(by_log); },
      .save = save_once,
      .hold = [&](Description&) { return hold_saved(resets); },
  });
  if (stopped) return {};
  apply(Event::kSaveFailed);  // which means nothing before kSaveBegan
  return fail(stopped.error());
}

// A log that has completed as it was ended is a blocker. Without a log, the save needs QEMU's own
// settings back.
Result<> Vm::prepare_to_save(bool& by_log) {
  by_log = by_log && is_executing();
  if (!by_log) logged_->tracking().end_log();
  if (Result<> free = check_blockers(); !free) return free;
  return logged_->tracking().tidy_in_handover();
}

Result<> Vm::hold_saved(uint64_t resets_before) {
  if (const Result<> deaf = qemu_.set_hearing(Request::kDeafen); !deaf) return deaf;
  if (const Result<> held = hold(); !held) return held;
  if (is_shutting_down()) return fail("the VM has shut down");
  if (!saved_state_ || resets_ != resets_before) {
    return fail("the VM was reset or resumed as it stopped");
  }
  // Saving has drained the disks.
  logged_->tracking().is_on() ? logged_->tracking().collect_writes() : ram_->collect_writes();
  return {};
}

// QEMU's migration stops the vCPUs itself, as late as it can. It then drains the disks, and gives
// up their locks.
Result<> Vm::save_by_migration(const Description& description, const Fd& state) {
  StateCollector collector;
  const Result<Fd> socket = is_qemu_10_ ? collector.start(state) : Fd();
  if (!socket) return fail(socket.error());
  const Fd& sink = *socket ? *socket : state;
  if (const Result<> given = qmp_.give_fd("state", sink.get()); !given) return given;
  migration_.clear();
  Result<> saved = leave_ram_out(true);
  // QEMU begins to save video memory while the VM runs, and under TCG it may miss writes to it.
  if (saved && parse_xml(description.live).select_node("domain[@type='qemu']/devices/video")) {
    saved = qmp_.order("stop");
  }
  if (saved) saved = qmp_.order("migrate", {{"uri", "fd:state"}});
  if (saved) saved = wait_for_migration();
  // The answer comes after QEMU has acted on any reset or shutdown that a vCPU had just asked for.
  const Json outcome = qmp_.call("query-migrate").value_or(nullptr);
  if (!saved) {
    const std::string detail = text_at(outcome, "/error-desc");
    return fail("QEMU can't save the VM: " + (detail.empty() ? saved.error() : detail));
  }
  return collector.finish();
}

Result<> Vm::save_by_log(const Description& description, const Fd& state) {
  const Result<std::string> stream = logged_->finish(description.live);
  if (stream) return write_stream(state, *stream);
  // QEMU 10 completes the log of a VM that panics. To run it would hide that crash, so it gets only
  // its disks back.
  if (has_panicked_ && is_qemu_10_ && qmp_.order("blockdev-set-active", {{"active", true}})) {
    change_status([](Status& status) { status.set_suspended(true); });
  }
  return fail(stream.error());
}

Result<> Vm::save(const Description& description, bool by_log) {
  Fd state(::memfd_create("ferry-state", MFD_CLOEXEC));
  if (!state) return fail_with_errno("can't make a file for the VM's state");
  Result<> saved = by_log ? save_by_log(description, state) : save_by_migration(description, state);
  if (!saved) return saved;
  if (state_ == State::kStopping && !status().suspended()) return fail("the VM runs again");

  // It may have panicked since the last check. To run it, on either host, would hide that.
  if (has_panicked_) change_status([](Status& status) { status.set_suspended(true); });

  Trailer trailer = handover_.trailer();
  trailer.set_panicked(has_panicked_);
  *trailer.mutable_clock() = clock_.pack();
  trailer.set_reboots(status().reboots());
  trailer.set_suspended(status().suspended());
  if (const Result<> ended = append_trailer(state, trailer); !ended) return ended;
  saved_state_ = std::move(state);
  qemu_.ask(Request::kForgetCommands);
  saved_disk_sizes_.assign(trailer.disk_sizes().begin(), trailer.disk_sizes().end());
  saved_digest_ = trailer.domain_digest();
  saved_xml_ = description.live;
  taken_back_ = TakenBack::kNone;
  // It is suspended now, so its UEFI variables would not follow it.
  return has_panicked_ && has_writable_flash() ? fail("the VM panicked as it stopped") : Result<>();
}

}  // namespace ferry::qemu
