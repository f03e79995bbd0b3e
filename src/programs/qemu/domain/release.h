#pragma once

#include "programs/qemu/links/libvirt.h"

// Giving a running domain back to plain libvirt.
//
// Its definition can be changed, but its live XML names ferry-emulator for as long as a QEMU that
// Ferry started runs. So the live XML gets a mark, which `virsh migrate` and `virsh save` carry
// along. Where the domain arrives or is restored, deploy/libvirt/qemu-hook sees that mark and gives
// it the stock emulator.
namespace ferry::qemu::release {

// The mark comes last. Without it the domain is still Ferry's, and Domain mends its definition.
Result<> hand_to_libvirt(const libvirt::Handle& domain);
// For a domain that is enrolled as it runs, in place of any such mark. It is saved with the stock
// emulator, so only this has the hook ask Ferry before a restore, if there is no definition.
Result<> mark_as_enrolled(const libvirt::Handle& domain);

}  // namespace ferry::qemu::release
