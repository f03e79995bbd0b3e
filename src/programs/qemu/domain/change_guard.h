#pragma once

#include <future>

#include "base/clock.h"
#include "base/fd.h"
#include "programs/qemu/domain/spare_locks.h"
#include "programs/qemu/links/host_settings.h"
#include "programs/qemu/links/keeper.h"
#include "programs/qemu/links/libvirt.h"

namespace ferry::qemu {

// Keeps a source's libvirt from confirming a change that could no longer follow the VM.
//
// The lock is the job that libvirt's own migration holds. A change waits for it, and takes effect
// if the VM comes back, or else fails. `virsh define` takes no lock, but writes NAME.xml.new first.
// The pin is a folder of that name, so it makes that command fail.
//
// An undefine needs the lock, and a change that waited beside it would be confirmed and lost. So
// the domain stays defined, and only its file is set aside: a host that loses power then knows
// nothing of a VM that may have left.
//
// ferry-qemu is killed with QEMU once the VM has left, and libvirt would still change the dead
// domain. So a keeper, a process of its own, holds lock and pin until QEMU has ended, and then has
// libvirt forget the domain. After a power cut the agent removes the pin, and that file.
class ChangeGuard {
 public:
  static constexpr const char* kKeepersCommand = "keep-guard";

  // The folder is the guest's. Only pin() and outlast() need it.
  ChangeGuard(HostSettings host, std::string domain, std::filesystem::path folder = {})
      : host_(std::move(host)), domain_(std::move(domain)), folder_(std::move(folder)) {}

  // Call them in this order. Each may be repeated, which replaces a keeper that has been killed.
  // Without the right to make a pin we go on, since a VM's process can't be given that later.
  // `tpm` is the domain's UUID if it has a TPM, and otherwise empty.
  Result<> pin(const libvirt::Handle& domain, const std::string& tpm);
  Result<> lock();
  Result<> set_definition_aside();
  // Undoes all three.
  void lift();
  // The same for those of a ferry-qemu that has ended, though its QEMU runs on.
  void lift_for_ended_process();
  // If not, the domain must be undefined before lock().
  bool can_set_definition_aside() const;
  bool is_aside() const;  // by this process or another
  // For a domain that is off. True if its definition was set aside, and libvirt has now forgotten
  // it. One with a TPM is left alone, unless the VM is known to have arrived elsewhere.
  bool finish_departure(const libvirt::Handle& domain, bool has_arrived = false) const;
  // The keeper's whole work. `id` is libvirt's for the copy.
  void outlast(unsigned id, const std::string& tpm);
  // Finishes that work for any keeper that was killed after its ferry-qemu could replace it.
  static void clear_abandoned(const HostSettings& host, SpareLocks& spares);

 private:
  void clear_away(const std::optional<libvirt::Handle>& domain);
  bool has_a_worker_left(Time give_up_at) const;

  const HostSettings host_;
  const std::string domain_;
  const std::filesystem::path folder_;
  Fd pin_;
  bool has_set_aside_ = false;
  Keeper keeper_;
  Fd peer_;  // the migration lasts while this connection of libvirtd's stays open and mute
  std::future<Result<>> migration_;
};

}  // namespace ferry::qemu
