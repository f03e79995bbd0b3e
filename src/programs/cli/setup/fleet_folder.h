#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "programs/cli/server.h"
#include "programs/cli/setup/authorities.h"

namespace ferry::cli {

struct FleetMembers {
  std::vector<std::string> hosts;
  std::vector<Server> controllers;
  std::vector<Server> store_members;
  int lifetime_days = 825;  // the longest that Apple's systems accept
  bool renew = false;       // replace the certificates of members that have one
};

// Makes whatever `folder` lacks: authorities, tokens, the members' certificates and the client
// files, laid out as in docs/reference/cli.md. Returns how many members got a new certificate.
Result<size_t> fill_fleet_folder(const std::filesystem::path& folder, const FleetMembers& members);

// Takes one step, and brings every member's folder in line with it. No member's key changes.
Result<> rotate_fleet_folder(const std::filesystem::path& folder, RotationStep step);

// Lists every key that the host has ever been given as revoked. Returns how many that added.
Result<size_t> revoke_host(const std::filesystem::path& folder, const std::string& host);

// Adds an API token, and returns its secret.
Result<std::string> add_token(const std::filesystem::path& folder, const std::string& name,
                              const std::string& role, std::optional<std::chrono::days> lifetime);

}  // namespace ferry::cli
