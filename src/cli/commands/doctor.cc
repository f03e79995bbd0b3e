#include <fmt/format.h>

#include "cli/commands/commands.h"
#include "cli/config_file.h"
#include "cli/setup/checkup.h"

namespace ferry::cli {
namespace {

struct DoctorOptions {
  std::string agent_config;
  std::vector<std::string> tls_dirs;
};

constexpr const char* kUsualAgentConfig = "/etc/ferry/agent.toml";

std::vector<Finding> examine(Client& client, DoctorOptions options) {
  if (options.agent_config.empty() && std::filesystem::exists(kUsualAgentConfig)) {
    options.agent_config = kUsualAgentConfig;
  }
  ConfigFile agent;
  if (!options.agent_config.empty()) {
    const auto loaded = ConfigFile::load(options.agent_config);
    if (!loaded) throw CommandError{Exit::kUsage, loaded.error()};
    agent = *loaded;
  }

  std::vector findings{check_userfaultfd(), check_huge_pages(agent.text("huge-dir")),
                       check_open_files(), check_tasks()};
  if (!agent.text("memory-mib").empty()) findings.push_back(check_memory(agent.text("memory-mib")));
  if (!agent.text("tls-dir").empty()) options.tls_dirs.push_back(agent.text("tls-dir"));
  for (const auto& folder : options.tls_dirs) findings.push_back(check_certificate(folder));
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
  return findings;
}

Exit report(Client& client, const std::vector<Finding>& findings) {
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

void add_doctor_command(CLI::App& program, Client& client) {
  auto& command = *program.add_subcommand("doctor", "Check that this machine is fit to take part");
  const auto options = std::make_shared<DoctorOptions>();
  command
      .add_option("--agent-config", options->agent_config,
                  fmt::format("An agent's; by default {}, if it exists", kUsualAgentConfig))
      ->type_name("FILE");
  command.add_option("--tls-dir", options->tls_dirs, "More certificates to check")
      ->type_name("DIR");
  on_run(command, [&client, options] { return report(client, examine(client, *options)); });
}

}  // namespace ferry::cli
