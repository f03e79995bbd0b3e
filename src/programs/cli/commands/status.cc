#include <fmt/format.h>

#include "programs/cli/commands/commands.h"
#include "programs/cli/text/wording.h"

namespace ferry::cli {
namespace {

constexpr size_t kMostRacksNamed = 5;

// "12: 10 in_service, 2 draining"
std::string tally(const Json& counts) {
  if (!counts.is_object()) return "";
  std::vector<std::string> states;
  for (const auto& [state, count] : counts.get_object()) {
    if (state != "total") states.push_back(to_string(count) + " " + std::string(state));
  }
  const std::string total = text(counts, "total");
  return states.empty() ? total : fmt::format("{} ({})", total, fmt::join(states, ", "));
}

std::string controllers(const Json& status) {
  std::vector<std::string> names;
  for (const auto& name : items(status, "controllers")) names.emplace_back(name.as_string());
  return fmt::format("{}{}{} answered", some_of(names), names.empty() ? "" : "; ",
                     text(status, "controller"));
}

std::vector<std::string> cells(const Json& status, bool available) {
  std::vector<std::string> found;
  for (const auto& cell : items(status, "cells")) {
    if (flag(cell, "available") != available) continue;
    found.push_back(text(cell, "id") + (available ? " (led by " + text(cell, "leader") + ")" : ""));
  }
  return found;
}

// Many pauses behind one switch are one problem, so they are grouped by the rack that most of them
// share.
std::vector<std::string> pauses_by_rack(boost::json::array paused) {
  std::vector<std::string> lines;
  while (!paused.empty() && lines.size() < kMostRacksNamed) {
    std::map<std::string, std::vector<std::string>> guests_by_rack;
    for (const auto& move : paused) {
      for (const auto& rack : std::set{text(move, "source_rack"), text(move, "destination_rack")}) {
        guests_by_rack[rack].push_back(text(move, "vm"));
      }
    }
    const auto& [rack, guests] = *std::ranges::max_element(
        guests_by_rack, {}, [](const auto& entry) { return entry.second.size(); });
    double longest_s = 0;
    boost::json::array rest;
    for (const auto& move : paused) {
      if (text(move, "source_rack") != rack && text(move, "destination_rack") != rack) {
        rest.push_back(move);
      } else {
        longest_s = std::max(longest_s, number(move, "paused_for_s"));
      }
    }
    lines.push_back(fmt::format("{} paused at rack {}, for up to {}: {}",
                                counted(guests.size(), "move"), rack, duration_text(longest_s),
                                some_of(guests)));
    paused = std::move(rest);
  }
  if (!paused.empty()) lines.push_back(counted(paused.size(), "move") + " paused elsewhere");
  return lines;
}

void add_concerns(const Json& status, bool urgent, std::vector<std::string>& lines) {
  for (const auto& concern : items(status, "concerns")) {
    if (flag(concern, "urgent") != urgent) continue;
    std::vector<std::string> subjects;
    for (const auto& subject : items(concern, "subjects"))
      subjects.emplace_back(subject.as_string());
    subjects.resize(number(concern, "count"));  // the rest are only counted
    const std::string detail = text(concern, "detail");
    lines.push_back(fmt::format("{}: {}{}\n    {}", text(concern, "title"), some_of(subjects),
                                detail.empty() ? "" : " (" + detail + ")",
                                text(concern, "advice")));
  }
}

// The lines under "Needs attention", the worst first.
std::vector<std::string> troubles(Api& api, const Json& status) {
  const auto in_state = [&](const std::string& kind, const std::string& state) {
    if (number(field(status, kind), state) == 0) return boost::json::array();
    return api.list("/v1/" + kind, {{"state", state}, {"partial", "true"}});
  };
  std::vector<std::string> lines;
  const auto note = [&](const std::string& label, const std::string& kind,
                        const std::string& state) {
    std::vector<std::string> names;
    for (const auto& one : in_state(kind, state)) names.push_back(text(one, "id"));
    if (!names.empty()) lines.push_back(label + ": " + some_of(names));
  };
  note("LOST", "vms", "lost");
  note("Presumed lost", "vms", "presumed_lost");
  add_concerns(status, true, lines);
  if (!flag(status, "store_reachable")) lines.push_back("The store is out of reach");
  if (const auto leaderless = cells(status, false); !leaderless.empty()) {
    lines.push_back("Without a leader, and not counted above: cell " + some_of(leaderless));
  }
  std::ranges::move(pauses_by_rack(in_state("migrations", "paused")), std::back_inserter(lines));
  note("Unreachable", "hosts", "unreachable");
  note("Declared dead but back, and waiting for an operator", "hosts", "quarantined");
  add_concerns(status, false, lines);
  return lines;
}

std::string jobs_under_way(Api& api) {
  std::string lines;
  for (const auto& job : api.list("/v1/jobs", {{"state", "running,paused,cancelling"}})) {
    lines += fmt::format("\nJob {}: {}, {}\n  {} {}\n", text(job, "id"), job_target(job),
                         text(job, "state"), bar(fraction_done(job), 20), job_progress(job));
  }
  return lines;
}

Exit show_status(Client& client) {
  const Json status = client.api().get("/v1/status");
  const bool is_led = flag(status, "store_reachable") && cells(status, false).empty();
  const auto led_cells = cells(status, true);
  // When no cell has a leader, print "unknown": zeros would suggest an empty fleet.
  const auto count = [&](const char* kind) {
    return is_led || !led_cells.empty() ? tally(field(status, kind)) : "unknown";
  };
  std::string words = details({{"Controllers", controllers(status)},
                               {"Cells", some_of(led_cells)},
                               {"Hosts", count("hosts")},
                               {"Guests", count("vms")},
                               {"Migrations", count("migrations")}});
  if (!client.wants_json()) {
    if (is_led) words += jobs_under_way(client.api());
    const auto lines = troubles(client.api(), status);
    words += lines.empty() ? "\nNothing needs attention.\n"
                           : fmt::format("\nNeeds attention:\n  {}\n", fmt::join(lines, "\n  "));
  }
  client.print(status, words);
  return is_led ? Exit::kOk : Exit::kNotYet;
}

}  // namespace

void add_status_command(CLI::App& program, Client& client) {
  on_run(*program.add_subcommand("status", "Show the fleet at a glance, and what needs attention"),
         [&client] { return show_status(client); });
}

}  // namespace ferry::cli
