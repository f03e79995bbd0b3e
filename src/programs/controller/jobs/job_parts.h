#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "core/fleet/api.pb.h"
#include "core/fleet/cell.h"

// A job has one part in each cell that it concerns. These split and join them; they do no I/O.
namespace ferry::controller {

bool has_ended(const api::Job& job);
inline uint64_t number_of_changes(const api::Job& part) { return part.last_change().number(); }

// Joins a job's parts. Gives nothing if a part is missing and the others have ended: such a job was
// never wholly accepted, and must not be shown as completed. One that was
// cancelled is shown.
std::optional<api::Job> join_job(const std::vector<api::Job>& parts);
// The same for the parts of many jobs.
std::vector<api::Job> join_jobs(const std::vector<api::Job>& parts);

// Keeps the waiting guests that are on the page, in order. Says whether its limit left some out.
bool page_waiting(api::Job& job, const fleet::Query& page);

api::Plan join_plans(const std::vector<api::Plan>& parts);

// The job's next change, with each cell's shares of any new ceilings. Fails if a ceiling is lower
// than the number of cells that are at work. This and the next need at least one part.
Result<api::SharedChange> share_change(const api::JobChange& change,
                                       const std::map<std::string, api::Job>& parts);
// Whether the last change has yet to reach some part.
bool lacks_a_change(const std::vector<api::Job>& parts);

}  // namespace ferry::controller
