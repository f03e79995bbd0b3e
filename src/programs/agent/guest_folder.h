// A guest's folder is how a new agent finds the guest, and somebody may remove it. So the guest's
// process holds open all that the folder is made from, and /proc gives it back without the
// process's help.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>

#include "base/fd.h"
#include "base/ids.h"
#include "base/result.h"
#include "wire/control.pb.h"

namespace ferry::agent {

// The descriptors that a guest is started with (docs/reference/guest.md).
enum class GuestFd {
  kListener = 3,
  kImage,
  kPageLog,
  kControlBlock,
  kSocketFile,
  kIdentity,
  kSealedIdentity,  // a copy that nobody can empty or change
};

// The name comes first, for whoever looks in the folder.
std::string folder_name(const wire::VmSpec& spec, Generation generation);

// False for whatever no agent can have made, such as an operator's note, or a copy of a folder.
bool may_be_guests_folder(const std::filesystem::path& folder);

// Its first 64 KiB, or nothing unless it is a plain file that can be read.
std::string read_plain_file(const std::filesystem::path& path);

Result<Fd> seal_identity(const wire::Report& identity);

// A guest's identity is a report of that one guest, with the incarnation of the boot that it lives
// in. An empty report if it can't be read.
wire::Report read_identity(const std::filesystem::path& folder);

// Opens afresh a file that the process holds. This works even while the process hangs.
Fd open_held_file(pid_t pid, GuestFd which, int flags);

// Whether the process is that folder's guest, and not another that has been given its id.
Result<bool> is_guest_of(const std::filesystem::path& folder, pid_t pid);

struct LiveGuest {
  pid_t pid;
  wire::Report identity;
};
using LiveGuests = std::map<std::filesystem::path, LiveGuest>;  // by the folder's name

// Puts back whatever a new agent would miss in the folder, or find wrong. Gives true if it had to.
Result<bool> restore_folder(const std::filesystem::path& folder, const LiveGuest& guest);

// Every live process that was started with a folder under `guests`.
Result<LiveGuests> find_live_guests(const std::filesystem::path& guests);

}  // namespace ferry::agent
