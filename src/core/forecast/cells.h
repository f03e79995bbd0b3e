#pragma once

#include <map>
#include <optional>
#include <random>
#include <set>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "core/forecast/forecast.pb.h"
#include "wire/control.pb.h"

namespace ferry::forecast {

// One cell of an inventory as its hosts would report it, with a job that has yet to begin.
struct CellLayout {
  struct Guest {
    wire::VmSpec spec;
    std::string host;
    bool is_in_job = false;
    std::optional<std::string> no_hybrid;  // for its next move, as in the API
    wire::LocalDisks disks;                // as its host would report a real VM's
  };

  std::map<std::string, wire::Report> hosts;  // each pool's `free_mib` is with no guest there
  std::vector<std::string> closed_hosts;      // they take no guests, even after their patch
  std::set<std::string> racks;
  std::vector<Guest> guests;
  api::Command::SubmitJob job;
  wire::Mode default_mode = wire::POSTCOPY;
  uint32_t max_in_flight = 0;  // its share of the controllers' ceiling
  // The cell whose share of the job's ceilings it takes over, if they are too low for all at once.
  std::optional<size_t> after_cell;
  // This cell runs the job's canary, which the other cells wait for.
  bool has_canary = false;
  Duration begins_at{};  // after the start of the whole job
  // Some guests of this cell and of another wait for the same places of a disruption budget.
  bool shares_a_budget = false;
};

// `random` places the guests of a sketch.
Result<std::vector<CellLayout>> lay_out_cells(Inventory inventory, std::mt19937_64& random);

}  // namespace ferry::forecast
