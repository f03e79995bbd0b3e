#include "programs/cli/text/wording.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "base/units.h"
#include "programs/cli/text/format.h"

namespace ferry::cli {

double bytes_to_move(const Json& object) {
  return number(object, "bytes_total") + number(object, "bytes_lost");
}

double fraction_done(const Json& object) {
  if (text(object, "state") == "completed" || text(object, "state") == "ran_twice") return 1;
  // A roll may have moved all its guests long before its last patch.
  const bool is_roll = text(object, "kind") == "rolling";
  const Json& hosts = field(object, "hosts");
  const double total = is_roll ? number(hosts, "total") : bytes_to_move(object);
  const double done = is_roll ? number(hosts, "done") : number(object, "bytes_done");
  // Stop at 99%: the total is only an estimate, and 100% would read as finished.
  return total > 0 ? std::min(done / total, 0.99) : 0;
}

std::string percent_text(double fraction) {
  return fmt::format("{:.0f}%", std::floor(fraction * 100));
}

std::string percent_moved(const Json& migration, const std::string& if_unknown) {
  return field(migration, "bytes_done").is_null() && fraction_done(migration) == 0
             ? if_unknown
             : percent_text(fraction_done(migration));
}

std::string memory_text(const Json& object, std::string_view mib_key) {
  return field(object, mib_key).is_null() ? "" : bytes_text(number(object, mib_key) * kMiB);
}

std::string with_reason(const std::string& state, const Json& object) {
  const std::string reason = text(object, "reason");
  return reason.empty() ? state : state + " (" + reason + ")";
}

std::string list_text(const Json& object, std::string_view key) {
  return fmt::format("{}", fmt::join(texts(object, key), ", "));
}

std::string route(const Json& migration) {
  return text(migration, "source") + " -> " + text(migration, "destination");
}

std::string migration_phase(const Json& migration) {
  const std::string state = text(migration, "state");
  return state == "preparing" && number(migration, "bytes_done") > 0 ? "pre-copy" : state;
}

std::string migration_state(const Json& migration) {
  std::string state = migration_phase(migration);
  if (state == "paused") state += " for " + duration_text(number(migration, "paused_for_s"));
  return flag(migration, "presumed_lost") ? state + ", presumed lost" : state;
}

std::string stall_text(const Json& object) {
  const std::string measured = duration_text(number(object, "stall_s"));
  const double at_most_s = number(object, "stall_at_most_s");
  return at_most_s > number(object, "stall_s") ? measured + " to " + duration_text(at_most_s)
                                               : measured;
}

bool has_ended(const Json& job) {
  const std::string state = text(job, "state");
  return state == "completed" || state == "cancelled" || state == "failed";
}

std::string canary_text(const Json& job) {
  const Json& canary = field(job, "canary");
  std::vector<std::string> hosts = texts(canary, "hosts");
  for (const std::string& host : texts(canary, "ahead")) std::erase(hosts, host);
  const std::string state = text(canary, "state");
  const std::string left = ", " + duration_text(number(canary, "soak_left_s")) + " left";
  return (hosts.empty() ? "" : some_of(hosts) + " ") + state + (state == "soaking" ? left : "");
}

std::string job_target(const Json& job) {
  const Json& request = field(job, "request");
  const std::string selector = text(request, "selector");
  return text(job, "kind") + " " + text(request, "vm") + some_of(texts(request, "hosts")) +
         (selector.empty() ? "" : " with " + selector);
}

std::string job_progress(const Json& job) {
  const Json& vms = field(job, "vms");
  std::vector<std::string> parts{
      percent_text(fraction_done(job)),
      fmt::format("{}/{} guests", number(vms, "moved"), number(vms, "total"))};
  if (const Json& hosts = field(job, "hosts"); number(hosts, "total") > 0) {
    parts.push_back(fmt::format("{}/{} hosts", number(hosts, "done"), number(hosts, "total")));
  }
  if (number(vms, "lost") > 0) parts.push_back(text(vms, "lost") + " LOST");
  if (number(vms, "sick") > 0) parts.push_back(text(vms, "sick") + " SICK");
  if (number(vms, "paused") > 0) parts.push_back(text(vms, "paused") + " paused");
  if (!text(job, "held").empty()) parts.emplace_back("held");
  if (flag(job, "stuck")) parts.emplace_back("stuck");
  if (!has_ended(job)) {
    const std::string canary = text(field(job, "canary"), "state");
    if (!canary.empty() && canary != "passed" && !flag(job, "halted"))
      parts.push_back("canary " + canary);
    parts.push_back(bytes_text(std::round(number(job, "bytes_per_s"))) + "/s");
    if (const double left = number(job, "time_left_s"); left > 0) {
      parts.push_back(duration_text(std::max(left, 1.0)) + " left" +
                      (flag(job, "late") ? ", more than its window has" : ""));
    }
  }
  return fmt::format("{}", fmt::join(parts, "  "));
}

std::string guests_by_reason(const std::string& heading, const boost::json::array& guests) {
  std::map<std::string, std::vector<std::string>> by_reason;
  for (const auto& guest : guests) {
    const std::string vm = text(guest, "vm");
    by_reason[text(guest, "reason")].push_back(vm == "*" ? "host " + text(guest, "host") : vm);
  }
  std::vector<Row> rows{{heading, "BECAUSE"}};
  for (const auto& [reason, names] : by_reason) rows.push_back({some_of(names), reason});
  return guests.empty() ? "" : table(rows);
}

std::string event_line(const Json& event) {
  return fmt::format("{}  {:9}  {}\n", time_text(number(event, "time")), text(event, "kind"),
                     text(event, "message"));
}

}  // namespace ferry::cli
