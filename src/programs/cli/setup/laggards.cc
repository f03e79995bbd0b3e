#include "programs/cli/setup/laggards.h"

#include <fmt/format.h>

#include <map>

#include "base/files.h"

namespace ferry::cli {
namespace {

namespace fs = std::filesystem;

// What each controller and host holds, by the name in its certificate. A host may have called
// several controllers, so the latest word on it counts.
std::map<std::string, Json> keys_held(const Api& api) {
  std::map<std::string, Json> held;
  for (const std::string& controller : api.settings().controllers) {
    const auto response = api.send_to(controller, {.url = "/v1/keys"});
    const Json answer = parse_json(response ? response->body : "").value_or(nullptr);
    for (const Json& member : items(answer, "items")) {
      Json& latest = held[text(member, "name")];
      if (latest.is_null() || number(member, "age_s") < number(latest, "age_s")) latest = member;
    }
  }
  return held;
}

// 0.2 did not note the members' addresses. A member that can't be called must not pass for one that
// lags, or the operator would force the step, and so skip the check of everything else.
void require_store_addresses(const fs::path& folder) {
  std::error_code none;
  for (const auto& member : fs::directory_iterator(folder / "store", none)) {
    if (!member.is_directory() || fs::exists(member.path() / "url")) continue;
    throw CommandError{
        Exit::kFailed,
        fmt::format("can't ask the store's member {1} whether it has taken the last step, as this "
                    "folder lacks its address. Run 'ferry init {0} --store {1}=ADDRESS ...' with "
                    "every member, at the addresses that you first gave, and try again",
                    folder.string(), member.path().filename().string())};
  }
}

// Calls each store member as a controller would after the step: with a certificate of the newest
// authority, and after `retire` trusting no other.
std::vector<std::string> lagging_store_members(const fs::path& folder, const Authorities& newest,
                                               RotationStep step) {
  const fs::path probe = folder / "probe";
  const auto caller = newest.control.issue({"controller:probe", {}, false, std::chrono::days(1)});
  save_certificate(probe, caller);
  must(write_file(probe / "ca.pem", newest.root.certificate_pem(), Readers::kEveryone));

  std::vector<std::string> laggards;
  std::error_code none;
  for (const auto& member : fs::directory_iterator(folder / "store", none)) {
    const bool answers =
        fetch({.url = read_file(member.path() / "url").value_or("") + "/version",
               .ca_file = (step == RotationStep::kRetire ? probe : folder) / "ca.pem",
               .identity = probe})
            .has_value();
    if (!answers) laggards.push_back("store:" + member.path().filename().string());
  }
  fs::remove_all(probe);
  return laggards;
}

}  // namespace

std::vector<std::string> find_laggards(Api& api, const fs::path& folder, RotationStep step) {
  require_store_addresses(folder);
  const Authorities newest = newest_authorities(folder);
  const bool signs_hosts = open_authorities(folder).signs_hosts;
  std::vector<std::string> laggards = lagging_store_members(folder, newest, step);

  const std::string root = newest.root.key_id();
  std::map<std::string, Json> held = keys_held(api);
  const auto check = [&](const std::string& name, bool is_ours_to_sign) {
    const auto& trusted = items(held[name], "authorities");
    const bool needs_signature = step == RotationStep::kRetire && is_ours_to_sign;
    if (std::ranges::count(trusted, Json(root)) == 0 ||
        (needs_signature && text(held[name], "signed_by") != root)) {
      laggards.push_back(name);
    }
  };
  std::error_code none;
  for (const auto& member : fs::directory_iterator(folder / "controllers", none)) {
    check("controller:" + member.path().filename().string(), true);
  }
  for (const Json& host : api.list("/v1/hosts", {})) {
    check("host:" + text(host, "id"), signs_hosts);
  }
  return laggards;
}

}  // namespace ferry::cli
