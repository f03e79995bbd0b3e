#pragma once

// What this host can do for real VMs. Each failure is one line, with the remedy.

#include <sys/types.h>

#include "base/fd.h"
#include "base/result.h"
#include "programs/qemu/links/host_settings.h"
#include "wire/machine.pb.h"

namespace ferry::qemu {

// What a VM under that lock manager needs, and a host offers if it accepts the risk.
constexpr const char* kSanlockRisk = "the risk 'sanlock'";

// Tries the rights that a VM needs, and asks libvirt what it offers.
wire::Hypervisor describe_host(const HostSettings& settings);

// Does this host's kernel see every write of a VM? If not, a hybrid move needs QEMU's dirty log.
Result<> check_tracking(const HostSettings& settings, bool kvm);

// The user that libvirt runs QEMU as.
Result<uid_t> find_qemu_user(const HostSettings& settings);

Result<Fd> open_fault_device();

}  // namespace ferry::qemu
