#include "cli/commands.h"

int main(int argc, char** argv) {
  using namespace ferry::cli;
  CLI::App program("Moves running VMs between hosts, and empties hosts for patching.", "ferry");
  program.set_version_flag("--version", "ferry " FERRY_VERSION);
  program.require_subcommand(0, 1);
  add_init_command(program);
  add_store_commands(program);
  return static_cast<int>(run(program, argc, argv));
}
