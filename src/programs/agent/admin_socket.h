#pragma once

#include "core/host/host.h"
#include "programs/agent/runtime.h"

namespace ferry::agent {

// On the host's thread: takes orders and gives reports as JSON lines on RUN_DIR/agent.sock.
Result<> serve_admin_socket(Runtime& runtime, host::Host& host);

}  // namespace ferry::agent
