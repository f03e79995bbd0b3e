#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// The only writer of what hosts and paths have shown of their speed and their failures
// (model/experience.h). Its work follows the moves in flight and the paths that have disappointed,
// and not the size of the cell.
class Learner {
 public:
  explicit Learner(Model& model) : model_(model), cell_(model.experience.value_) {}

  // Reads the moves' speeds, and works out which hosts are slow.
  void tick();
  void note_arrival(const Migration& migration);
  // For a move that was aborted while both of its hosts could be heard.
  void note_failure(const Migration& migration);

 private:
  struct Traffic;

  void count_bytes(const Migration& move);
  bool read_speed(const Migration& move);
  void begin_streak(const Migration& move);
  double rate_to_expect(const Migration& move, const Traffic& traffic) const;
  void weigh_speed(const Migration& move, const Traffic& traffic);
  void sample_uplinks();
  void note_contrasts(const std::vector<const Migration*>& moves);
  void clear_mended_hosts(const Migration& arrived);
  void forget_old_paths();
  void blame_hosts();
  void blame_uplinks();
  PathExperience& path_of(const Migration& move);

  // learner_links.cc
  void note_use(const Migration& move, bool has_arrived);
  void measure_widths();

  Model& model_;
  CellExperience& cell_;
};

// What a move between two sound hosts with these links should reach, in bytes a second; 0 if
// nothing tells.
double expected_rate(const Model& model, const Host& source, const Host& destination);

inline double seconds_taken(const Migration& ended) {
  return ended.status->ended_at - ended.progress->figures.started_at();
}

// Null if the path has not disappointed.
const PathExperience* find_path(const Model& model, const Migration& move);

}  // namespace ferry::fleet
