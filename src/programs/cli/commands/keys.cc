#include <fmt/format.h>

#include <map>

#include "base/ids.h"
#include "programs/cli/commands/commands.h"
#include "programs/cli/setup/fleet_folder.h"
#include "programs/cli/text/format.h"

namespace ferry::cli {
namespace {

struct KeyOptions {
  std::string folder;
  std::string name;
  std::string role = "viewer";
  std::optional<int> days;
};

struct Rotation {
  RotationStep step;
  const char* next;
};

const std::map<std::string, Rotation> kRotations{
    {"trust",
     {RotationStep::kTrust, "Give API clients the new ca.pem. Then take the step 'switch'."}},
    {"switch", {RotationStep::kSwitch, "Then take the step 'retire'."}},
    {"retire", {RotationStep::kRetire, "That ends the rotation."}},
};

Exit revoke_keys(const KeyOptions& options) {
  const auto added = revoke_host(options.folder, options.name);
  if (!added) return complain(Exit::kFailed, added.error());
  fmt::print("{}", wrapped(fmt::format("Added {} of {} to {}/revoked.txt. That takes effect once "
                                       "you have installed the file on every "
                                       "controller, and reloaded them.",
                                       counted(*added, "key"), options.name, options.folder)));
  return Exit::kOk;
}

Exit rotate_authority(const KeyOptions& options) {
  const Rotation& rotation = kRotations.at(options.name);
  const auto rotated = rotate_fleet_folder(options.folder, rotation.step);
  if (!rotated) return complain(Exit::kFailed, rotated.error());
  fmt::print("{}", wrapped(fmt::format("Install the folders of the store members, and restart them "
                                       "one at a time. Install those of the "
                                       "controllers, and reload them. Hosts follow by themselves: "
                                       "wait until 'ferry status' shows none "
                                       "that lags or is unreachable. {}",
                                       rotation.next)));
  return Exit::kOk;
}

Exit make_token(const KeyOptions& options) {
  const auto lifetime =
      options.days ? std::optional(std::chrono::days(*options.days)) : std::nullopt;
  const auto secret = add_token(options.folder, options.name, options.role, lifetime);
  if (!secret) return complain(Exit::kFailed, secret.error());
  fmt::print(stderr, "Install {}/tokens on every controller, and reload them.\n", options.folder);
  fmt::print("{}\n", *secret);
  return Exit::kOk;
}

}  // namespace

void add_key_commands(CLI::App& program) {
  auto& keys = *program.add_subcommand("keys", "Revoke keys, rotate the authority and add tokens");
  keys.require_subcommand(1);
  const auto options = std::make_shared<KeyOptions>();
  const auto add = [&](const char* name, const char* description,
                       Exit (*action)(const KeyOptions&)) -> auto& {
    auto& command = *keys.add_subcommand(name, description);
    command.add_option("folder", options->folder, "The one that 'ferry init' made")->required();
    on_run(command, [=] { return action(*options); });
    return command;
  };
  const auto valid_name = [](const std::string& name) -> std::string {
    return is_valid_name(name) ? "" : "'" + name + "' is not a name";
  };

  add("revoke", "Revoke every key that a host has had", revoke_keys)
      .add_option("host", options->name)
      ->required()
      ->check(valid_name);
  add("rotate", "Take a step toward a new authority", rotate_authority)
      .add_option("step", options->name, "trust, then switch, then retire")
      ->required()
      ->check(CLI::IsMember(kRotations));
  auto& token = add("token", "Add an API token, and print its secret", make_token);
  token.add_option("name", options->name, "Its holder, for the audit trail")
      ->required()
      ->check(valid_name);
  token.add_option("--role", options->role, "What it may do")
      ->check(CLI::IsMember({"viewer", "operator", "admin"}))
      ->capture_default_str();
  token.add_option("--days", options->days, "How long it lasts; by default, until it is removed")
      ->check(CLI::Range(1, 7300));
}

}  // namespace ferry::cli
