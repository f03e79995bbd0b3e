#pragma once

#include "programs/qemu/handover/participant.h"
#include "programs/qemu/started/libvirt_view.h"

namespace ferry::qemu {

// Those that libvirt's lock manager holds for the VM. A domain that has any is never enrolled as it
// runs, so only a Vm lists this participant. A destination takes them in LibvirtView::take_over(),
// with its network cards.
class Leases final : public Participant {
 public:
  // libvirt has released a suspended VM's already. To take leases back unlocks the domain, so
  // `take_disks_back` must leave the disks fit for any job of libvirt's.
  Leases(LibvirtView& libvirt, std::function<bool()> is_suspended,
         std::function<Result<>()> take_disks_back)
      : libvirt_(libvirt),
        is_suspended_(std::move(is_suspended)),
        take_disks_back_(std::move(take_disks_back)) {}

  Result<> stop(Stop step, Description& /*description*/) override {
    return step == Stop::kHold && !is_suspended_() ? libvirt_.release_leases() : Result<>();
  }

  Result<> undo(Undo step) override {
    if (step != Undo::kRun || !libvirt_.has_released_leases()) return {};
    if (Result<> taken = take_disks_back_(); !taken) return taken;
    return libvirt_.take_leases_back();
  }

 private:
  LibvirtView& libvirt_;
  const std::function<bool()> is_suspended_;
  const std::function<Result<>()> take_disks_back_;
};

}  // namespace ferry::qemu
