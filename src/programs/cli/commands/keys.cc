#include <fmt/format.h>

#include <map>
#include <span>

#include "base/ids.h"
#include "programs/cli/commands/commands.h"
#include "programs/cli/setup/fleet_folder.h"
#include "programs/cli/setup/laggards.h"
#include "programs/cli/text/format.h"

namespace ferry::cli {
namespace {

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

std::optional<std::chrono::days> lifetime_in(const Json& given) {
  const int days = static_cast<int>(number(given, "days"));
  return days > 0 ? std::optional(std::chrono::days(days)) : std::nullopt;
}

Exit init(Client&, const Json& given) {
  const std::string folder = text(given, "folder");
  const FleetMembers members{parse_servers(texts(given, "controller"), kApiPort),
                             parse_servers(texts(given, "store"), kStorePort), *lifetime_in(given),
                             flag(given, "renew")};
  const size_t issued = fill_fleet_folder(folder, members);
  const size_t named = members.controllers.size() + members.store_members.size();
  fmt::print("Certificates in {}: {} new, {} kept.\n", folder, issued, named - issued);
  return Exit::kOk;
}

Exit request_key(Client&, const Json& given) {
  const std::string common_name = "host:" + text(given, "host");
  fmt::print("{}", must(net::request_certificate(text(given, "folder"), common_name)));
  return Exit::kOk;
}

Exit sign_requests(Client&, const Json& given) {
  const std::string folder = text(given, "folder");
  sign_hosts(folder, texts(given, "requests"), *lifetime_in(given));
  fmt::print("Signed {}. Give each host its cert.pem and ca.pem, from {}/hosts.\n",
             counted(items(given, "requests").size(), "request"), folder);
  return Exit::kOk;
}

Exit revoke_keys(Client&, const Json& given) {
  const std::string folder = text(given, "folder"), host = text(given, "host");
  if (flag(given, "undo")) {
    restore_host(folder, host);
    fmt::print("The present key of {} is off the list.\n", host);
  } else {
    fmt::print("Added {} of {} to the list.\n", counted(revoke_host(folder, host), "key"), host);
  }
  fmt::print("Install {}/revoked.txt on every controller, and reload them.\n", folder);
  return Exit::kOk;
}

void check_fleet(Client& client, const std::string& folder, RotationStep step) {
  constexpr size_t kMostNamed = 20;
  check_order(folder, step);
  if (!client.is_configured()) client.options.config = folder + "/admin.toml";
  const Words laggards = find_laggards(client.api(), folder, step);
  if (laggards.empty()) return;
  const auto named = std::span(laggards).first(std::min(laggards.size(), kMostNamed));
  throw CommandError{
      Exit::kFailed,
      fmt::format("that could lock out {}, not yet seen to have taken the last "
                  "step: {}. --force goes on regardless. If a controller or store member is gone "
                  "for good, delete its folder in {} instead",
                  counted(laggards.size(), "member"), fmt::join(named, ", "), folder)};
}

Exit rotate_authority(Client& client, const Json& given) {
  const std::string folder = text(given, "folder");
  const auto [step, next] = kRotations.at(text(given, "step"));
  if (!flag(given, "force") && step != RotationStep::kTrust) check_fleet(client, folder, step);
  rotate_fleet_folder(folder, step);
  const std::string install =
      "Install the folders of the store members, and restart them one at a time. Install those of "
      "the controllers, and reload them. Hosts follow by themselves. ";
  fmt::print("{}", wrapped(install + next));
  return Exit::kOk;
}

Exit make_token(Client&, const Json& given) {
  const std::string folder = text(given, "folder");
  const auto secret =
      add_token(folder, text(given, "name"), text(given, "role"), lifetime_in(given));
  fmt::print(stderr, "Install {}/tokens on every controller, and reload them.\n", folder);
  fmt::print("{}\n", secret);
  return Exit::kOk;
}

CLI::Option* add_days(Command& command, const std::string& help) {
  return command.add<int>("--days N", help)->check(CLI::Range(1, 7300));
}

}  // namespace

void add_key_commands(Command& program) {
  Command first = program.add_command(
      "init", "Make a fleet's authority, tokens and servers' certificates", init);
  first.add("folder", "Where they are kept")->required();
  first.add<Words>("--controller NAME=ADDRESS[:PORT]", "Controllers, with their API's port");
  first.add<Words>("--store NAME=ADDRESS", "Store members");
  add_days(first, "How long new certificates last")->default_val(kLifetimeDays);
  first.add_flag("--renew", "Replace the named members' certificates");

  Command keys = program.add_command(
      "keys", "Certify hosts, revoke keys, rotate the authority and add tokens");
  keys.app.require_subcommand(1);
  const auto add = [&](const char* name, const char* description, auto action,
                       const char* folder = "The one that 'ferry init' made") {
    Command command = keys.add_command(name, description, action);
    command.add("folder", folder)->required();
    return command;
  };
  const auto valid_name = [](const std::string& name) -> std::string {
    return is_valid_name(name) ? "" : "'" + name + "' is not a name";
  };

  Command request =
      add("request", "On a host: make its key if it has none, and print a signing request",
          request_key, "Its agent's tls-dir");
  request.add("host", "")->required()->check(valid_name);
  Command sign = add("sign", "Sign hosts' requests", sign_requests);
  sign.add<Words>("requests", "Files, each named HOST.csr")->required();
  add_days(sign, "How long the certificates last")->default_val(kLifetimeDays);
  Command revoke = add("revoke", "Revoke every key that a host has had", revoke_keys);
  revoke.add("host", "")->required()->check(valid_name);
  revoke.add_flag("--undo", "Trust its present key again");
  Command rotate = add("rotate", "Take a step toward a new authority", rotate_authority);
  rotate.add("step", "trust, then switch, then retire")
      ->required()
      ->check(CLI::IsMember(kRotations));
  // Lets a rotation go on past a member that has missed a step; no gain was measured. Off because
  // that member may be locked out. Give it when a key is stolen and you can't wait, or the member
  // is gone. See journal/bugs/B54-host-misses-a-rotation.md.
  rotate.add_flag("--force", "Even if that may lock a member out");
  Command token = add("token", "Add an API token, and print its secret", make_token);
  token.add("name", "Its holder, for the audit trail")->required()->check(valid_name);
  token.add("--role ROLE", "What it may do")
      ->check(CLI::IsMember({"viewer", "operator", "admin"}))
      ->default_val("viewer");
  add_days(token, "How long it lasts; by default, until it is removed");
}

}  // namespace ferry::cli
