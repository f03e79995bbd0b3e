#include "programs/qemu/enrolled/life.h"

#include <csignal>

#include "base/clock.h"
#include "base/files.h"
#include "programs/qemu/enrolled/monitor.h"
#include "programs/qemu/links/driver.h"
#include "programs/qemu/links/pending_reboot.h"
#include "programs/qemu/state/ending.h"
#include "programs/qemu/state/savable.h"

namespace ferry::qemu::enrolled {
namespace {

constexpr Duration kLookInterval = 1s;
constexpr Duration kTimeForLibvirtToTell = 2s;
constexpr Duration kTimeInFirmware = 2min;

}  // namespace

Life::Life(Qmp& monitor, Notes& notes, uint64_t pages, std::filesystem::path status_file)
    : monitor_(monitor),
      notes_(notes),
      pages_(pages),
      status_file_(std::move(status_file)),
      reset_at_(now()) {}

void Life::on_event(const Json& event) {
  const std::string name = text_at(event, "/event");
  if (name == "POWERDOWN") {
    notes_.powers_off_by =
        end_of_wait_for_button(status_file_, unix_time() - time_of(event), notes_.powers_off_by);
  } else if (name == kMissedRebootEvent) {
    may_reboot_until_ = now() - number_at(event, "/data/ago_ms") * 1ms + kTimeToPowerOff;
    may_reboot_again_until_ = now() + kTimeToPowerOff;
    if (!read_file(status_file_)) {
      limit_wait_for_reboot();
    } else if (least_age_of_pending_reboot(status_file_)) {
      notes_.powers_off_by = Time::max();
    }
  } else if (name == "RESET") {
    if (now() >= rebooted_at_ + kResetsOfOneReboot) {
      rebooted_at_ = now();
      ++notes_.reboots;
    }
    reset_at_ = now();
    has_booted_ = false;
    notes_.powers_off_by = {};
    may_reboot_until_ = may_reboot_again_until_ = {};
    shutdown_cause_.clear();
  } else if (name == "SHUTDOWN" && shutdown_cause_.empty()) {
    shutdown_cause_ = text_at(event, "/data/reason");
  } else if (name == "GUEST_PANICKED" && text_at(event, "/data/action") != "run") {
    state_ = "guest-panicked";
  } else if (name == kConnectedEvent) {
    libvirts_pid_ = static_cast<pid_t>(number_at(event, "/data/pid"));
    return;
  } else if (name == kEndedEvent) {
    libvirts_ending_ = number_at(event, "/data/detail");
  } else if (name != "STOP" && name != "RESUME") {
    return;
  }
  is_disturbed_ |= name == "POWERDOWN" || name == "RESET";
  std::ignore = notes_.write();
  look_at_ = {};
}

// The reset that ends the wait may have come while no events were heard.
void Life::limit_wait_for_reboot() {
  notes_.powers_off_by = std::min(notes_.powers_off_by, now() + kTimeToPowerOff);
}

bool Life::is_look_due() const { return now() >= look_at_; }

Result<> Life::look() {
  look_at_ = now() + kLookInterval;
  const Result<Json> status = monitor_.call("query-status");
  has_answered_ = status.has_value();
  if (!status) {
    reset_at_ = now();
    has_booted_ = false;
    return fail(status.error());
  }
  const std::string state = text_at(*status, "/status");
  if (std::exchange(state_, state) != state) state_since_ = now();
  std::ignore = monitor_.read_events();
  is_disturbed_ = false;
  if (Result<> savable = check_savable(monitor_, state_, pages_); !savable) return savable;
  // If its move were aborted, only running the VM would give QEMU its disks back.
  if (!runs()) return fail("it must run for its first move: see `virsh domstate --reason`");
  if (notes_.powers_off_by == Time::max() && !least_age_of_pending_reboot(status_file_)) {
    limit_wait_for_reboot();
  }
  if (Result<> free = check_button(notes_.powers_off_by); !free) return free;
  if (now() < may_reboot_until_ ||
      (now() < may_reboot_again_until_ && may_have_heard_its_button())) {
    return fail(
        "it may be obeying a `virsh reboot` that Ferry missed, so it waits up to 5 minutes");
  }
  return may_be_in_firmware() ? fail("it has yet to boot") : Result<>();
}

// A guest hears of its power button by ACPI's interrupt, and QEMU lists those that it has raised.
bool Life::may_have_heard_its_button() {
  const std::string raised = monitor_.ask_in_words("info irq").value_or("");
  return !raised.starts_with("IRQ statistics") || raised.find("\n 9: ") != std::string::npos;
}

// Firmware must not read one part of a ROM or of the ACPI tables here, and the rest on a
// destination, which has its own. It runs neither in the upper half nor in user mode.
bool Life::may_be_in_firmware() {
  if (has_booted_ || now() > reset_at_ + kTimeInFirmware) return false;
  const std::string registers = monitor_.ask_in_words("info registers").value_or("");
  has_booted_ = registers.find("RIP=ffff") != std::string::npos ||
                registers.find("CPL=3") != std::string::npos;
  return !has_booted_;
}

void Life::tell(wire::GuestStatus& status) const {
  const bool is_off = state_ == "shutdown";
  status.set_run(has_disk_error() ? status.STOPPED : status.RUNNING);
  status.set_crashed(state_ == "guest-panicked" || state_ == "watchdog" ||
                     state_ == "internal-error");
  status.set_powered_off(is_off && now() > state_since_ + kTimeForLibvirtToEndIt);
  status.set_suspended(!runs() && !is_off && !has_disk_error() && !status.crashed() &&
                       state_ != "suspended");
  status.set_asleep(state_ == "suspended");
  status.set_reboots(notes_.reboots);
}

Result<std::string> Life::judge_end(const std::function<Result<libvirt::Handle>()>& find_domain,
                                    const std::string& last_words) {
  for (const Time give_up_at = now() + kTimeForLibvirtToTell;
       !libvirts_ending_ && now() < give_up_at; std::this_thread::sleep_for(10ms)) {
    std::ignore = monitor_.read_events();
  }
  if (state_ == "guest-panicked" && libvirts_ending_ != VIR_DOMAIN_EVENT_STOPPED_FROM_SNAPSHOT) {
    return fail("the VM panicked, and was then ended");
  }
  Ending ending{
      .cause = shutdown_cause_, .last_words = "QEMU ended", .may_have_missed_events = true};
  // libvirt also signals a QEMU whose guest has powered off, so its signal is no cause of its own.
  if (ending.cause == "host-signal" && is_libvirts_daemon(signaller_in(last_words))) {
    ending.cause.clear();
  }
  for (const auto& [event, reason] :
       {std::pair(VIR_DOMAIN_EVENT_STOPPED_DESTROYED, VIR_DOMAIN_SHUTOFF_DESTROYED),
        std::pair(VIR_DOMAIN_EVENT_STOPPED_FROM_SNAPSHOT, VIR_DOMAIN_SHUTOFF_FROM_SNAPSHOT),
        std::pair(VIR_DOMAIN_EVENT_STOPPED_SHUTDOWN, VIR_DOMAIN_SHUTOFF_SHUTDOWN),
        std::pair(VIR_DOMAIN_EVENT_STOPPED_MIGRATED, VIR_DOMAIN_SHUTOFF_MIGRATED),
        std::pair(VIR_DOMAIN_EVENT_STOPPED_SAVED, VIR_DOMAIN_SHUTOFF_SAVED)}) {
    if (libvirts_ending_ == event) ending.libvirts_reason = reason;
  }
  // A libvirtd that lives can say for itself why it ended QEMU.
  if (!libvirts_ending_ && libvirts_pid_ != 0 && signaller_in(last_words) == libvirts_pid_ &&
      ::kill(libvirts_pid_, 0) != 0 && errno == ESRCH) {
    ending.libvirts_reason = VIR_DOMAIN_SHUTOFF_DESTROYED;
  }
  return judge(ending, find_domain);
}

}  // namespace ferry::qemu::enrolled
