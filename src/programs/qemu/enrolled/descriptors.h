#pragma once

#include <sys/socket.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "base/fd.h"

// Looks into a process that Ferry did not start.
namespace ferry::qemu::enrolled {

uint64_t number_in_status(int64_t thread, const std::string& label);
// Only its own user may list a process's descriptors, so this tries each number. It gives -1 for
// none.
int find_descriptor(pid_t pid, int pidfd, const std::function<bool(const Fd&)>& is_wanted);
// Nothing unless it is a Unix socket that has this end.
std::optional<std::string> path_of(const Fd& socket, decltype(::getsockname) get_name);
// Whether it is QEMU's end of its monitor.
bool leads_to_libvirt(const Fd& socket);

}  // namespace ferry::qemu::enrolled
