#pragma once

#include "programs/qemu/links/host_settings.h"
#include "programs/qemu/links/qmp.h"

namespace ferry::qemu::enrolled {

// Comes among QEMU's events once libvirt has the domain as off. Its `detail` is libvirt's reason.
constexpr const char* kEndedEvent = "FERRY_ENDED";
// Comes when events can be heard again, if a `virsh reboot` may have been missed. It was given no
// later than `ago_ms` before.
constexpr const char* kMissedRebootEvent = "FERRY_MISSED_REBOOT";
// Names the `pid` of each libvirtd that has connected to QEMU.
constexpr const char* kConnectedEvent = "FERRY_CONNECTED";
// Comes once a libvirtd has ended, and QEMU has obeyed all of its commands. Its `return` is QEMU's
// status.
constexpr const char* kLastStatusEvent = "FERRY_LAST_STATUS";

// The only monitor of a QEMU that Ferry did not start is libvirt's, so commands and events go by
// way of libvirt. Events come a little late, and not at all while libvirtd is down. Call it once,
// before any other call to libvirt.
Result<Qmp> monitor_through_libvirt(const HostSettings& host, const std::string& domain);

}  // namespace ferry::qemu::enrolled
