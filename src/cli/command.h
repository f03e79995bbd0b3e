#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <string>

namespace ferry::cli {

// The exit codes are a contract with scripts; docs/cli.md lists them.
enum class Exit {
  kOk = 0,
  kFailed = 1,       // it was tried, and the answer or the outcome is bad
  kUsage = 2,        // the command line or the configuration is wrong; nothing was tried
  kUnreachable = 3,  // no controller answered: a change may or may not have been made
  kRefused = 4,      // a controller refused the request, and nothing changed
  kNotYet = 5,       // still under way, or not yet true
};

// Says why on standard error, as one line, and hands the code back.
Exit complain(Exit code, const std::string& why);

// Makes `action` what the program does when `command` is the one chosen.
void on_run(CLI::App& command, std::function<Exit()> action);

// Parses, and runs the chosen command's action.
Exit run(CLI::App& program, int argc, char** argv);

}  // namespace ferry::cli
