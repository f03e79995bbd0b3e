#pragma once

// What keeps a guest that breaks out into QEMU from going further. QEMU adds its own seccomp
// filter.

#include <sys/types.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"

namespace ferry::qemu {

struct User {
  uid_t uid;
  gid_t gid;
  std::vector<gid_t> groups;
};

// Whom QEMU is to run as: the named user, or with no name, ourselves.
Result<User> find_user(const std::string& name);

// For a child, between fork and exec. It becomes `user`, loses every capability for good, and dies
// with its parent. Where the kernel has Landlock, it can then open only the system's own files,
// `program`, and the files behind `named_fds`: no key of the agent's, and no other VM's disk.
Result<> confine(const User& user, pid_t parent, const std::string& program,
                 std::span<const int> named_fds);

}  // namespace ferry::qemu
