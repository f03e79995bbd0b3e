// How ceilings are divided among cells, by a controller and by a forecast alike.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "core/fleet/api.pb.h"

namespace ferry::fleet {

// Splits a ceiling in proportion to `weights`. Each gets at least 1, so the shares add up to the
// ceiling unless there are more weights than that. A ceiling of 0 means none, and gives zeros.
std::vector<uint32_t> share_out(uint32_t ceiling, const std::vector<uint32_t>& weights);

// The fleet's ceiling is then kept as a disruption budget of all guests.
inline bool is_too_low_to_share(uint32_t ceiling, size_t cells) {
  return ceiling > 0 && ceiling < cells;
}

api::Rules::Budget as_a_budget(uint32_t ceiling);

struct CellShare {
  std::string cell;
  uint32_t hosts = 0;
};

// One for each cell, in order. Together they never exceed the job's ceilings: if those are too low
// for every cell to have a share, cells take turns.
std::vector<api::Command::SubmitJob> split_job(const api::Command::SubmitJob& whole,
                                               const std::vector<CellShare>& cells);

// What the change is for that one of the job's cells.
api::Command::ChangeJob change_for(const std::string& cell, const api::Job& job,
                                   const api::SharedChange& shared);

}  // namespace ferry::fleet
