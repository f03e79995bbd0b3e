#pragma once

#include <linux/filter.h>

#include <vector>

#include "base/fd.h"
#include "base/result.h"
#include "programs/agent/options.h"

namespace ferry::agent {

// Empty unless the kernel has no Landlock, and the operator has not allowed that.
std::string why_no_model_guests(const Options& options);

// A Landlock ruleset for a model guest, which holds even if the guest gets round its own seccomp
// filter. Under it a process can open none of the agent's files, and can't trace the agent. Newer
// kernels also keep it from truncating those files, sending signals and using the agent's sockets.
// Without Landlock it fails, or gives no descriptor if the operator has allowed that.
Result<Fd> make_confinement(const Options& options);

// A seccomp filter for the same guest. It refuses the calls by which a process can harm another of
// its user, and which this kernel's Landlock does not cover.
Result<std::vector<sock_filter>> make_outer_filter();

}  // namespace ferry::agent
