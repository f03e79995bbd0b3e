#pragma once

#include <string>

#include "base/fd.h"
#include "programs/qemu/links/host_settings.h"

namespace ferry::qemu {

// For a source that can't set a definition aside, and so undefines its domain. That erases
// autostart, and needs libvirt's lock, so `virsh autostart` can get in just before it. This sees
// the link that libvirt makes for that command, if we may read libvirt's folder.
class AutostartWatch {
 public:
  AutostartWatch(const HostSettings& host, const std::string& domain);
  // Since this was made.
  bool was_turned_on();

 private:
  const std::string link_;
  Fd events_;
};

}  // namespace ferry::qemu
