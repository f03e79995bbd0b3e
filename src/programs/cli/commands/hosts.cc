#include <fmt/format.h>

#include <set>

#include "programs/cli/commands/commands.h"
#include "programs/cli/text/wording.h"
#include "wire/labels.h"

namespace ferry::cli {
namespace {

Row host_row(const Json& host) {
  const size_t unknown = items(host, "unknown_domains").size();
  return {text(host, "id"),
          text(host, "rack"),
          text(host, "state"),
          text(host, "vms") + (unknown > 0 ? fmt::format("+{}?", unknown) : ""),
          memory_text(host, "used_mib"),
          memory_text(host),
          text(host, "migrations_in"),
          text(host, "migrations_out"),
          text(host, "patch_level")};
}

// A silent host may have more than is on record.
std::string guests_text(const Json& host) {
  return counted(number(host, "vms"), "guest") + (flag(host, "reachable") ? "" : " on record");
}

// The host must be reachable. Otherwise it may have rebooted and taken guests since it last said
// that it was safe.
bool is_safe_to_reboot(const Json& host) {
  return flag(host, "safe_to_reboot") && flag(host, "reachable");
}

std::string pools_text(const Json& host) {
  std::string all;
  for (const Json& pool : items(host, "pools")) {
    const std::string trouble = text(pool, "trouble");
    all += (all.empty() ? "" : "; ") + text(pool, "name") + ": " +
           (trouble.empty() ? memory_text(pool, "free_mib") + " free" : trouble);
  }
  return all;
}

std::string unknown_domains_text(const Json& host) {
  Words domains;
  for (const Json& domain : items(host, "unknown_domains")) {
    domains.push_back(fmt::format("{} ({})", text(domain, "name"), memory_text(domain)));
  }
  return fmt::format("{}", fmt::join(domains, ", "));
}

std::string host_details(const Json& host) {
  return details({
      {"Host", text(host, "id")},
      {"State", with_reason(text(host, "state"), host)},
      {"Blocker", text(host, "blocker")},
      {"Reachable", flag(host, "reachable") ? "yes" : "no"},
      {"Safe to reboot", is_safe_to_reboot(host) ? "yes" : "no"},
      {"Rack", text(host, "rack")},
      {"Cell", text(host, "cell")},
      {"Labels", list_text(host, "labels")},
      {"Address", text(host, "address")},
      {"Fallback address", text(host, "fallback_address")},
      {"Guests", text(host, "vms")},
      {"Unknown domains", unknown_domains_text(host)},
      {"Memory", memory_text(host, "used_mib") + " used of " + memory_text(host)},
      {"Pools", pools_text(host)},
      {"Migrations",
       fmt::format("{} in, {} out", number(host, "migrations_in"), number(host, "migrations_out"))},
      {"Hypervisor", text(host, "hypervisor")},
      {"Patch level", text(host, "patch_level")},
      {"Incarnation", text(host, "incarnation")},
  });
}

Exit change(Client& client, const std::string& id, const std::string& verb, const Json& body) {
  const Json host = client.api().post(path_of("hosts", id, "/" + verb), body);
  client.print(host, fmt::format("{}: {}\n", id, with_reason(text(host, "state"), host)));
  if (flag(host, "only_in_store")) {
    complain(Exit::kOk, id + " has yet to save its cordon, so for now only the store has it");
  }
  return Exit::kOk;
}

// Hosts that have never been heard, and whose labels would decide whether the filters take them.
std::set<std::string> undecided_hosts(Api& api, const Json& filters) {
  const std::string selector = text(filters, "selector");
  std::set<std::string> undecided;
  if (selector.empty()) return undecided;
  for (const Json& host : api.list("/v1/hosts", without(filters, {"selector"}))) {
    const std::string boot = text(host, "incarnation");
    if (!boot.empty() && boot != "0") continue;
    const std::string id = text(host, "id"), rack = text(host, "rack"), cell = text(host, "cell");
    if (!wire::selects_unlabelled(selector, {wire::Labels(), id, rack, cell})) undecided.insert(id);
  }
  return undecided;
}

std::string left_out_text(const std::string& host) {
  return host + " is left out: it has never been heard, so its labels are not known";
}

void warn_of_undecided(Client& client, const Json& filters) {
  for (const std::string& host : undecided_hosts(client.api(), filters)) {
    complain(Exit::kOk, left_out_text(host));
  }
}

struct Choice {
  Words hosts;
  Words undecided;
};

// The hosts that a command is for: those that are named, or else all; and of those, the selected.
Choice chosen_hosts(Client& client, const Json& given, const std::string& verb) {
  const Words names = texts(given, "host");
  const bool has_filter = !text(given, "selector").empty() || !text(given, "state").empty();
  if (!has_filter && names.empty()) {
    throw CommandError{Exit::kUsage, "give hosts, --selector or --state"};
  }
  Api& api = client.api();
  // Look every name up first, so that one mistyped name changes no host.
  for (const std::string& name : names) api.get(path_of("hosts", name));
  if (!has_filter) return {names, {}};

  std::set<std::string> failed;
  for (const Json& job : api.list("/v1/jobs", {})) {
    if (!field(job, "ended_at").is_null()) continue;
    for (const Json& failure : items(job, "failures")) failed.insert(text(failure, "host"));
  }
  const auto is_meant = [&](const std::string& id) {
    const bool is_named = names.empty() || std::ranges::count(names, id) > 0;
    return is_named && (verb != "retry" || failed.contains(id));
  };
  const Query filters = without(given, {"host", "reason"});
  // In this order, a host that is first heard meanwhile is not missed.
  std::set<std::string> undecided = undecided_hosts(api, filters);
  Choice chosen;
  for (const Json& host : api.list("/v1/hosts", filters)) {
    undecided.erase(text(host, "id"));
    if (is_meant(text(host, "id"))) chosen.hosts.push_back(text(host, "id"));
  }
  std::ranges::copy_if(undecided, std::back_inserter(chosen.undecided), is_meant);
  if (chosen.hosts.empty() && chosen.undecided.empty()) {
    throw CommandError{Exit::kRefused, "that selects no host to " + verb};
  }
  return chosen;
}

// One host's refusal does not hold up the others.
Exit change_all(const std::string& verb, Client& client, const Json& given) {
  const auto [hosts, undecided] = chosen_hosts(client, given, verb);
  for (const std::string& host : undecided) {
    complain(Exit::kRefused,
             left_out_text(host) + fmt::format(". To {} it, give its name alone", verb));
  }
  size_t refusals = 0;
  bool is_unsure = false;
  for (const std::string& host : hosts) {
    try {
      change(client, host, verb, without(given, {"host", "selector", "state"}));
    } catch (const CommandError& error) {
      if (error.code != Exit::kRefused && !error.was_answered) throw;
      is_unsure |= error.was_answered;
      complain(error.code, error.why);
      ++refusals;
    }
  }
  if (is_unsure) return Exit::kUnreachable;
  if (refusals == 0 && undecided.empty()) return Exit::kOk;
  return refusals == hosts.size() ? Exit::kRefused : Exit::kFailed;
}

void add_change_commands(Command& hosts) {
  const auto add = [&](const std::string& verb, const std::string& description) {
    Command command = hosts.add_command(verb, description, std::bind_front(change_all, verb));
    command.add<Words>("HOST", "The hosts")->delimiter(',');
    command.add("--selector SELECTOR", "Such as rack=r1 or cell=east");
    command.add("--state STATE", "Those in these states");
    return command;
  };
  add("cordon", "Place no new guests on these hosts, even after a reboot")
      .add("--reason TEXT", "Shown with each of them");
  add("uncordon", "Put these hosts back in service");
  add("retry", "Have the rolling job patch these failed hosts again");
  add("skip", "Have the rolling job go on without these hosts");
  add("patched", "Tell the rolling job that these hosts' patch is done");
}

Exit check_safe_to_reboot(Client& client, const Json& given) {
  const std::string id = text(given, "id");
  const std::string path = path_of("hosts", id);
  Json host = flag(given, "wait") ? client.get_patiently(path) : client.api().get(path);
  if (flag(given, "wait")) host = client.wait_for(path, is_safe_to_reboot);
  if (is_safe_to_reboot(host)) {
    client.print(host, id + " is safe to reboot.\n");
    return Exit::kOk;
  }
  const std::string state = text(host, "state");
  const bool is_undrained = state == "in_service" || state == "cordoned";
  const std::string blocker = text(host, "blocker");
  // Such as a hold on its reboot.
  const bool empty_waits =
      state == "draining" && number(host, "vms") == 0 && !text(host, "reason").empty();
  const std::string advice = !blocker.empty()      ? " " + blocker + "."
                             : empty_waits         ? " Reason: " + text(host, "reason") + "."
                             : is_undrained        ? " Run 'ferry evacuate " + id + "'."
                             : state == "patching" ? " Its roll is busy with it."
                                                   : "";
  client.print(
      host,
      fmt::format(
          "{} is NOT safe to reboot: {}, with {} and {}.{}\n", id, state, guests_text(host),
          counted(number(host, "migrations_in") + number(host, "migrations_out"), "migration"),
          advice));
  return Exit::kNotYet;
}

Exit declare_dead(Client& client, const Json& given) {
  const std::string id = text(given, "id");
  const Json host = client.api().get(path_of("hosts", id));
  const std::string warning = fmt::format(
      "{} is {}, with {}. Declaring it dead loses, for good, every guest that depends on its "
      "memory.",
      id, text(host, "state"), guests_text(host));
  if (!flag(given, "yes")) confirm(warning, id);
  // Name the boot that the operator looked at, so that a retry can't declare a later boot dead.
  boost::json::object body;
  if (const auto boot = text(host, "incarnation"); !boot.empty()) body["incarnation"] = boot;
  return change(client, id, "declare-dead", body);
}

}  // namespace

void add_host_commands(Command& program) {
  Command hosts = program.add_collection(
      {"host",
       "List hosts, and take them in and out of service",
       {"state", "rack", "cell", "selector"},
       {"HOST", "RACK", "STATE", "GUESTS", "USED", "MEMORY", "IN", "OUT", "PATCH"},
       host_row,
       host_details,
       warn_of_undecided});
  add_change_commands(hosts);
  Command safe = hosts.add_command_on(
      "HOST", "safe-to-reboot", "Succeed only if the host's agent says that no VM needs the host",
      check_safe_to_reboot);
  safe.add_flag("--wait", "Wait until it is");
  safe.add_timeout();
  hosts.add_command_on("HOST", "declare-dead", "Swear that its memory is gone", declare_dead)
      .add_flag("--yes", "Don't ask first");
}

}  // namespace ferry::cli
