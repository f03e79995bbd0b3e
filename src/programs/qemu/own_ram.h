#pragma once

#include <string>

#include "programs/qemu/keeper.h"

// libvirt ends a VM's QEMU before it starts that of a snapshot. If the snapshot does not fit the
// image, the VM must go on without Ferry, on RAM of its own, though its XML names ferry-emulator.
//
// A keeper lets the emulator do that, for this revert and every later one, until libvirt shows the
// domain as off. That upholds promise 1: the VM has been here all along, as snapshots can't move.
namespace ferry::qemu::own_ram {

constexpr const char* kKeepersCommand = "keep-reverts";

Result<> allow(Keeper& keeper, const HostSettings& host, const std::string& domain);
// For a domain that has been given an image.
void withdraw(const std::string& domain);
bool is_allowed(const std::string& domain);
// Whether the active domain with that XML has it. If not, its QEMU ends with its guest.
bool is_used_by(const std::string& live_xml);
// The keeper's whole work.
void serve(const HostSettings& host, const std::string& domain);

}  // namespace ferry::qemu::own_ram
