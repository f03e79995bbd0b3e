#pragma once

#include <filesystem>

#include "programs/qemu/enrolled/notes.h"
#include "programs/qemu/links/libvirt.h"
#include "programs/qemu/links/qmp.h"
#include "wire/guest.pb.h"

namespace ferry::qemu::enrolled {

// Follows what the guest and libvirt do with an enrolled VM. Events can be missed, so its state is
// asked of QEMU. They only prompt that question, and tell of what leaves no state behind.
class Life {
 public:
  Life(Qmp& monitor, Notes& notes, uint64_t pages, std::filesystem::path status_file);

  void on_event(const Json& event);
  bool is_look_due() const;
  // Asks QEMU. Fails, with the reason, unless the VM runs and could be saved.
  Result<> look();
  bool has_answered() const { return has_answered_; }

  // As of the last look that QEMU answered.
  bool runs() const { return state_ == "running"; }
  bool has_disk_error() const { return state_ == "io-error"; }
  void tell(wire::GuestStatus& status) const;
  // Since that look, it has been reset or asked to power off.
  bool is_disturbed() const { return is_disturbed_; }

  // For a QEMU that has ended: GuestStatus.ending if that was asked for, and otherwise the cause of
  // the VM's death. It may wait a few seconds for libvirt.
  Result<std::string> judge_end(const std::function<Result<libvirt::Handle>()>& find_domain,
                                const std::string& last_words);

 private:
  void limit_wait_for_reboot();
  bool may_have_heard_its_button();
  bool may_be_in_firmware();

  Qmp& monitor_;
  Notes& notes_;
  const uint64_t pages_;
  const std::filesystem::path status_file_;
  std::string state_ = "running";  // QEMU's name for it
  Time state_since_;
  Time look_at_;
  Time reset_at_;  // or the earliest time since which we would have heard of a reset
  bool has_answered_ = false;
  bool has_booted_ = false;
  bool is_disturbed_ = false;
  Time rebooted_at_;
  Time may_reboot_until_;        // for a command that came while no events were heard
  Time may_reboot_again_until_;  // for a second one, of which libvirt makes no note
  std::string shutdown_cause_;
  std::optional<int64_t> libvirts_ending_;
  pid_t libvirts_pid_ = 0;  // of the last that was seen to be connected
};

}  // namespace ferry::qemu::enrolled
