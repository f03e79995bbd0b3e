#pragma once

#include <filesystem>
#include <vector>

#include "wire/control.pb.h"

namespace ferry::agent {

// Reads the saved outcomes. Each is a file named by its id; any other file in the folder is
// removed.
std::vector<wire::Outcome> read_outcomes(const std::filesystem::path& folder);

}  // namespace ferry::agent
