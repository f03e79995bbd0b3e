// A guest's folder is how a new agent finds the guest, and somebody may remove it. So the guest's
// process holds open all that the folder is made from, and /proc gives it back without the
// process's help.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <vector>

#include "base/fd.h"
#include "base/result.h"
#include "wire/control.pb.h"

namespace ferry::agent {

// The descriptors that a guest is started with (docs/reference/guest.md).
enum class GuestFd { kListener = 3, kImage, kPageLog, kControlBlock, kSocketFile, kIdentity };

// A guest's identity is a report of that one guest, with the incarnation of the boot that it lives
// in. An empty report if it can't be read.
wire::Report read_identity(const std::filesystem::path& folder);

// Opens afresh a file that the process holds. This works even while the process hangs.
Fd open_held_file(pid_t pid, GuestFd which, int flags);

// Whether the process is that folder's guest, and not another that has been given its id.
Result<bool> is_guest_of(const std::filesystem::path& folder, pid_t pid);

// Puts back whatever a new agent would miss in the folder. Gives true if anything was missing.
Result<bool> restore_folder(const std::filesystem::path& folder, pid_t pid);

// Does so for every live process that was started with a folder under `guests`, and gives those
// folders.
Result<std::vector<std::filesystem::path>> restore_folders(const std::filesystem::path& guests);

}  // namespace ferry::agent
