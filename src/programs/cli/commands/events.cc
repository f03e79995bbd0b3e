#include <fmt/format.h>

#include "programs/cli/commands/commands.h"
#include "programs/cli/text/wording.h"

namespace ferry::cli {
namespace {

Exit show_events(Client& client, const Json& given) {
  const auto print = [&](const Json& event) {
    fmt::print("{}", client.wants_json() ? to_string(event) + "\n" : event_line(event));
    if (std::fflush(stdout) != 0) throw CommandError{Exit::kFailed, "can't write the events"};
  };
  const Query past = without(given, {"follow"});
  const Json recent = flag(given, "follow") ? client.get_patiently("/v1/events", past)
                                            : client.api().get("/v1/events", past);
  Query query = without(given, {"limit"});
  query["after"] = "start";
  for (const auto& event : items(recent, "items")) {
    print(event);
    query["after"] = text(event, "id");
  }
  if (!flag(given, "follow")) return Exit::kOk;
  client.api().follow_events(query, print, [](const std::string& why) {
    complain(Exit::kUnreachable, "still trying; no controller could answer: " + why);
  });
}

}  // namespace

void add_events_command(Command& program) {
  Command events =
      program.add_command("events", "Show what has happened, oldest first", show_events);
  events.add_flag("-f,--follow", "Go on showing them as they happen");
  events.add<int>("-n,--last N", "How many past ones", "limit")
      ->check(CLI::Range(1, 10000).description(""))
      ->default_val(50);
  events.add("--kind KIND", "audit is who asked for what")
      ->check(CLI::IsMember(
          {"concern", "leader", "host", "vm", "migration", "job", "notice", "audit"}));
  for (const std::string about : {"host", "vm", "job", "migration"}) {
    events.add("--" + about + " " + in_capitals(about), "Only those about this " + about);
  }
}

}  // namespace ferry::cli
