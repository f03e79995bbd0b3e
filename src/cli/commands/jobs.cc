#include <fmt/format.h>

#include "cli/commands/commands.h"
#include "cli/commands/watch.h"
#include "cli/text/wording.h"

namespace ferry::cli {
namespace {

Row job_row(const Json& job) {
  const Json& vms = field(job, "vms");
  return {text(job, "id"),
          text(job, "state"),
          fmt::format("{}/{}", number(vms, "moved"), number(vms, "total")),
          text(vms, "lost"),
          text(job, "created_by"),
          time_text(number(job, "created_at")),
          job_target(job)};
}

std::string job_details(const Json& job) {
  const std::string waiting = guests_by_reason("WAITING", items(job, "waiting"));
  return details({
             {"Job", text(job, "id")},
             {"Request", job_target(job)},
             {"State", with_reason(text(job, "state"), job)},
             {"Progress", bar(fraction_done(job), 20) + " " + job_progress(job)},
             {"Moving now", text(field(job, "vms"), "moving")},
             {"Moved", bytes_text(number(job, "bytes_done")) + " of " +
                           bytes_text(number(job, "bytes_total"))},
             {"Stall in total", stall_text(job)},
             {"Asked for by", text(job, "created_by")},
             {"Started", time_text(number(job, "created_at"))},
             {"Ended", time_text(number(job, "ended_at"))},
         }) +
         (waiting.empty() ? "" : "\n" + waiting);
}

}  // namespace

void add_job_commands(CLI::App& program, Client& client) {
  auto& jobs = add_collection(program, client,
                              {"job",
                               "List, watch, pause and cancel jobs",
                               {"state"},
                               {"JOB", "STATE", "MOVED", "LOST", "BY", "STARTED", "REQUEST"},
                               job_row,
                               job_details});
  auto& watch = add_command_on("JOB", jobs, "watch", "Show its progress until it ends",
                               [&client](const auto& id) {
                                 client.api().get(path_of("jobs", id));
                                 return watch_job(client, id);
                               });
  add_timeout_flag(watch, client);

  const auto add_change = [&](const std::string& verb, const std::string& description) {
    add_command_on("JOB", jobs, verb, description, [&client, verb](const auto& id) {
      const Json job = client.api().post(path_of("jobs", id, "/" + verb));
      client.print(job, fmt::format("{}: {}\n", id, text(job, "state")));
      return Exit::kOk;
    });
  };
  add_change("pause", "Start no more moves");
  add_change("resume", "Undo a pause");
  add_change("cancel", "Abort moves before handover, let the others finish, and end");
}

}  // namespace ferry::cli
