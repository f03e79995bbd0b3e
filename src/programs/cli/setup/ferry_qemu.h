#pragma once

#include <string>
#include <vector>

#include "programs/cli/json.h"

namespace ferry::cli {

// Runs the ferry-qemu that is installed beside this program. Returns the JSON that it prints, or
// its reason for failing.
Result<Json> ask_ferry_qemu(std::vector<std::string> arguments);

}  // namespace ferry::cli
