#include "cli/command.h"

#include <fmt/format.h>

#include <filesystem>
#include <map>

namespace ferry::cli {
namespace {

std::map<const CLI::App*, std::function<Exit()>>& actions() {
  static std::map<const CLI::App*, std::function<Exit()>> by_command;
  return by_command;
}

const CLI::App& chosen(const CLI::App& command) {
  const auto next = command.get_subcommands();
  return next.empty() ? command : chosen(*next.front());
}

std::string full_name(const CLI::App& command) {
  const CLI::App* parent = command.get_parent();
  return (parent != nullptr ? full_name(*parent) + " " : "") + command.get_name();
}

}  // namespace

Exit complain(Exit code, const std::string& why) {
  std::fflush(stdout);
  fmt::print(stderr, "ferry: {}\n", why);
  return code;
}

void on_run(CLI::App& command, std::function<Exit()> action) {
  actions()[&command] = std::move(action);
}

Exit run(CLI::App& program, int argc, char** argv) {
  try {
    program.parse(argc, argv);
  } catch (const CLI::Success& help_or_version) {
    program.exit(help_or_version);
    return Exit::kOk;
  } catch (const CLI::ParseError& error) {
    return complain(Exit::kUsage,
                    fmt::format("{} (see '{} --help')", error.what(), full_name(chosen(program))));
  }
  const auto action = actions().find(&chosen(program));
  if (action == actions().end()) {
    fmt::print(stderr, "{}", program.help());
    return Exit::kUsage;
  }
  try {
    return action->second();
  } catch (const std::filesystem::filesystem_error& error) {
    return complain(Exit::kFailed, error.path1().string() + ": " + error.code().message());
  }
}

}  // namespace ferry::cli
