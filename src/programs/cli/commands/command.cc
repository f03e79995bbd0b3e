#include "programs/cli/commands/command.h"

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

// Report an unknown argument first, since a typing mistake probably caused any other error too.
std::string mistake(const CLI::App& program, const CLI::ParseError& error) {
  const auto unused = program.remaining(true);
  if (unused.empty()) return error.what();
  const bool has_commands = !chosen(program).get_subcommands({}).empty();
  const char* kind = unused.front().starts_with('-') ? "unknown flag"
                     : has_commands                  ? "unknown command"
                                                     : "unexpected argument";
  return fmt::format("{} '{}'", kind, unused.front());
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

CLI::App& add_command_on(const std::string& kind, CLI::App& parent, const std::string& name,
                         const std::string& description,
                         std::function<Exit(const std::string& id)> action) {
  auto& command = *parent.add_subcommand(name, description);
  const auto id = std::make_shared<std::string>();
  command.add_option(kind, *id)->required()->type_name("")->check(
      [](const std::string& given) { return given.empty() ? "must not be empty" : ""; });
  on_run(command, [id, action] { return action(*id); });
  return command;
}

void add_time_option(CLI::App& command, const std::string& name, std::function<void(double)> set,
                     const std::string& description) {
  const auto parse = [name, set = std::move(set)](const std::string& text) {
    std::tm time{};
    const char* end = ::strptime(text.c_str(), "%Y-%m-%dT%H:%M:%S%z", &time);
    if (end == nullptr || *end != '\0') {
      throw CLI::ValidationError(name, "must be a time such as 2027-01-09T22:00:00Z");
    }
    const long offset_s = time.tm_gmtoff;
    set(static_cast<double>(::timegm(&time) - offset_s));
  };
  command.add_option_function<std::string>(name, parse, description)->type_name("TIME");
}

CLI::Validator at_least(double least) {
  const auto check = [least](const std::string& given) {
    double value = 0;
    if (CLI::detail::lexical_cast(given, value) && value >= least) return std::string();
    return fmt::format("'{}' is not a number of at least {}", given, least);
  };
  return CLI::Validator(check, "");
}

Exit run(CLI::App& program, int argc, char** argv) {
  try {
    program.parse(argc, argv);
  } catch (const CLI::Success& help_or_version) {
    program.exit(help_or_version);
    return Exit::kOk;
  } catch (const CLI::ParseError& error) {
    return complain(Exit::kUsage, fmt::format("{} (see '{} --help')", mistake(program, error),
                                              full_name(chosen(program))));
  }
  const auto action = actions().find(&chosen(program));
  if (action == actions().end()) {
    fmt::print(stderr, "{}", program.help());
    return Exit::kUsage;
  }
  try {
    return action->second();
  } catch (const CommandError& error) {
    return complain(error.code, error.why);
  } catch (const std::filesystem::filesystem_error& error) {
    return complain(Exit::kFailed, error.path1().string() + ": " + error.code().message());
  }
}

}  // namespace ferry::cli
