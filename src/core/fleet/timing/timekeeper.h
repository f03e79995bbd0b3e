#pragma once

#include <vector>

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// Counts where each job's time goes. Nothing is decided by it.
//
// A host's own figures are in its record, and those of a job's moves in the job's. Both join writes
// that are made anyway. A host's record serves the next job too, so once a job has ended, what its
// hosts say is summed up in its own record, which is then sealed. See journal/time-table.md.
class Timekeeper {
 public:
  explicit Timekeeper(Model& model) : model_(model), state_(model.timekeeping.value_) {}

  void load(const std::vector<records::Record>& records);
  // Puts the time since the last call down to what each move and emptying host is doing now.
  void tick();
  // The host's attempt has reached another stage.
  void note_stage(const Host& host);
  // Call it once for each move of the job, in the same write as its end.
  void note_end(const Job& job, const Migration& move);

 private:
  void time_moves(double seconds);
  // Returns whether its record is now too far behind.
  bool time_host(const Job& job, const Host& host);
  void weigh_ended_moves();
  void seal(const Job& job);
  timing::HostTime& time_of(const Job& job, const Host& host);
  timing::HostTime& edit(const Job& job, const Host& host);

  Model& model_;
  Timekeeping& state_;
};

}  // namespace ferry::fleet
