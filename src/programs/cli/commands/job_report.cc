#include <fmt/format.h>

#include "programs/cli/commands/commands.h"
#include "programs/cli/text/csv.h"

namespace ferry::cli {
namespace {

std::string labels_text(const Json& item) {
  return fmt::format("{}", fmt::join(texts(item, "labels"), ","));
}

Row reported_guest(const Json& vm) {
  const Json& done = field(vm, "in_job");
  return {text(vm, "id"),
          text(vm, "state"),
          text(done, "moves"),
          text(done, "failed_moves"),
          fmt::format("{:.3f}", number(done, "stall_s")),
          text(done, "from"),
          text(done, "to"),
          time_text(number(done, "ended_at")),
          labels_text(vm)};
}

Row reported_host(const Json& host) {
  const Json& done = field(host, "in_job");
  return {text(host, "id"),          text(host, "rack"),
          text(done, "result"),      text(done, "level_before"),
          text(host, "patch_level"), flag(done, "was_canary") ? "yes" : "no",
          labels_text(host),         text(done, "failure")};
}

// A report that lacks something says so, on standard error so that its CSV stays clean.
void tell_what_is_missing(const Json& job, const boost::json::array& list, bool of_hosts) {
  const double all =
      of_hosts ? number(field(job, "hosts"), "total") : number(field(job, "vms"), "moved");
  const auto counts = [&](const Json& item) {
    return of_hosts || number(field(item, "in_job"), "moves") > 0;
  };
  const double rows = of_hosts ? all : number(job, "vms_in_report");
  const auto missing = std::max(static_cast<int64_t>(all) - std::ranges::count_if(list, counts),
                                static_cast<int64_t>(rows) - std::ssize(list));
  if (flag(job, "was_restored")) {
    complain(Exit::kOk,
             "the store was restored while this job ran, so this lacks what it had done since the "
             "backup");
  }
  if (missing <= 0) return;
  fmt::print(stderr, "ferry: this lacks {}, {}\n", counted(missing, of_hosts ? "host" : "guest"),
             of_hosts
                 ? "since a later job has covered them, or they have left the fleet"
                 : "since they were deleted, or moved by eight later jobs, or moved under 0.3");
}

void tell_of_unmeasured_stalls(const boost::json::array& list) {
  for (const Json& vm : list) {
    const double more_s = number(field(vm, "in_job"), "unmeasured_stall_s");
    if (more_s == 0) continue;
    complain(Exit::kOk,
             fmt::format(
                 "{} may have stalled for up to {} s more, which its destination has not reported",
                 text(vm, "id"), more_s));
  }
}

Exit show_job_report(Client& client, const Json& given) {
  if (flag(given, "csv") && client.wants_json()) {
    throw CommandError{Exit::kUsage, "give --csv or --output json, but not both"};
  }
  const std::string id = text(given, "id");
  const bool of_hosts = flag(given, "hosts");
  const Json job = client.api().get(path_of("jobs", id));
  const auto list_by = [&](const std::string& selector) {
    return client.api().list(of_hosts ? "/v1/hosts" : "/v1/vms",
                             {{"job", id}, {"selector", selector}});
  };
  const std::string selector = text(given, "selector");
  const boost::json::array list = list_by(selector);
  std::vector<Row> rows{of_hosts ? Row{"HOST", "RACK", "RESULT", "LEVEL_BEFORE", "LEVEL_NOW",
                                       "CANARY", "LABELS", "FAILURE"}
                                 : Row{"VM", "STATE", "MOVES", "FAILED_MOVES", "STALL_S", "FROM",
                                       "TO", "LAST_MOVE", "LABELS"}};
  std::ranges::transform(list, std::back_inserter(rows), of_hosts ? reported_host : reported_guest);
  client.print(list, flag(given, "csv") ? csv(rows) : table(rows));
  tell_what_is_missing(job, selector.empty() ? list : list_by(""), of_hosts);
  tell_of_unmeasured_stalls(list);
  return Exit::kOk;
}

}  // namespace

void add_job_report_command(Command& jobs) {
  Command command = jobs.add_command_on(
      "JOB", "report", "Show each guest's moves and stall, or each host's patch", show_job_report);
  command.add_flag("--hosts", "Of its hosts, and not its guests");
  command.add("--selector SELECTOR", "Only those with these labels");
  command.add_flag("--csv", "For a spreadsheet");
}

}  // namespace ferry::cli
