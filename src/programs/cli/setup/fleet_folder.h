#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "programs/cli/server.h"
#include "programs/cli/setup/authorities.h"

// These throw CommandError.
namespace ferry::cli {

constexpr int kLifetimeDays = 825;  // the longest that Apple's systems accept

struct FleetMembers {
  std::vector<Server> controllers;
  std::vector<Server> store_members;
  std::chrono::days lifetime;
  bool renew = false;  // replace the certificates of members that have one
};

// Makes whatever `folder` lacks: authorities, tokens, the members' certificates and the client
// files, laid out as in docs/reference/cli.md. Returns how many members got a new certificate.
size_t fill_fleet_folder(const std::filesystem::path& folder, const FleetMembers& members);

// Whom a store member's folder names as the store's members. None if an older release made it.
std::set<std::string> store_members_noted_in(const std::filesystem::path& tls_dir);

// Signs each HOST.csr, and puts the certificate and the authorities in hosts/HOST.
void sign_hosts(const std::filesystem::path& folder, const std::vector<std::string>& requests,
                std::chrono::days lifetime);

// Takes one step, and brings every member's folder in line with it. At the step `switch`,
// controllers and store members get new keys.
void rotate_fleet_folder(const std::filesystem::path& folder, RotationStep step);

// Lists every key that the host has ever been given as revoked. Returns how many that added.
size_t revoke_host(const std::filesystem::path& folder, const std::string& host);

// Takes the host's present key off that list. Its earlier keys stay on it.
void restore_host(const std::filesystem::path& folder, const std::string& host);

// Adds an API token, and returns its secret.
std::string add_token(const std::filesystem::path& folder, const std::string& name,
                      const std::string& role, std::optional<std::chrono::days> lifetime);

}  // namespace ferry::cli
