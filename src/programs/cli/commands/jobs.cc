#include <fmt/format.h>

#include "programs/cli/commands/commands.h"
#include "programs/cli/text/time_table.h"
#include "programs/cli/text/wording.h"

namespace ferry::cli {
namespace {

Row job_row(const Json& job) {
  const Json& vms = field(job, "vms");
  return {text(job, "id"),
          text(job, "state"),
          fmt::format("{}/{}", number(vms, "moved"), number(vms, "total")),
          text(vms, "lost"),
          text(vms, "sick"),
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

std::string window_text(const Json& request) {
  std::vector<std::string> ends;
  for (const auto& [word, key] : {std::pair("from ", "not_before"), {"until ", "not_after"}}) {
    if (number(request, key) > 0) ends.push_back(word + time_text(number(request, key)));
  }
  return fmt::format("{}", fmt::join(ends, " "));
}

// As the flags that set them.
std::string limits_text(const Json& request) {
  std::vector<std::string> limits;
  for (std::string key : {"max_in_flight", "max_per_host", "max_per_rack", "max_hosts_down",
                          "max_hosts_down_per_rack", "max_failed_hosts", "bandwidth_mbit",
                          "canary_hosts", "soak_s", "patch_deadline_s"}) {
    const double value = number(request, key);
    std::ranges::replace(key, '_', '-');
    if (value != 0) limits.push_back(fmt::format("--{} {}", key, value));
  }
  return fmt::format("{}", fmt::join(limits, " "));
}

std::string job_details(const Json& job) {
  const std::string waiting = guests_by_reason("WAITING", items(job, "waiting"));
  return details({
             {"Job", text(job, "id")},
             {"Request", job_target(job)},
             {"Patch level", text(field(job, "request"), "patch_level")},
             {"Window", window_text(field(job, "request"))},
             {"Limits", limits_text(field(job, "request"))},
             {"State", with_reason(text(job, "state"), job)},
             {"Canary", flag(job, "halted") ? "" : canary_text(job)},
             {"Progress", bar(fraction_done(job), 20) + " " + job_progress(job)},
             {"Moving now", text(field(job, "vms"), "moving")},
             {"Moved",
              bytes_text(number(job, "bytes_done")) + " of " + bytes_text(bytes_to_move(job))},
             {"Stall in total", stall_text(job)},
             {"Asked for by", text(job, "created_by")},
             {"Started", time_text(number(job, "created_at"))},
             {"Ended", time_text(number(job, "ended_at"))},
         }) +
         failures_table(job) + (waiting.empty() ? "" : "\n" + waiting);
}

Exit watch(Client& client, const Json& given) {
  client.get_patiently(path_of("jobs", text(given, "id")));
  return watch_job(client, text(given, "id"));
}

Exit show_job_time(Client& client, const Json& given) {
  const Json report = client.api().get(path_of("jobs", text(given, "id"), "/time"));
  client.print(report, time_table(report));
  const std::string left_out = list_text(report, "cells_left_out");
  return left_out.empty() ? Exit::kOk : complain(Exit::kOk, "no times were kept in " + left_out);
}

Exit steer(const std::string& verb, Client& client, const Json& given) {
  const std::string id = text(given, "id");
  const Json job = client.api().post(path_of("jobs", id, "/" + verb), without(given, {"id"}));
  client.print(job, fmt::format("{}: {}\n", id, verb == "change" ? "changed" : text(job, "state")));
  return Exit::kOk;
}

}  // namespace

void add_job_commands(Command& program) {
  Command jobs =
      program.add_collection({"job",
                              "List, watch, pause and cancel jobs",
                              {"state"},
                              {"JOB", "STATE", "MOVED", "LOST", "SICK", "BY", "STARTED", "REQUEST"},
                              job_row,
                              job_details});
  jobs.add_command_on("JOB", "watch", "Show its progress until it ends", watch).add_timeout();
  add_job_report_command(jobs);
  jobs.add_command_on("JOB", "time", "Show where its time went, and which hosts were slow",
                      show_job_time);
  const auto add = [&](const std::string& verb, const std::string& description) {
    return jobs.add_command_on("JOB", verb, description, std::bind_front(steer, verb));
  };
  add("pause", "Start no more moves");
  add("resume", "Undo a pause or a halt");
  Command change = add("change", "Change its limits; 0 lifts a ceiling or a time");
  for (const std::string name :
       {"--max-in-flight", "--max-per-host", "--max-per-rack", "--max-hosts-down",
        "--max-hosts-down-per-rack", "--soak-s", "--patch-deadline-s", "--max-failed-hosts"}) {
    change.add_count(name, "As when it was submitted", name == "--max-failed-hosts" ? -1 : 0);
  }
  change.add_count("--bandwidth-mbit", "Also for the moves in flight", 0);
  change.add_time("--not-before", "Start nothing before then");
  change.add_time("--not-after", "Halt then");
  add("cancel", "Abort moves before handover, let the others finish, and end");
}

}  // namespace ferry::cli
