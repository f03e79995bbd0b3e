#pragma once

#include <span>

#include "base/result.h"

namespace ferry::guest {

// Confines every thread, for good, to the system calls of a running guest; all others fail with
// EPERM. It can then open no file or socket, so its control block stays read-only; it can't resize
// or punch its image; and it can signal no other process. It may write(2) only to `writable_fds`.
Result<> enter_sandbox(std::span<const int> writable_fds,
                       std::span<const int> controllable_fds = {}, int disk_fd = -1);

}  // namespace ferry::guest
