#include <fmt/format.h>

#include <map>
#include <set>

#include "programs/cli/commands/commands.h"
#include "programs/cli/config_file.h"
#include "programs/cli/setup/checkup.h"

namespace ferry::cli {
namespace {

constexpr const char* kUsualAgentConfig = "/etc/ferry/agent.toml";

// The peers' addresses, by name. Unless the operator chose them, there is one from each rack of our
// cell.
std::map<std::string, std::string> peer_addresses(Client& client, const Words& peers,
                                                  const ConfigFile& agent) {
  std::map<std::string, std::string> addresses;
  for (const std::string& peer : peers) {
    const bool is_address = peer.find(':') != std::string::npos;
    addresses[peer] = is_address ? peer : text(client.api().get(path_of("hosts", peer)), "address");
  }
  if (!peers.empty() || !client.is_configured()) return addresses;
  const std::string cell = agent.text("cell").empty() ? "default" : agent.text("cell");
  std::set<std::string> racks;
  for (const Json& host : client.api().list("/v1/hosts", {{"cell", cell}})) {
    if (!flag(host, "reachable") || text(host, "address") == agent.text("listen")) continue;
    if (racks.insert(text(host, "rack")).second)
      addresses[text(host, "id")] = text(host, "address");
  }
  return addresses;
}

void check_peers(Client& client, const Words& peers, const ConfigFile& agent,
                 std::vector<Finding>& findings) try {
  for (const auto& [name, address] : peer_addresses(client, peers, agent)) {
    findings.push_back(check_peer(name, address, agent.text("tls-dir")));
  }
} catch (const CommandError& error) {
  const auto verdict = peers.empty() ? Finding::kWarning : Finding::kFailed;
  findings.push_back({verdict, "peer", "can't look up other hosts: " + error.why});
}

// If this machine reaches some of a kind, the fault is likely at the other end. A roll's health
// command relies on this, or one dead controller would fail every host.
void excuse_if_another_answers(std::vector<Finding>& findings, std::string_view check) {
  const auto answers = [&](const Finding& one) {
    return one.check == check && one.verdict == Finding::kOk;
  };
  if (std::ranges::none_of(findings, answers)) return;
  for (Finding& one : findings) {
    if (one.check == check && one.verdict == Finding::kFailed) one.verdict = Finding::kWarning;
  }
}

std::vector<Finding> examine(Client& client, const Json& given) {
  std::string config = text(given, "agent_config");
  if (config.empty() && std::filesystem::exists(kUsualAgentConfig)) config = kUsualAgentConfig;
  const ConfigFile agent = config.empty() ? ConfigFile() : ConfigFile::load(config);
  const Words peers = texts(given, "peer");
  Words tls_dirs = texts(given, "tls_dir");

  std::vector findings{check_userfaultfd(), check_huge_pages(agent.text("huge-dir")),
                       check_open_files(), check_tasks()};
  if (!agent.text("memory-mib").empty() && agent.text("overcommit") != "true") {
    findings.push_back(check_memory(agent.text("memory-mib")));
  }
  if (!agent.list("vm-folders").empty()) findings.push_back(check_real_vms(agent));
  if (!agent.text("tls-dir").empty()) tls_dirs.push_back(agent.text("tls-dir"));
  for (const auto& folder : tls_dirs) findings.push_back(check_certificate(folder));
  for (const auto& addresses : agent.list("controllers")) {
    for (const auto& address : CLI::detail::split(addresses, ',')) {
      findings.push_back(check_agent_port(address, agent.text("tls-dir")));
    }
  }
  if (client.is_configured()) {
    for (const auto& url : client.api().settings().controllers) {
      findings.push_back(check_api(client.api(), url));
    }
  }
  if (!agent.text("tls-dir").empty()) {
    check_peers(client, peers, agent, findings);
  } else if (!peers.empty()) {
    throw CommandError{Exit::kUsage, "--peer needs a host's certificate: give --agent-config"};
  }
  excuse_if_another_answers(findings, "controller");
  excuse_if_another_answers(findings, "API");
  if (peers.empty()) excuse_if_another_answers(findings, "peer");
  return findings;
}

Exit report(Client& client, const Json& given) {
  const std::vector<Finding> findings = examine(client, given);
  constexpr std::array kWords{"ok", "warning", "FAILED"};
  constexpr std::array kKeys{"ok", "warning", "failed"};
  std::vector<Row> rows;
  boost::json::array list;
  for (const auto& [verdict, check, detail] : findings) {
    rows.push_back({kWords[verdict], check, detail});
    list.push_back({{"result", kKeys[verdict]}, {"check", check}, {"detail", detail}});
  }
  client.print(list, table(rows));
  return std::ranges::count(findings, Finding::kFailed, &Finding::verdict) > 0 ? Exit::kFailed
                                                                               : Exit::kOk;
}

}  // namespace

void add_doctor_command(Command& program) {
  Command doctor =
      program.add_command("doctor", "Check that this machine is fit to take part", report);
  doctor.add(
      "--agent-config FILE",
      fmt::format("An agent's configuration; by default {}, if it exists", kUsualAgentConfig));
  doctor.add<Words>("--tls-dir DIR", "More certificates to check");
  doctor.add<Words>("--peer HOST|IP:PORT",
                    "Hosts to test the path to; by default one in each rack");
}

}  // namespace ferry::cli
