#include <fmt/format.h>

#include "programs/cli/commands/commands.h"
#include "programs/cli/commands/watch.h"
#include "programs/cli/text/wording.h"

namespace ferry::cli {
namespace {

Row job_row(const Json& job) {
  const Json& vms = field(job, "vms");
  return {text(job, "id"),
          job_state(job),
          fmt::format("{}/{}", number(vms, "moved"), number(vms, "total")),
          text(vms, "lost"),
          text(job, "created_by"),
          time_text(number(job, "created_at")),
          job_target(job)};
}

std::string failures_table(const Json& job) {
  std::vector<Row> rows{{"FAILED HOST", "SKIPPED", "WHY"}};
  for (const auto& failure : items(job, "failures")) {
    rows.push_back(
        {text(failure, "host"), flag(failure, "skipped") ? "yes" : "no", text(failure, "reason")});
  }
  return rows.size() > 1 ? "\n" + table(rows) : "";
}

void add_change_command(CLI::App& jobs, Client& client) {
  const auto change = std::make_shared<boost::json::object>();
  auto& command = add_command_on(
      "JOB", jobs, "change", "Change its limits; 0 lifts one", [&client, change](const auto& id) {
        const Json job = client.api().post(path_of("jobs", id, "/change"), *change);
        client.print(job, fmt::format("{}: changed\n", id));
        return Exit::kOk;
      });
  const auto setter = [change](std::string flag) {
    std::ranges::replace(flag, '-', '_');
    return [change, key = flag.substr(2)](auto value) { (*change)[key] = value; };
  };
  for (const char* flag :
       {"--max-in-flight", "--max-per-host", "--max-per-rack", "--max-hosts-down", "--soak-s"}) {
    command.add_option_function<uint32_t>(flag, setter(flag), "As when it was submitted")
        ->type_name("N");
  }
  command
      .add_option_function<uint32_t>("--bandwidth-mbit", setter("--bandwidth-mbit"),
                                     "Also for the moves in flight")
      ->type_name("N");
  add_time_option(command, "--not-before", setter("--not-before"), "Start nothing before then");
  add_time_option(command, "--not-after", setter("--not-after"), "Halt then");
}

std::string job_details(const Json& job) {
  const std::string waiting = guests_by_reason("WAITING", items(job, "waiting"));
  return details({
             {"Job", text(job, "id")},
             {"Request", job_target(job)},
             {"State", with_reason(job_state(job), job)},
             {"Canary", canary_text(job)},
             {"Progress", bar(fraction_done(job), 20) + " " + job_progress(job)},
             {"Moving now", text(field(job, "vms"), "moving")},
             {"Moved", bytes_text(number(job, "bytes_done")) + " of " +
                           bytes_text(number(job, "bytes_total"))},
             {"Stall in total", stall_text(job)},
             {"Asked for by", text(job, "created_by")},
             {"Started", time_text(number(job, "created_at"))},
             {"Ended", time_text(number(job, "ended_at"))},
         }) +
         failures_table(job) + (waiting.empty() ? "" : "\n" + waiting);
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
  add_change("resume", "Undo a pause or a halt");
  add_change_command(jobs, client);
  add_change("cancel", "Abort moves before handover, let the others finish, and end");
}

}  // namespace ferry::cli
