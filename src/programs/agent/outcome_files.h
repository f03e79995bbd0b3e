#pragma once

#include <filesystem>
#include <vector>

#include "wire/control.pb.h"

namespace ferry::agent {

// Each is a file named by its id. Anything else in the folder is removed.
std::vector<wire::Outcome> read_outcomes(const std::filesystem::path& folder);

}  // namespace ferry::agent
