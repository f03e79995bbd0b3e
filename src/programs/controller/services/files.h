// Reads the operator's files; docs/reference/controller.md has their formats. An error names the
// file and the line. An empty path stands for an optional file that was not given.
#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <vector>

#include "base/result.h"
#include "core/fleet/cell.h"

namespace ferry::controller {

// The hosts that the operator says there are.
struct HostsFile {
  std::map<CellId, std::vector<fleet::ListedHost>> cells;
  std::map<std::string, CellId> homes;  // by host

  bool is_elsewhere(const std::string& host, const CellId& cell) const {
    const auto home = homes.find(host);
    return home != homes.end() && home->second != cell;
  }
};
Result<HostsFile> read_hosts(const std::filesystem::path& file);

// Budgets and policies (fleet/model/rules.h), in JSON.
Result<api::Rules> read_rules(const std::filesystem::path& file);

// The ids of hosts' keys.
Result<std::set<std::string>> read_revoked(const std::filesystem::path& file);

// Each role may do everything that the roles before it may.
enum class Role { kViewer, kOperator, kAdmin };
std::string_view name_of(Role role);

struct User {
  std::string name;
  Role role = Role::kViewer;
  Duration expires_at = Duration::max();  // since the Unix epoch
  bool is_host = false;  // it is a viewer that may also look after the VMs of the host of its name
};
// Who may use the API. The key is the secret's SHA-256, so that the time that a search takes says
// nothing about any secret.
using Tokens = std::map<std::string, User>;
Result<Tokens> read_tokens(const std::filesystem::path& file);

struct Webhook {
  std::string name;
  std::string url;
  std::string key;
  std::vector<std::string> wanted;  // KIND or KIND:STATE; none means every event
};
Result<std::vector<Webhook>> read_webhooks(const std::filesystem::path& file);

}  // namespace ferry::controller
