#include <fmt/format.h>

#include "io/net/certificates.h"
#include "programs/cli/commands/commands.h"
#include "programs/cli/text/wording.h"

namespace ferry::cli {
namespace {

Exit show_plan(Client& client, const Json& plan) {
  std::vector<Row> moves{{"VM", "FROM", "TO", "MEMORY"}};
  for (const auto& move : items(plan, "moves")) {
    moves.push_back(
        {text(move, "vm"), text(move, "source"), text(move, "destination"), memory_text(move)});
  }
  const auto& unplaced = items(plan, "unplaced");
  std::string words = moves.size() > 1 ? table(moves) + "\n" : "";
  std::vector<Row> forecasts{
      {"TYPICAL GUESTS IN MODE", "SEND", "MOVE FOR", "SPLIT FOR", "STALL FOR"}};
  for (const auto& each : items(plan, "forecasts")) {
    const auto seconds = [&](const char* key) {
      return fmt::format("{:.3f} s", number(each, key));
    };
    forecasts.push_back({text(each, "mode"), bytes_text(number(each, "bytes_sent")),
                         seconds("mean_move_s"), seconds("mean_split_s"), seconds("mean_stall_s")});
  }
  if (moves.size() > 1 && forecasts.size() > 1) words += table(forecasts) + "\n";
  if (!unplaced.empty()) words += guests_by_reason("DOES NOT FIT", unplaced) + "\n";
  client.print(plan, fmt::format("{}{}, {} in all. Nothing was started.\n", words,
                                 counted(moves.size() - 1, "move"),
                                 bytes_text(number(plan, "bytes_total"))));
  if (flag(plan, "fits")) return Exit::kOk;
  const auto is_a_host = [](const Json& entry) { return text(entry, "vm") == "*"; };
  const auto fits_nowhere = [](const Json& entry) { return flag(entry, "fits_nowhere"); };
  const size_t hosts = std::ranges::count_if(unplaced, is_a_host);
  if (hosts > 0 && std::ranges::none_of(unplaced, fits_nowhere)) {
    return complain(Exit::kFailed, counted(hosts, "host") + " can't be made safe to reboot yet");
  }
  return complain(Exit::kFailed,
                  "there is no place for " + counted(unplaced.size() - hosts, "guest"));
}

Json start_job(Api& api, const Json& request, std::string key) {
  // Without a key, a retry at another controller could start the job twice.
  if (key.empty()) key = net::random_hex(12);
  try {
    return api.post("/v1/jobs", request, key);
  } catch (CommandError& error) {
    if (error.code == Exit::kUnreachable) {
      error.why += "; the job may have started, so repeat it with --key " + key;
    }
    throw;
  }
}

Exit submit(const std::string& kind, Client& client, const Json& given) {
  boost::json::object request = without(given, {"key", "detach"});
  request["kind"] = kind;
  if (flag(given, "dry_run")) return show_plan(client, client.api().rehearse("/v1/jobs", request));
  const Json job = start_job(client.api(), request, text(given, "key"));
  const std::string id = text(job, "id");
  if (flag(given, "detach")) {
    client.print(job, id + "\n");
    return Exit::kOk;
  }
  fmt::print(stderr, "Job {}: {}. It carries on if you stop watching.\n", id, job_target(job));
  return watch_job(client, id);
}

Command add_job_command(Command& program, const std::string& name, const std::string& kind,
                        const std::string& description) {
  Command job = program.add_command(name, description, std::bind_front(submit, kind));
  job.add_flag("--dry-run", "Only show the plan; fails if it can't fit");
  job.add_flag("-d,--detach", "Print the job's id, and don't wait");
  job.add("--key KEY", "The same key again finds the same job")->check([](const std::string& key) {
    return std::ranges::all_of(key, ::isgraph) ? "" : "must be printable, without spaces";
  });
  job.add_timeout();
  job.add("--mode MODE",
          "hybrid, the usual default, does pre-copy first; postcopy hands over at once")
      ->check(CLI::IsMember({"postcopy", "hybrid"}));
  job.add_count("--bandwidth-mbit", "A cap for each migration");
  job.add_count("--whole-handover-ms",
                "How long a stopped guest may wait for its last pages, so as never to be split", 0);
  // Gets guests off a host whose main network is down; no gain was measured. Off because a guest
  // that is split over that thin network stalls for long. Give it when the host must be emptied
  // before its network is mended. See journal/paths.md.
  job.add_flag("--over-fallback", "Start moves even where only the management network works");
  job.add("--to-hosts SELECTOR", "Move guests only to hosts whose labels match",
          "destination_selector");
  job.add_time("--not-before", "Start nothing before then");
  job.add_time("--not-after", "Halt then");
  return job;
}

void add_hosts_and_ceilings(Command& job) {
  job.add<Words>("HOST", "Hosts, racks, or all", "hosts")->delimiter(',')->required();
  job.add("--selector SELECTOR", "Cover only the hosts whose labels match");
  // Moves the guests that fit, where the job would be refused; no gain was measured. Off because
  // such a job can't empty every host. Give it when room will come, or a part is better than none.
  // It has no journal entry of its own; see journal/bugs/B45-jobs-that-never-end.md.
  job.add_flag("--best-effort", "Start even if some guests would fit nowhere", "must_fit", false);
  job.add_count("--max-in-flight", "A ceiling on the job's migrations");
  job.add_count("--max-per-host", "A ceiling on a host's, out and in");
  job.add_count("--max-per-rack", "The most moves at once on a rack's uplink, each way");
  // Ends a job at most 3% sooner. Off because guests then stall over four times as long (both
  // simulated, journal/planner.md). Give it only to load the links on purpose, or when stall does
  // not matter.
  job.add_flag("--fill", "Start as many moves as the ceilings allow, even if they share links");
}

}  // namespace

void add_submit_commands(Command& program) {
  Command migrate = add_job_command(program, "migrate", "migrate", "Move one guest");
  migrate.add("VM", "The guest")->required();
  migrate.add("--to HOST", "By default the planner's choice", "destination");

  Command evacuate =
      add_job_command(program, "evacuate", "evacuate", "Empty hosts onto the others");
  add_hosts_and_ceilings(evacuate);
  // Empties a host without waiting for other jobs; the time saved was not measured. Off because it
  // takes their hosts and room. Give it for a host that is failing. See
  // journal/bugs/B45-jobs-that-never-end.md.
  evacuate.add_flag("--urgent", "Go ahead of other jobs, and take these hosts out of any roll");

  Command roll =
      add_job_command(program, "roll", "rolling", "Empty and patch hosts, wave after wave");
  add_hosts_and_ceilings(roll);
  roll.add_count("--max-hosts-down",
                 "A ceiling on hosts out of service; what the window needs unless given, up to 5%");
  roll.add_count("--max-hosts-down-per-rack", "The same, for each rack; no limit unless given");
  roll.add_count("--canary-hosts", "Hosts of each hardware to try first; 1 unless given", 0);
  roll.add_count("--soak-s",
                 "How long a patched host must carry guests to be proven; 600 unless given", 0);
  roll.add_count("--patch-deadline-s", "For each host; 3600 unless given", 0);
  roll.add_count("--max-failed-hosts", "Halt after more; 0 unless given, -1 for never", -1);
  roll.add("--patch-level LEVEL", "Hosts that report this level are done");
}

}  // namespace ferry::cli
