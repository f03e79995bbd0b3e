#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <string>

#include "programs/cli/exit.h"

namespace ferry::cli {

// Prints `why` on standard error, as one line, and returns `code`.
Exit complain(Exit code, const std::string& why);

// Makes `action` what the program does when `command` is the one chosen.
void on_run(CLI::App& command, std::function<Exit()> action);

// Adds a command whose one argument, passed to `action`, names a HOST, VM, JOB or MIGRATION.
CLI::App& add_command_on(const std::string& kind, CLI::App& parent, const std::string& name,
                         const std::string& description,
                         std::function<Exit(const std::string& id)> action);

// An option that takes a time such as 2027-01-09T22:00:00Z, and gives it in Unix seconds.
void add_time_option(CLI::App& command, const std::string& name, std::function<void(double)> set,
                     const std::string& description);

// Accepts numbers from `least` up.
CLI::Validator at_least(double least);

// Parses, and runs the chosen command's action.
Exit run(CLI::App& program, int argc, char** argv);

}  // namespace ferry::cli
