#pragma once

// The part of libferry-qemu.so that stands between QEMU and libvirt's end of its monitor.

#include <string_view>

#include "programs/qemu/preload/preload.h"

namespace ferry::qemu::preload {

// Call it before QEMU's main() runs.
void watch_monitor(bool is_incoming, bool fakes_first_cont);
// For every request that concerns libvirt. Returns an errno or 0.
int obey_about_libvirt(Request::Kind kind, std::string_view events);

}  // namespace ferry::qemu::preload
