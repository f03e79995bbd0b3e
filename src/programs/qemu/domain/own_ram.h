#pragma once

#include <string>

#include "programs/qemu/links/keeper.h"

// libvirt ends a VM's QEMU before it starts that of a snapshot. If the snapshot does not fit the
// image, the VM must go on without Ferry, on RAM of its own, though its XML names ferry-emulator.
//
// A keeper lets the emulator do that, for this revert and every later one, until the domain stops
// for any other reason. That upholds promise 1: the VM has been here all along, as snapshots can't
// move.
namespace ferry::qemu::own_ram {

constexpr const char* kKeepersCommand = "keep-reverts";

// False for a domain that has merely been started again. If libvirt's files can't tell,
// that is taken to be so unless a snapshot has its memory and its emulator.
bool may_be_reverted(const HostSettings& host, const std::string& domain);
Result<> allow(Keeper& keeper, const HostSettings& host, const std::string& domain);
// For a domain that has been given an image.
void withdraw(const std::string& domain);
// Whether that active domain has it. If not, its QEMU ends with its guest. The first is for one
// whose XML names ferry-emulator.
bool is_used_despite_emulator(const HostSettings& host, const std::string& domain);
bool is_used_by(const HostSettings& host, const std::string& live_xml);
// Whether a ferry-qemu gave it its RAM. That is the domain's own once it has been released.
bool is_in_an_image(const HostSettings& host, const std::string& live_xml);
// The keeper's whole work. `id` is libvirt's for the domain as it was allowed.
void serve(const HostSettings& host, const std::string& domain, unsigned id);

}  // namespace ferry::qemu::own_ram
