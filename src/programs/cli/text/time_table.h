#pragma once

#include <string>

#include "programs/cli/json.h"

namespace ferry::cli {

// The answer of GET /v1/jobs/{id}/time.
std::string time_table(const Json& report);

// These are empty if the figure is absent.
std::string seconds_text(const Json& object, std::string_view key);  // "12.3"
std::string mbit_text(const Json& object, std::string_view key);     // from bytes a second

}  // namespace ferry::cli
