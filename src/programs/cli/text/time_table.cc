#include "programs/cli/text/time_table.h"

#include <fmt/format.h>

#include "programs/cli/text/format.h"

namespace ferry::cli {
namespace {

using Lines = std::vector<std::pair<std::string, std::string>>;

bool has(const Json& object, std::string_view key) { return !field(object, key).is_null(); }

std::string share_text(double share) { return fmt::format("{:.0f}%", share * 100); }

std::string why_text(const Json& row) {
  return has(row, "why") ? text(row, "why") + ": " + seconds_text(row, "why_s") + " s" : "";
}

void add_phases(const Json& report, Lines& lines) {
  for (const Json& phase : items(report, "phases")) {
    std::vector<std::string> ranks;
    for (const char* key : {"half_s", "nine_tenths_s", "last_s"}) {
      const char* unreached = flag(report, "has_ended") ? "never" : "not yet";
      ranks.push_back(has(phase, key) ? seconds_text(phase, key) : unreached);
    }
    lines.emplace_back("hosts " + text(phase, "words") + ": half, 90%, last, s",
                       fmt::format("{} ({} of {})", fmt::join(ranks, ", "), text(phase, "done"),
                                   text(phase, "hosts")));
  }
  if (!has(report, "tail_s")) return;
  lines.emplace_back(
      "the tail, from 90% empty to the last",
      seconds_text(report, "tail_s") + " s, " + share_text(number(report, "tail_share")));
}

void add_moves(const Json& moves, Lines& lines) {
  lines.emplace_back("moves for each guest; aborted",
                     fmt::format("{:.2f}; {:.0f} of {:.0f}", number(moves, "for_each_guest"),
                                 number(moves, "aborted"), number(moves, "ended")));
  if (has(moves, "median_s")) {
    lines.emplace_back(
        "one move, s: median, slowest 1%",
        fmt::format("{:.2f}, {:.2f}", number(moves, "median_s"), number(moves, "slowest_s")));
  }
  if (has(moves, "median_bytes_per_s")) {
    lines.emplace_back(
        "its Mbit/s while it copies: median, slowest 10%",
        mbit_text(moves, "median_bytes_per_s") + ", " + mbit_text(moves, "slowest_bytes_per_s"));
  }
  lines.emplace_back("moves copying at once, mean",
                     fmt::format("{:.1f}", number(moves, "copying_at_once")));
}

std::string summary(const Json& report) {
  Lines lines;
  lines.emplace_back("the job, s", seconds_text(report, "job_s") +
                                       (flag(report, "has_ended") ? "" : ", and not ended"));
  add_phases(report, lines);
  add_moves(field(report, "moves"), lines);
  if (has(report, "doings")) {
    lines.emplace_back("hosts emptying at once, mean",
                       fmt::format("{:.1f}", number(report, "emptying_at_once")));
  }
  return details(lines);
}

Row doing_row(const Json& doing) {
  return {text(doing, "words"), share_text(number(doing, "share")), seconds_text(doing, "seconds")};
}

Row slow_host_row(const Json& host) {
  return {text(host, "host"),
          text(host, "rack"),
          text(host, "way"),
          mbit_text(host, "bytes_per_s"),
          mbit_text(host, "usual_bytes_per_s"),
          seconds_text(host, "lost_s"),
          text(host, "or_its_peer")};
}

Row last_host_row(const Json& host) {
  return {text(host, "host"),
          seconds_text(host, "began_s"),
          seconds_text(host, "empty_s"),
          fmt::format("{:.2f}", number(host, "bytes_moved") / (1 << 30)),
          text(host, "aborted") + "/" + text(host, "moves"),
          mbit_text(host, "bytes_per_s"),
          why_text(host)};
}

Row long_move_row(const Json& move) {
  return {text(move, "vm"),
          text(move, "source"),
          text(move, "destination"),
          text(move, "state"),
          seconds_text(move, "waiting_s"),
          seconds_text(move, "copying_s"),
          mbit_text(move, "bytes_per_s"),
          text(move, "passes"),
          mbit_text(move, "written_bytes_per_s"),
          why_text(move)};
}

std::string section(const boost::json::array& list, const Row& heading, Row (*row)(const Json&)) {
  std::vector<Row> rows{heading};
  for (const Json& item : list) rows.push_back(row(item));
  return list.empty() ? "" : "\n" + table(rows);
}

}  // namespace

std::string seconds_text(const Json& object, std::string_view key) {
  return has(object, key) ? fmt::format("{:.1f}", number(object, key)) : "";
}

std::string mbit_text(const Json& object, std::string_view key) {
  const double mbit = number(object, key) * 8e-6;
  return has(object, key) ? fmt::format("{:.{}f}", mbit, mbit < 10 ? 1 : 0) : "";
}

std::string time_table(const Json& report) {
  return summary(report) +
         section(items(report, "doings"), {"EMPTYING HOSTS WERE", "SHARE", "SECONDS"}, doing_row) +
         section(items(report, "slow_hosts"),
                 {"SLOW HOST", "RACK", "WAY", "MBIT", "USUAL_MBIT", "LOST_S", "OR_ITS_PEER"},
                 slow_host_row) +
         section(items(report, "last_hosts"),
                 {"LAST HOST", "BEGAN_S", "EMPTY_S", "GIB", "ABORTED", "MBIT", "WHY"},
                 last_host_row) +
         section(items(report, "longest_moves"),
                 {"LONGEST MOVE", "FROM", "TO", "STATE", "WAITING_S", "COPYING_S", "MBIT", "PASSES",
                  "WRITES_MBIT", "WHY"},
                 long_move_row);
}

}  // namespace ferry::cli
