#pragma once

#include "programs/qemu/links/host_settings.h"
#include "programs/qemu/links/libvirt.h"

namespace ferry::qemu {

// If libvirtd dies as it starts a domain, the next one lists that domain as paused for ever, though
// it has no QEMU. This ends each that was to be a waiting copy. No call ends any other.
class Phantoms {
 public:
  explicit Phantoms(HostSettings host) : host_(std::move(host)) {}

  // Call it often. It looks only once at each libvirtd.
  void clear();

 private:
  const HostSettings host_;
  libvirt::Connection cleared_;  // to the last libvirtd that is known to have none
};

}  // namespace ferry::qemu
