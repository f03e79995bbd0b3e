#include <fmt/format.h>

#include <set>

#include "base/files.h"
#include "base/ids.h"
#include "programs/cli/commands/commands.h"
#include "programs/cli/setup/fleet_folder.h"

namespace ferry::cli {
namespace {

struct InitOptions {
  std::string folder;
  std::vector<std::string> hosts;
  std::string hosts_file;
  std::vector<std::string> controllers;
  std::vector<std::string> store_members;
  FleetMembers members;
};

Result<std::vector<std::string>> host_names(const InitOptions& options) {
  std::set<std::string> names(options.hosts.begin(), options.hosts.end());
  if (!options.hosts_file.empty()) {
    const auto text = read_file(options.hosts_file == "-" ? "/dev/stdin" : options.hosts_file);
    if (!text) return fail(text.error());
    // Only the first column is read, so the controllers' hosts file can be given as it is.
    std::istringstream lines(*text);
    for (std::string line; std::getline(lines, line);) {
      std::istringstream words(line.substr(0, line.find('#')));
      if (std::string name; words >> name) names.insert(name);
    }
  }
  for (const auto& name : names) {
    if (is_valid_name(name)) continue;
    return fail(fmt::format("'{}' is not a name: use up to {} letters, digits, '-', '_' and '.'",
                            name, kMaxNameBytes));
  }
  return std::vector(names.begin(), names.end());
}

Exit init(InitOptions options) {
  const auto hosts = host_names(options);
  if (!hosts) return complain(Exit::kUsage, hosts.error());
  const auto controllers = parse_servers(options.controllers, kApiPort);
  if (!controllers) return complain(Exit::kUsage, controllers.error());
  const auto store_members = parse_servers(options.store_members, kStorePort);
  if (!store_members) return complain(Exit::kUsage, store_members.error());
  options.members.hosts = *hosts;
  options.members.controllers = *controllers;
  options.members.store_members = *store_members;

  const auto issued = fill_fleet_folder(options.folder, options.members);
  if (!issued) return complain(Exit::kFailed, issued.error());
  const size_t named = hosts->size() + controllers->size() + store_members->size();
  fmt::print("Certificates in {}: {} new, {} kept.\n", options.folder, *issued, named - *issued);
  return Exit::kOk;
}

}  // namespace

void add_init_command(CLI::App& program) {
  auto& command =
      *program.add_subcommand("init", "Make a fleet's certificates and tokens, or add to them");
  const auto options = std::make_shared<InitOptions>();
  command.add_option("folder", options->folder, "Where they are kept")->required();
  command.add_option("--host", options->hosts, "Hosts")->type_name("NAME")->delimiter(',');
  command
      .add_option("--hosts-file", options->hosts_file, "Hosts, one to a line; - reads the input")
      ->type_name("FILE");
  command.add_option("--controller", options->controllers, "Controllers, with their API's port")
      ->type_name("NAME=ADDRESS[:PORT]");
  command.add_option("--store", options->store_members, "Store members")->type_name("NAME=ADDRESS");
  command.add_option("--days", options->members.lifetime_days, "How long new certificates last")
      ->check(CLI::Range(1, 7300))
      ->capture_default_str();
  command.add_flag("--renew", options->members.renew, "Replace the named members' certificates");
  on_run(command, [options] { return init(*options); });
}

}  // namespace ferry::cli
