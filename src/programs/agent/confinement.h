#pragma once

#include "base/fd.h"
#include "base/result.h"
#include "programs/agent/options.h"

namespace ferry::agent {

// A Landlock ruleset for a model guest, which holds even if the guest gets round its own seccomp
// filter. Under it a process can open none of the agent's files, and can't trace the agent. Newer
// kernels also keep it from truncating those files, sending signals and using the agent's sockets.
// There is no descriptor if the kernel lacks Landlock.
Result<Fd> make_confinement(const Options& options);

}  // namespace ferry::agent
