#pragma once

// What this host can do for real VMs. Each failure is one line, with the remedy.

#include "base/fd.h"
#include "base/result.h"
#include "programs/qemu/host_settings.h"
#include "programs/qemu/qmp.h"
#include "wire/machine.pb.h"

namespace ferry::qemu {

// Tries the rights that a VM needs, and asks a QEMU with no machine what it offers.
wire::Hypervisor describe_host(const HostSettings& settings);

// The part of describe_host() that needs no QEMU: the accelerator, the folders and the bridges.
wire::Hypervisor describe_settings(const HostSettings& settings);

Result<Fd> open_fault_device();

// MAJOR.MINOR.MICRO.
std::string ask_version(Qmp& qmp);

}  // namespace ferry::qemu
