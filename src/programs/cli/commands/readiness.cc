#include <fmt/format.h>

#include <map>
#include <set>

#include "programs/cli/commands/commands.h"

namespace ferry::cli {
namespace {

constexpr size_t kMostDetailsShown = 5;

struct Reason {
  bool blocks = false;
  std::string advice;
  std::set<std::string> hosts;
  std::map<std::string, Words> subjects;  // by detail
};

struct Tally {
  std::map<std::string, Reason> reasons;
  std::vector<Row> rows{Row{"HOST", "VM", "REASON", "DETAIL"}};
  std::set<std::string> blocked;
  std::set<std::string> unchecked;
  double vms = 0;

  void add(const Json& host) {
    const std::string id = text(host, "id");
    const Json& readiness = field(host, "readiness");
    if (readiness.is_null()) unchecked.insert(id);  // its leader is older than this report
    vms += number(readiness, "vms");
    for (const Json& finding : items(readiness, "findings")) {
      const std::string code = text(finding, "reason");
      const std::string vm = text(finding, "vm");
      Reason& reason = reasons[code];
      reason.blocks = flag(finding, "blocks");
      reason.advice = text(finding, "advice");
      reason.hosts.insert(id);
      reason.subjects[text(finding, "detail")].push_back(vm.empty() ? id : vm + " on " + id);
      rows.push_back({id, vm, code, text(finding, "detail")});
      if (reason.blocks) blocked.insert(id);
      if (code == "not_checked") unchecked.insert(id);
    }
  }
};

// The commonest details come first.
std::string describe(const std::string& code, const Reason& reason) {
  std::multimap<size_t, std::string, std::greater<>> lines;
  for (const auto& [detail, subjects] : reason.subjects) {
    lines.emplace(subjects.size(), fmt::format("  {}: {}\n", some_of(subjects), detail));
  }
  std::string words =
      fmt::format("{}, on {}{}\n", code, counted(static_cast<double>(reason.hosts.size()), "host"),
                  reason.blocks ? "" : " (blocks no job)");
  size_t shown = 0;
  for (const auto& [count, line] : lines) {
    if (++shown <= kMostDetailsShown) words += line;
  }
  if (shown > kMostDetailsShown) {
    words += fmt::format("  and {} more: see --by-host\n", shown - kMostDetailsShown);
  }
  return words + "  " + reason.advice + "\n\n";
}

Exit show_readiness(Client& client, const Json& given) {
  const boost::json::array hosts = client.api().list("/v1/readiness", without(given, {"by_host"}));
  if (hosts.empty()) return complain(Exit::kFailed, "no host matches");
  Tally tally;
  for (const Json& host : hosts) tally.add(host);
  std::string words;
  if (flag(given, "by_host")) {
    words = table(tally.rows);
  } else {
    for (const auto& [code, reason] : tally.reasons) words += describe(code, reason);
    words += fmt::format("Checked {} on {}. Blocked: {}.\n", counted(tally.vms, "VM"),
                         counted(static_cast<double>(hosts.size()), "host"),
                         counted(static_cast<double>(tally.blocked.size()), "host"));
  }
  client.print(Json(hosts), words);
  if (!tally.blocked.empty()) return Exit::kFailed;
  if (tally.unchecked.empty()) return Exit::kOk;
  const Words unchecked(tally.unchecked.begin(), tally.unchecked.end());
  return complain(Exit::kNotYet, "not all is known of " + some_of(unchecked));
}

}  // namespace

void add_readiness_command(Command& program) {
  Command command = program.add_command(
      "readiness", "Say what would keep hosts from being emptied, and change nothing",
      show_readiness);
  command.add("--cell CELL", "Only this cell's hosts");
  command.add("--rack RACK", "Only this rack's hosts");
  command.add("--selector SELECTOR", "Only hosts whose labels match");
  command.add_flag("--by-host", "List every finding, host by host");
}

}  // namespace ferry::cli
