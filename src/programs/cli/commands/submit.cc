#include <fmt/format.h>

#include "io/net/certificates.h"
#include "programs/cli/commands/commands.h"
#include "programs/cli/commands/watch.h"
#include "programs/cli/text/wording.h"

namespace ferry::cli {
namespace {

struct Submission {
  boost::json::object request;  // each flag that is given adds its key here
  std::string key;
  bool dry_run = false;
  bool detach = false;
};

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
  return complain(Exit::kFailed, "there is no place for " + counted(unplaced.size(), "guest"));
}

Json start_job(Api& api, const Submission& submission) {
  // Without a key, a retry at another controller could start the job twice.
  const std::string key = submission.key.empty() ? net::random_hex(12) : submission.key;
  try {
    return api.post("/v1/jobs", submission.request, key);
  } catch (CommandError& error) {
    if (error.code == Exit::kUnreachable) {
      error.why += "; the job may have started, so repeat it with --key " + key;
    }
    throw;
  }
}

Exit submit(Client& client, Submission submission) {
  if (submission.dry_run) {
    submission.request["dry_run"] = true;
    return show_plan(client, client.api().post("/v1/jobs", submission.request));
  }
  const Json job = start_job(client.api(), submission);
  const std::string id = text(job, "id");
  if (submission.detach) {
    client.print(job, id + "\n");
    return Exit::kOk;
  }
  fmt::print(stderr, "Job {}: {}. It carries on if you stop watching.\n", id, job_target(job));
  return watch_job(client, id);
}

// One of the commands that start a job.
class JobCommand {
 public:
  JobCommand(CLI::App& command, Client& client, const std::string& kind) : command_(command) {
    submission_->request["kind"] = kind;
    command.add_flag("--dry-run", submission_->dry_run,
                     "Only show the plan; fails if it can't fit");
    command.add_flag("-d,--detach", submission_->detach, "Print the job's id, and don't wait");
    command.add_option("--key", submission_->key, "The same key again finds the same job")
        ->type_name("KEY")
        ->check([](const std::string& key) {
          return std::ranges::all_of(key, ::isgraph) ? "" : "must be printable, without spaces";
        });
    add_timeout_flag(command, client);
    add_text("--mode", "mode", "hybrid does pre-copy first, and then post-copy")
        ->type_name("MODE")
        ->check(CLI::IsMember({"postcopy", "hybrid"}))
        ->transform([](const std::string& mode) { return mode == "warm" ? "hybrid" : mode; });
    add_count("--bandwidth-mbit", "bandwidth_mbit", "A cap for each migration");
    command.add_flag_callback(
        "--over-fallback", [set = setter("over_fallback")] { set(true); },
        "Start moves even where only the management network works");
    add_text("--to-hosts", "destination_selector", "Move guests only to hosts whose labels match")
        ->type_name("SELECTOR");
    add_time_option(command, "--not-before", setter("not_before"), "Start nothing before then");
    add_time_option(command, "--not-after", setter("not_after"), "Halt then");
    on_run(command, [&client, submission = submission_] { return submit(client, *submission); });
  }

  CLI::Option* add_text(const std::string& name, const char* key, const std::string& help) {
    return command_.add_option_function<std::string>(name, setter(key), help)->type_name("");
  }

  void add_switch(const std::string& name, const char* key, bool value, const std::string& help) {
    command_.add_flag_callback(name, [set = setter(key), value] { set(value); }, help);
  }

  void add_count(const std::string& name, const char* key, const std::string& help, int least = 1) {
    command_.add_option_function<uint32_t>(name, setter(key), help)
        ->type_name("N")
        ->check(at_least(least));
  }

  void add_hosts_and_ceilings() {
    const auto set_hosts = [submission = submission_](const std::vector<std::string>& hosts) {
      submission->request["hosts"] = boost::json::array(hosts.begin(), hosts.end());
    };
    command_
        .add_option_function<std::vector<std::string>>("HOST", set_hosts, "Hosts, racks, or all")
        ->type_name("")
        ->delimiter(',')
        ->required();
    add_text("--selector", "selector", "Cover only the hosts whose labels match")
        ->type_name("SELECTOR");
    add_switch("--best-effort", "must_fit", false, "Start even if some guests would fit nowhere");
    add_count("--bar-after", "max_host_failures",
              "Cordon a host after this many guests die on it or fail to arrive", 0);
    add_count("--max-in-flight", "max_in_flight", "A ceiling on the job's migrations");
    add_count("--max-per-host", "max_per_host", "A ceiling on a host's, out and in");
    add_count("--max-per-rack", "max_per_rack",
              "The most moves at once on a rack's uplink, each way");
    command_.add_flag_callback(
        "--fill", [set = setter("fill")] { set(true); },
        "Start as many moves as the ceilings allow, even if they share links");
  }

 private:
  struct Setter {
    void operator()(const auto& value) const { submission->request[key] = value; }

    std::shared_ptr<Submission> submission;
    const char* key;
  };

  Setter setter(const char* key) const { return {submission_, key}; }

  CLI::App& command_;
  const std::shared_ptr<Submission> submission_ = std::make_shared<Submission>();
};

}  // namespace

void add_submit_commands(CLI::App& program, Client& client) {
  JobCommand migrate(*program.add_subcommand("migrate", "Move one guest"), client, "migrate");
  migrate.add_text("VM", "vm", "The guest")->required();
  migrate.add_text("--to", "destination", "By default the planner's choice")->type_name("HOST");

  JobCommand evacuate(*program.add_subcommand("evacuate", "Empty hosts onto the others"), client,
                      "evacuate");
  evacuate.add_hosts_and_ceilings();
  evacuate.add_switch("--urgent", "urgent", true,
                      "Go ahead of other jobs, and take these hosts out of any roll");

  JobCommand roll(*program.add_subcommand("roll", "Empty and patch hosts, wave after wave"), client,
                  "rolling");
  roll.add_hosts_and_ceilings();
  roll.add_count("--max-hosts-down", "max_hosts_down", "A ceiling on hosts out of service");
  roll.add_count("--canary-hosts", "canary_hosts", "Hosts to try first; 1 unless given", 0);
  roll.add_count("--soak-s", "soak_s", "How long the canaries must carry guests; 600 unless given",
                 0);
  roll.add_count("--patch-deadline-s", "patch_deadline_s", "For each host; 3600 unless given", 0);
  roll.add_count("--max-lost-guests", "max_lost_guests", "Halt after more; 0 unless given", 0);
  roll.add_count("--max-failed-patches", "max_failed_patches", "Likewise; 0 unless given", 0);
  roll.add_count("--max-failed-moves", "max_failed_moves", "Likewise; 20 unless given", 0);
  roll.add_text("--patch-level", "patch_level", "Hosts that report this level are done")
      ->type_name("LEVEL");
}

}  // namespace ferry::cli
