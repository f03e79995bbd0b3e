#include "programs/cli/commands/commands.h"

namespace ferry::cli {

CLI::App& add_collection(CLI::App& program, Client& client, const Collection& collection) {
  const std::string plural = collection.name + "s";
  auto& group = *program.add_subcommand(plural, collection.description)->alias(collection.name);
  const auto query = std::make_shared<Query>();
  for (auto* command : {&group, group.add_subcommand("list", "List them; the default")}) {
    for (const auto& filter : collection.filters) {
      const std::string help = filter == "state" ? "Only those in these states, joined by commas"
                                                 : "Only those of this " + filter;
      command->add_option("--" + filter, (*query)[filter], help)->type_name(in_capitals(filter));
    }
    on_run(*command, [=, &client] {
      client.print_list(client.api().list("/v1/" + plural, *query), collection.heading,
                        collection.row);
      return Exit::kOk;
    });
  }
  add_command_on(in_capitals(collection.name), group, "show", "Show one in full",
                 [=, &client](const std::string& id) {
                   const Json one = client.api().get(path_of(plural, id));
                   client.print(one, collection.show(one));
                   return Exit::kOk;
                 });
  return group;
}

void add_timeout_flag(CLI::App& command, Client& client) {
  command
      .add_option("--timeout", client.options.timeout_s,
                  "Stop waiting after this, with exit code 5")
      ->type_name("SECONDS")
      ->check(at_least(0));
}

}  // namespace ferry::cli
