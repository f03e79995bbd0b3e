#pragma once

#include <string>

#include "programs/cli/json.h"

// Describes the API's objects in words. Several commands share these.
namespace ferry::cli {

double bytes_to_move(const Json& job_or_migration);  // with those of guests that were lost first
double fraction_done(const Json& job_or_migration);
std::string percent_text(double fraction);
std::string percent_moved(const Json& migration, const std::string& if_unknown);
std::string memory_text(const Json& object, std::string_view mib_key = "memory_mib");
std::string with_reason(const std::string& state, const Json& object);  // "aborted (no room)"

std::string list_text(const Json& object, std::string_view key);
std::string route(const Json& migration);  // "r0h0 -> r1h2"
// Its state, except that a hybrid move which is copying memory is in "pre-copy".
std::string migration_phase(const Json& migration);
std::string migration_state(const Json& migration);  // "paused for 12 s"

std::string stall_text(const Json& job_or_migration);  // "238 ms", or "238 ms to 68 s"

bool has_ended(const Json& job);
std::string canary_text(const Json& job);
std::string job_target(const Json& job);    // "evacuate r0, r1"
std::string job_progress(const Json& job);  // "42%  5/12 guests  310 MiB/s  18 s left  1 paused"

// A table with one row for all the guests that share a reason, and "" if there are none.
std::string guests_by_reason(const std::string& heading, const boost::json::array& guests);

std::string event_line(const Json& event);

}  // namespace ferry::cli
