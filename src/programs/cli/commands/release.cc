#include <fmt/format.h>
#include <fnmatch.h>

#include <set>

#include "programs/cli/commands/commands.h"

namespace ferry::cli {
namespace {

std::set<std::string> hosts_to_release(Api& api, const Json& given) {
  const std::string wanted = text(given, "hosts");
  std::set<std::string> names;
  for (const Json& host : api.list("/v1/hosts", {{"selector", text(given, "selector")}})) {
    if (wanted == "all" || wanted == text(host, "id") || wanted == text(host, "rack")) {
      names.insert(text(host, "id"));
    }
  }
  if (names.empty()) throw CommandError{Exit::kRefused, "no host matches " + wanted};
  return names;
}

// Those that were released before are listed again, so that a repeat gives the same answer.
boost::json::array guests_to_release(Api& api, const Json& given) {
  const std::set<std::string> hosts = hosts_to_release(api, given);
  const std::string pattern = text(given, "domains");
  boost::json::array items;
  for (const Json& vm : api.list("/v1/vms", {})) {
    const std::string state = text(vm, "state");
    const bool has_no_vm =
        (state == "shut_down" || state == "failed" || state == "lost") && !flag(vm, "released");
    if (field(vm, "machine").is_null() || has_no_vm || !hosts.contains(text(vm, "host")) ||
        (!pattern.empty() && ::fnmatch(pattern.c_str(), text(vm, "id").c_str(), 0) != 0)) {
      continue;
    }
    items.push_back(boost::json::object{
        {"host", text(vm, "host")}, {"domain", text(vm, "id")}, {"uid", text(vm, "uid")}});
  }
  return items;
}

void ask_for_release(Api& api, Json& item) {
  try {
    api.post(path_of("vms", text(item, "uid"), "/release"));
  } catch (const CommandError& refusal) {
    if (refusal.code != Exit::kRefused) throw;
    item.as_object()["error"] = refusal.why;
  }
}

void await_release(Client& client, Json& item) {
  while (text(item, "error").empty()) {
    const Json vm = client.wait_for(path_of("vms", text(item, "uid")), [](const Json& now) {
      return !flag(now, "releasing") && text(now, "state") != "unknown";
    });
    if (flag(vm, "released")) return;
    const std::string failure = vm.is_null() ? "deleted meanwhile" : text(vm, "release_failure");
    if (failure.empty()) {
      ask_for_release(client.api(), item);  // its leader has changed
    } else {
      item.as_object()["error"] = "not released: " + failure;
    }
  }
}

Exit release_running(Client& client, const Json& given) {
  const bool is_dry_run = flag(given, "dry_run");
  boost::json::array all = guests_to_release(client.api(), given);
  if (!is_dry_run) {
    for (Json& item : all) ask_for_release(client.api(), item);
    for (Json& item : all) await_release(client, item);
  }
  client.print_list(all, {"HOST", "DOMAIN", "RESULT"}, [&](const Json& item) {
    const std::string done = is_dry_run ? "would be tried" : "released";
    const std::string error = text(item, "error");
    return Row{text(item, "host"), text(item, "domain"), error.empty() ? done : error};
  });
  const auto failures =
      std::ranges::count_if(all, [](const Json& item) { return !text(item, "error").empty(); });
  if (failures == 0) return end_list(client);
  return complain(Exit::kFailed, fmt::format("{} of {} failed", failures, all.size()));
}

}  // namespace

void add_release_command(Command& program) {
  Command command = program.add_command(
      "release", "Leave hosts' running VMs to plain libvirt, with no restart", release_running);
  command.add("HOSTS", "A host, a rack, or all")->required();
  command.add("--selector SELECTOR", "Only hosts whose labels match");
  command.add("--domains PATTERN", "Only domains whose names match, such as 'web-*'");
  command.add_flag("--dry-run", "Only list the domains");
  command.add_timeout();
}

}  // namespace ferry::cli
