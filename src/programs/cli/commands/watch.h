#pragma once

#include "programs/cli/client/client.h"

namespace ferry::cli {

// Shows a job's progress until it ends. Succeeds only if it completed and lost no guest.
Exit watch_job(Client& client, const std::string& id);

}  // namespace ferry::cli
