#include <fmt/format.h>
#include <unistd.h>

#include "programs/cli/commands/commands.h"
#include "programs/cli/text/wording.h"

namespace ferry::cli {
namespace {

Row host_row(const Json& host) {
  return {text(host, "id"),
          text(host, "rack"),
          text(host, "state"),
          text(host, "vms"),
          memory_text(host, "used_mib"),
          memory_text(host),
          text(host, "migrations_in"),
          text(host, "migrations_out"),
          text(host, "patch_level")};
}

// The host must be reachable. Otherwise it may have rebooted and taken guests since it last said
// that it was safe.
bool is_safe_to_reboot(const Json& host) {
  return flag(host, "safe_to_reboot") && flag(host, "reachable");
}

std::string host_details(const Json& host) {
  return details({
      {"Host", text(host, "id")},
      {"State", with_reason(text(host, "state"), host)},
      {"Reachable", flag(host, "reachable") ? "yes" : "no"},
      {"Safe to reboot", is_safe_to_reboot(host) ? "yes" : "no"},
      {"Rack", text(host, "rack")},
      {"Cell", text(host, "cell")},
      {"Labels", list_text(host, "labels")},
      {"Address", text(host, "address")},
      {"Fallback address", text(host, "fallback_address")},
      {"Guests", text(host, "vms")},
      {"Memory", memory_text(host, "used_mib") + " used of " + memory_text(host)},
      {"Migrations",
       fmt::format("{} in, {} out", number(host, "migrations_in"), number(host, "migrations_out"))},
      {"Hypervisor", text(host, "hypervisor")},
      {"Patch level", text(host, "patch_level")},
      {"Incarnation", text(host, "incarnation")},
  });
}

Exit change(Client& client, const std::string& id, const std::string& verb,
            const Json& body = boost::json::object()) {
  const Json host = client.api().post(path_of("hosts", id, "/" + verb), body);
  client.print(host, fmt::format("{}: {}\n", id, with_reason(text(host, "state"), host)));
  return Exit::kOk;
}

void add_cordon_command(CLI::App& hosts, Client& client) {
  const auto names = std::make_shared<std::vector<std::string>>();
  const auto reason = std::make_shared<std::string>();
  auto& command =
      *hosts.add_subcommand("cordon", "Place no new guests on these hosts, even after a reboot");
  command.add_option("HOST", *names, "The hosts")->type_name("")->delimiter(',')->required();
  command.add_option("--reason", *reason, "Shown with each of them")->type_name("TEXT");
  on_run(command, [&client, names, reason] {
    // Look every name up first, so that one mistyped name cordons no host.
    for (const std::string& name : *names) client.api().get(path_of("hosts", name));
    for (const std::string& name : *names) {
      change(client, name, "cordon", boost::json::object{{"reason", *reason}});
    }
    return Exit::kOk;
  });
}

Exit check_safe_to_reboot(Client& client, const std::string& id, bool wait) {
  Json host = client.api().get(path_of("hosts", id));
  if (wait) host = client.wait_for(path_of("hosts", id), is_safe_to_reboot);
  if (is_safe_to_reboot(host)) {
    client.print(host, id + " is safe to reboot.\n");
    return Exit::kOk;
  }
  const std::string state = text(host, "state");
  const bool is_undrained = state == "in_service" || state == "cordoned";
  client.print(host,
               fmt::format("{} is NOT safe to reboot: {}, with {} and {}.{}\n", id, state,
                           counted(number(host, "vms"), "guest"),
                           counted(number(host, "migrations_in") + number(host, "migrations_out"),
                                   "migration"),
                           is_undrained ? " Run 'ferry evacuate " + id + "'." : ""));
  return Exit::kNotYet;
}

Exit declare_dead(Client& client, const std::string& id, bool confirmed) {
  const Json host = client.api().get(path_of("hosts", id));
  if (!confirmed) {
    if (::isatty(STDIN_FILENO) == 0) {
      return complain(Exit::kUsage, "this can't be undone: add --yes");
    }
    fmt::print(
        stderr, "{}Type the host's name to go on: ",
        wrapped(fmt::format("{} is {}, with {}. Declaring it dead loses, for good, every "
                            "guest that depends on its memory.",
                            id, text(host, "state"), counted(number(host, "vms"), "guest"))));
    std::string typed;
    std::getline(std::cin, typed);
    if (typed != id)
      return complain(Exit::kUsage, "the name did not match, so the host was not declared dead");
  }
  // Name the boot that the operator looked at, so that a retry can't declare a later boot dead.
  boost::json::object body;
  if (const auto boot = text(host, "incarnation"); !boot.empty()) body["incarnation"] = boot;
  return change(client, id, "declare-dead", body);
}

}  // namespace

void add_host_commands(CLI::App& program, Client& client) {
  auto& hosts =
      add_collection(program, client,
                     {"host",
                      "List hosts, and take them in and out of service",
                      {"state", "rack", "cell", "selector"},
                      {"HOST", "RACK", "STATE", "GUESTS", "USED", "MEMORY", "IN", "OUT", "PATCH"},
                      host_row,
                      host_details});
  const auto add_change = [&](const std::string& verb, const std::string& description) {
    add_command_on("HOST", hosts, verb, description,
                   [&client, verb](const auto& id) { return change(client, id, verb); });
  };
  add_cordon_command(hosts, client);
  add_change("retry", "Have the rolling job patch this failed host again");
  add_change("skip", "Have its rolling job go on without it");
  add_change("uncordon", "Put it back in service");
  add_change("patched", "Tell the rolling job that this host's patch is done");

  const auto wait = std::make_shared<bool>();
  auto& safe = add_command_on(
      "HOST", hosts, "safe-to-reboot",
      "Succeed only if the host's agent says that no guest needs the host",
      [&client, wait](const auto& id) { return check_safe_to_reboot(client, id, *wait); });
  safe.add_flag("--wait", *wait, "Wait until it is");
  add_timeout_flag(safe, client);

  const auto yes = std::make_shared<bool>();
  add_command_on("HOST", hosts, "declare-dead", "Swear that its memory is gone",
                 [&client, yes](const auto& id) { return declare_dead(client, id, *yes); })
      .add_flag("--yes", *yes, "Don't ask first");
}

}  // namespace ferry::cli
