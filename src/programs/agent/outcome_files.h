#pragma once

#include <filesystem>
#include <vector>

#include "wire/control.pb.h"

namespace ferry::agent {

// An empty folder among the outcomes. An agent of 0.4.0 removes it, and lets the guests in
// the file `past` go out of date.
constexpr std::string_view kSignOfKeptPast = "past-is-kept";

// Reads the saved outcomes. Each is a file named by its id; any other file in the folder is
// removed.
std::vector<wire::Outcome> read_outcomes(const std::filesystem::path& folder);

}  // namespace ferry::agent
