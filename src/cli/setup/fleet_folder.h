#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"
#include "cli/server.h"

namespace ferry::cli {

struct FleetMembers {
  std::vector<std::string> hosts;
  std::vector<Server> controllers;
  std::vector<Server> store_members;
  int lifetime_days = 825;  // the longest that Apple's systems accept
  bool renew = false;       // replace the certificates of members that have one
};

// Makes whatever `folder` lacks: authorities, tokens, the members' certificates and the client
// files, laid out as in docs/cli.md. Returns how many members got a new certificate.
Result<size_t> fill_fleet_folder(const std::filesystem::path& folder, const FleetMembers& members);

}  // namespace ferry::cli
