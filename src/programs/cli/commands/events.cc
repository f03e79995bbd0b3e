#include <fmt/format.h>

#include "programs/cli/commands/commands.h"
#include "programs/cli/text/wording.h"

namespace ferry::cli {
namespace {

struct EventsOptions {
  Query filters;
  int last = 50;
  bool follow = false;
};

Exit show_events(Client& client, const EventsOptions& options) {
  const auto print = [&](const Json& event) {
    fmt::print("{}", client.wants_json() ? to_string(event) + "\n" : event_line(event));
    if (std::fflush(stdout) != 0) throw CommandError{Exit::kFailed, "can't write the events"};
  };
  Query query = options.filters;
  query["limit"] = std::to_string(options.last);
  const Json recent = client.api().get("/v1/events", query);
  query = options.filters;
  query["after"] = "start";
  for (const auto& event : items(recent, "items")) {
    print(event);
    query["after"] = text(event, "id");
  }
  if (!options.follow) return Exit::kOk;
  client.api().follow_events(query, print, [](const std::string& why) {
    complain(Exit::kUnreachable, "still trying; no controller could answer: " + why);
  });
}

}  // namespace

void add_events_command(CLI::App& program, Client& client) {
  auto& command = *program.add_subcommand("events", "Show what has happened, oldest first");
  const auto options = std::make_shared<EventsOptions>();
  command.add_flag("-f,--follow", options->follow, "Go on showing them as they happen");
  command.add_option("-n,--last", options->last, "How many past ones")
      ->type_name("N")
      ->check(CLI::Range(1, 10000).description(""))
      ->capture_default_str();
  command.add_option("--kind", options->filters["kind"], "audit is who asked for what")
      ->type_name("KIND")
      ->check(CLI::IsMember({"leader", "host", "vm", "migration", "job", "audit"}));
  for (const std::string about : {"host", "vm", "job", "migration"}) {
    command.add_option("--" + about, options->filters[about], "Only those about this " + about)
        ->type_name(in_capitals(about));
  }
  on_run(command, [&client, options] { return show_events(client, *options); });
}

}  // namespace ferry::cli
