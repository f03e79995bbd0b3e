#include "programs/cli/commands/commands.h"

namespace ferry::cli {
namespace {

void add_client_flags(CLI::App& program, ClientOptions& options) {
  program.add_option("-o,--output", options.output, "How to print answers")
      ->type_name("FORMAT")
      ->check(CLI::IsMember({"table", "json"}));
  program.add_option("--config", options.config, "The next three, as a TOML file")
      ->type_name("FILE")
      ->envname("FERRY_CONFIG");
  program.add_option("--controller", options.controllers, "Controllers, joined by commas")
      ->type_name("ADDRESS")
      ->delimiter(',')
      ->allow_extra_args(false);
  program.add_option("--ca-file", options.ca_file, "The fleet's ca.pem")->type_name("FILE");
  program.add_option("--token-file", options.token_file, "Or set FERRY_TOKEN")->type_name("FILE");
  program.add_option("--retry-for", options.retry_for_s, "How long to look for a controller")
      ->type_name("SECONDS")
      ->check(at_least(0))
      ->capture_default_str();
}

Exit run_program(int argc, char** argv) {
  Client client;
  CLI::App program("Moves running VMs between hosts, and empties hosts for patching.", "ferry");
  program.set_version_flag("--version", "ferry " FERRY_VERSION);
  // Subcommands inherit these settings: at most one at each level, and global flags in any
  // position.
  program.require_subcommand(0, 1)->fallthrough();
  add_client_flags(program, client.options);

  Command root(program, client);
  add_status_command(root);
  add_submit_commands(root);
  add_job_commands(root);
  add_migration_commands(root);
  add_host_commands(root);
  add_vm_commands(root);
  add_enrol_commands(root);
  add_readiness_command(root);
  add_release_command(root);
  add_events_command(root);
  add_doctor_command(root);
  add_plan_commands(root);
  add_key_commands(root);
  add_complete_command(root);

  const Exit code = root.run(argc, argv);
  if (std::fflush(stdout) != 0) return complain(Exit::kFailed, "can't write the answer");
  return code;
}

}  // namespace
}  // namespace ferry::cli

int main(int argc, char** argv) { return static_cast<int>(ferry::cli::run_program(argc, argv)); }
