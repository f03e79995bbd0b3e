#include "programs/cli/commands/command.h"

#include <fmt/format.h>
#include <unistd.h>
#include <iostream>

#include <filesystem>
#include <map>

#include "base/text.h"
#include "programs/cli/text/format.h"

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

// A command hands a flag that it lacks to its parent, where only the list would obey it.
void refuse_filters_of_a_list(const CLI::App& command) {
  const CLI::App* parent = command.get_parent();
  if (parent == nullptr || parent->get_parent() == nullptr || command.get_name() == "list") return;
  const auto is_list = [](const CLI::App* each) { return each->get_name() == "list"; };
  if (parent->get_subcommands(is_list).empty()) return;
  for (const CLI::Option* option : parent->get_options()) {
    if (option->count() > 0) {
      throw CLI::ValidationError(option->get_name() + " would filter only the list there");
    }
  }
}

// An empty value, as from an unset variable, would lift the restriction that it was to set. And the
// parser drops an argument such as "," as if it had not been given.
void refuse_empty_values(const CLI::App& command) {
  if (command.get_group().empty()) return;  // the shell's completion passes words as they are typed
  for (const CLI::Option* option : command.parse_order()) {
    const auto& values = option->results();
    const bool takes_values = option->get_expected_min() > 0;
    if (takes_values && (values.empty() || std::ranges::count(values, "") > 0)) {
      throw CLI::ValidationError(option->get_name(), "must not be empty");
    }
    // A flag whose value is missing takes the next word, even --dry-run.
    const auto is_flag = [&](const std::string& value) {
      return value.starts_with("--") ||
             (value.starts_with('-') && command.get_option_no_throw(value) != nullptr);
    };
    if (takes_values && !option->get_positional() && std::ranges::any_of(values, is_flag)) {
      throw CLI::ValidationError(option->get_name(), "needs a value, and not another flag");
    }
  }
  if (command.get_parent() != nullptr) refuse_empty_values(*command.get_parent());
}

// The parser would take the next word for the value of `--flag=`.
void refuse_bare_equals(const Words& words) {
  for (const std::string& word : words) {
    if (word == "--") return;
    if (word.starts_with("--") && word.find('=') == word.size() - 1) {
      throw CLI::ValidationError(word.substr(0, word.size() - 1), "must not be empty");
    }
  }
}

}  // namespace

Exit end_list(Client& client) {
  const std::set<std::string>& hosts = client.api().unheard_hosts();
  if (hosts.empty()) return Exit::kOk;
  return complain(Exit::kNotYet,
                  "this may lack guests of hosts that have not been heard since the store was made "
                  "or restored: " +
                      some_of({hosts.begin(), hosts.end()}));
}

Exit complain(Exit code, const std::string& why) {
  std::fflush(stdout);
  fmt::print(stderr, "ferry: {}\n", why);
  return code;
}

void confirm(const std::string& warning, const std::string& name) {
  if (!::isatty(STDIN_FILENO)) throw CommandError{Exit::kUsage, "this can't be undone: add --yes"};
  fmt::print(stderr, "{}Type its name to go on: ", wrapped(warning));
  std::string typed;
  std::getline(std::cin, typed);
  if (typed == name) return;
  throw CommandError{Exit::kUsage, "the name did not match, so nothing was done"};
}

CLI::Validator at_least(double least) {
  const auto check = [least](const std::string& given) {
    double value = 0;
    if (!CLI::detail::lexical_cast(given, value) || !(value >= least)) {
      return fmt::format("'{}' is not a number of at least {}", given, least);
    }
    return value <= UINT32_MAX ? std::string() : fmt::format("'{}' is too large", given);
  };
  return CLI::Validator(check, "");
}

Command Command::add_command(const std::string& name, const std::string& description,
                             Action action) {
  Command command(*app.add_subcommand(name, description), client_);
  if (action) actions()[&command.app] = [=] { return action(command.client_, *command.given_); };
  return command;
}

Command Command::add_command_on(const std::string& kind, const std::string& name,
                                const std::string& description, Action action) {
  Command command = add_command(name, description, std::move(action));
  command.add(kind, "", "id")->required();
  return command;
}

Command Command::add_collection(const Collection& collection) {
  const std::string plural = collection.name + "s";
  const auto list = [=](Client& client, const Json& filters) {
    if (collection.before_list) collection.before_list(client, filters);
    client.print_list(client.api().list("/v1/" + plural, filters.as_object()), collection.heading,
                      collection.row);
    return end_list(client);
  };
  const auto show = [=](Client& client, const Json& given) {
    const Json one = client.api().get(path_of(plural, text(given, "id")));
    client.print(one, collection.show(one));
    return Exit::kOk;
  };
  Command group = add_command(plural, collection.description, list);
  group.app.alias(collection.name);
  // The filters may come before or after the word "list".
  Command twin = group.add_command("list", "List them; the default");
  twin.given_ = group.given_;
  actions()[&twin.app] = actions()[&group.app];
  for (const std::string& filter : collection.filters) {
    const std::string help = filter == "state" ? "Only those in these states, joined by commas"
                                               : "Only those of this " + filter;
    const std::string usage = "--" + filter + " " + in_capitals(filter);
    for (Command* each : {&group, &twin}) each->add(usage, help);
  }
  group.add_command_on(in_capitals(collection.name), "show", "Show one in full", show);
  return group;
}

std::function<void(Json)> Command::setter(const std::string& name, std::string key) const {
  if (key.empty()) key = lower_case(name.substr(name.find_first_not_of('-', name.find(',') + 1)));
  std::ranges::replace(key, '-', '_');
  return [given = given_, key](Json value) { given->as_object()[key] = std::move(value); };
}

void Command::add_count(const std::string& name, const std::string& help, int least) {
  add<int64_t>(name + " N", help)->check(at_least(least));
}

void Command::add_flag(const std::string& name, const std::string& help, const std::string& key,
                       bool value) {
  app.add_flag_callback(name, std::bind_front(setter(name, key), value), help);
}

void Command::add_time(const std::string& name, const std::string& help) {
  const auto parse = [name, set = setter(name, "")](const std::string& text) {
    if (text == "0") return set(0);
    const std::optional<time_t> time = parse_time(text, "%Y-%m-%dT%H:%M:%S%z");
    if (!time) throw CLI::ValidationError(name, "must be a time such as 2027-01-09T22:00:00Z");
    set(*time);
  };
  app.add_option_function<std::string>(name, parse, help)->type_name("TIME");
}

void Command::add_timeout() {
  app.add_option("--timeout", client_.options.timeout_s,
                 "Stop waiting after this, with exit code 5")
      ->type_name("SECONDS")
      ->check(at_least(0));
}

Exit Command::run(int argc, char** argv) {
  try {
    refuse_bare_equals({argv, argv + argc});
    app.parse(argc, argv);
    refuse_filters_of_a_list(chosen(app));
    refuse_empty_values(chosen(app));
  } catch (const CLI::Success& help_or_version) {
    app.exit(help_or_version);
    return Exit::kOk;
  } catch (const CLI::ParseError& error) {
    return complain(Exit::kUsage, fmt::format("{} (see '{} --help')", mistake(app, error),
                                              full_name(chosen(app))));
  }
  const auto action = actions().find(&chosen(app));
  if (action == actions().end()) {
    fmt::print(stderr, "{}", app.help());
    return Exit::kUsage;
  }
  try {
    return action->second();
  } catch (const CommandError& error) {
    // These two codes say that nothing has changed.
    if (client_.has_made_a_change() &&
        (error.code == Exit::kRefused || error.code == Exit::kUsage)) {
      return complain(Exit::kUnreachable, "the change was accepted, but then: " + error.why);
    }
    return complain(error.code, error.why);
  } catch (const std::filesystem::filesystem_error& error) {
    return complain(Exit::kFailed, error.path1().string() + ": " + error.code().message());
  } catch (const std::system_error& error) {  // as from printing to a full disk
    return complain(Exit::kFailed, error.what());
  }
}

}  // namespace ferry::cli
