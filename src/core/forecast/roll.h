#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/units.h"
#include "core/fleet/model/rules.h"
#include "core/forecast/cells.h"
#include "core/forecast/figures.h"

namespace ferry::forecast {

// When a count rose or fell, and by how much.
using Changes = std::map<Duration, int>;

// What happened in one cell.
struct Tally {
  Duration length{};
  std::optional<double> canary_passed_s;  // if it was in this cell, and passed
  std::vector<double> moves;              // for each guest
  std::vector<double> stall_s;
  std::vector<double> calm_stall_s;
  std::vector<double> split_s;  // for each move
  uint32_t hosts_unpatched = 0;
  double bytes = 0;
  uint32_t cross_rack_moves = 0;
  uint32_t whole_moves = 0;
  Changes in_flight;
  Changes hosts_down;
  std::vector<uint32_t> frozen;  // how many guests each switch reboot froze
  uint32_t flaps = 0;
  uint32_t pauses = 0;
};

// A hundredth of a patch's time. To put a step off for so long lengthens a roll by a few percent at
// most.
Duration harmless_delay(const Inventory& inventory);
// Whether the cell shares a budget in a roll, and is large enough that to run it beside others is
// worth such delays.
bool runs_side_by_side(const CellLayout& cell, const Inventory& inventory);

// One cell's part of the job, run by the real leader under fake time. Times count from its start.
class CellRoll {
 public:
  // `share` is the cell's part of the fleet's racks. `on_moved` is called at the end of each
  // guest's first move.
  static std::unique_ptr<CellRoll> begin(CellLayout cell, const Inventory& inventory,
                                         const Figures& figures, double share, uint64_t seed,
                                         std::function<void()> on_moved);
  virtual ~CellRoll() = default;

  // It stops early if its part ends.
  virtual void run_until(Duration time) = 0;
  virtual Duration next_event() const = 0;
  virtual bool has_ended() const = 0;
  // Whole once it has ended.
  virtual const Tally& tally() const = 0;

  // The places of disruption budgets that its leader holds (fleet/model/budget_claims.h).
  virtual api::BudgetPlaces held_places() = 0;
  // Lets its leader take the places that it waits for, as far as other cells leave any.
  // Returns false if it waits for some, and got none.
  virtual bool claim_places(const std::function<api::BudgetPlaces()>& held_elsewhere) = 0;

  // In place of claims (budget_shares.h). For each group, the first gives the most guests that have
  // waited in any plan since its last call.
  virtual fleet::Places take_awaited_places() = 0;
  virtual void set_share(const std::string& group, uint32_t places) = 0;
  virtual size_t moves_in_flight() const = 0;
};

}  // namespace ferry::forecast
