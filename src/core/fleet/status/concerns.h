// Gathers what needs attention. The controller ranks the list (controller/status/watch.h).
#pragma once

#include <string_view>

#include "core/fleet/api.pb.h"

namespace ferry::fleet {

// A job that has paused itself is "halted" to every client.
inline std::string state_name(const api::Job& job) {
  return job.halted() && job.state() == job.paused ? "halted" : api::Job::State_Name(job.state());
}

api::Concern& add_concern(api::CellStatus& status, api::Concern::Kind kind,
                          std::string_view subject, std::string_view detail = "",
                          std::string_view place = "");
// The concern keeps the detail that has the latest date, which is a Unix time.
void add_dated_concern(api::CellStatus& status, api::Concern::Kind kind, std::string_view subject,
                       std::string_view detail, double date);
void merge_concerns(api::CellStatus& into, const api::CellStatus& from);

}  // namespace ferry::fleet
