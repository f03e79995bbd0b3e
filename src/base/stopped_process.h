#pragma once

#include <sys/types.h>

namespace ferry {

// Whether a SIGSTOP has taken effect. The first thread to take the signal makes every other stop
// before it can leave the kernel. One that faulted inside a system call stays there, so waiting for
// all of them could take for ever.
bool has_a_stopped_thread(pid_t pid);

}  // namespace ferry
