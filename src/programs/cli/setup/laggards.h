#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "programs/cli/client/api.h"
#include "programs/cli/setup/authorities.h"

namespace ferry::cli {

// The members that a step of a rotation might lock out, because the running fleet does not show
// that they have taken the step before it. A member that is silent counts too. Throws CommandError.
std::vector<std::string> find_laggards(Api& api, const std::filesystem::path& folder,
                                       RotationStep step);

}  // namespace ferry::cli
