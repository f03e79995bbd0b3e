#include <fmt/format.h>

#include "programs/cli/commands/commands.h"

namespace ferry::cli {
namespace {

// Asks the controllers for the names that could follow an option. Its type, such as HOST, says
// which kind; for a positional argument, its name does.
std::vector<std::string> values_for(const CLI::Option& option, Client& client) {
  static const std::map<std::string, std::string> collections{
      {"HOST", "hosts"}, {"VM", "vms"}, {"JOB", "jobs"}, {"MIGRATION", "migrations"}};
  const std::string kind = option.nonpositional() ? option.get_type_name() : option.get_name();
  if (const size_t brace = kind.find('{'); brace != std::string::npos) {
    return CLI::detail::split(kind.substr(brace + 1, kind.find('}') - brace - 1), ',');
  }
  std::vector<std::string> values;
  if (!collections.contains(kind) || !client.is_configured()) return values;
  client.options.retry_for_s = 0;
  for (const auto& one : client.api().list("/v1/" + collections.at(kind), {})) {
    values.push_back(text(one, "id"));
  }
  return values;
}

std::vector<std::string> candidates(const CLI::App& program, Client& client,
                                    const std::vector<std::string>& words) {
  const CLI::App* command = &program;
  const CLI::Option* wants_value = nullptr;
  for (size_t index = 0; index + 1 < words.size(); ++index) {
    const auto& word = words[index];
    if (std::exchange(wants_value, nullptr) != nullptr) continue;
    for (const auto* owner : {&program, command}) {
      const auto* option = word.starts_with('-') ? owner->get_option_no_throw(word) : nullptr;
      if (option != nullptr && option->get_items_expected_min() > 0) wants_value = option;
    }
    const auto next =
        command->get_subcommands([&](const CLI::App* any) { return any->check_name(word); });
    if (!next.empty()) command = next.front();
  }
  if (wants_value != nullptr) return values_for(*wants_value, client);

  std::vector<std::string> found;
  if (words.back().starts_with('-')) {
    for (const auto* owner : {&program, command}) {
      for (const auto* option : owner->get_options()) {
        for (const auto& name : option->get_lnames()) found.push_back("--" + name);
      }
    }
    return found;
  }
  for (const auto* option : command->get_options()) {
    if (option->get_positional()) return values_for(*option, client);
  }
  for (const auto* next : command->get_subcommands({})) {
    if (!next->get_group().empty()) found.push_back(next->get_name());
  }
  return found;
}

}  // namespace

// For the shells' scripts in deploy/completion: `ferry complete -- WORD...` prints what the last
// word could become.
void add_complete_command(Command& program) {
  Command command =
      program.add_command("complete", "", [&program](Client& client, const Json& given) {
        const Words words = texts(given, "words");
        const auto all = candidates(program.app, client, words);
        for (const auto& candidate : std::set(all.begin(), all.end())) {
          if (candidate.starts_with(words.back())) fmt::print("{}\n", candidate);
        }
        return Exit::kOk;
      });
  command.app.group("");
  command.add<Words>("words", "")->required();
}

}  // namespace ferry::cli
