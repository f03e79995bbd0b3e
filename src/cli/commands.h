#pragma once

#include "cli/command.h"

namespace ferry::cli {

// Each adds a family of commands to the program.
void add_init_command(CLI::App& program);
void add_store_commands(CLI::App& program);

}  // namespace ferry::cli
