// Gives the planner what the leader has learned (model/experience.h), and gives up on moves that
// are going nowhere.
#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// For a layout that has every host, each at its `index_in_plan`.
void add_experience(const Model& model, Layout& layout);
void add_experience(const Model& model, const Vm& vm, Layout::Guest& guest);
void add_experience(const Model& model, const Migration& migration, Layout::Flow& flow);

// Whether its source must keep the guest for now, because of its destination or its job's window.
bool is_handover_held(const Model& model, const Migration& migration);
// When it last got nearer its end. Later passes count, but not those that only fill a hold.
Time last_progress(const Model& model, const Migration& migration);

// How long the move is expected to go on.
double seconds_left(const Model& model, const Layout& layout, const Migration& migration);

// If the move could be left for another destination, and is doing badly enough to think of that:
// the longest that a move elsewhere may take for that to pay, and the reason to give.
struct Doubt {
  double worth_s;
  std::string reason;
};
std::optional<Doubt> doubt_about(const Model& model, const Layout& layout,
                                 const Migration& migration);

// Agents never time a migration out, so the leader does, for those that have not committed.
void abort_stuck_migrations(Model& model);

}  // namespace ferry::fleet
