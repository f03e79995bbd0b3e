#pragma once

#include <map>
#include <string>
#include <vector>

#include "programs/controller/cells/leaders.h"

namespace ferry::controller {

// Tells each cell that is led here, twice a second, what the other cells of its jobs show. From
// that its leader knows whether a roll is held, whose canary to wait for, and when its turn has
// come. It also tells a roll when another of the same patch is held elsewhere, and a
// part that has ended when the whole job has. It lives on the loop of `leaders`.
class JobNews {
 public:
  JobNews(const Election& election, Leaders& leaders, net::EventLoop& loop);

 private:
  struct LastAnswer {
    Time as_of;
    std::vector<api::PatchTrouble> troubles;
    std::vector<api::Job> held_rolls;
    std::map<std::string, Time> jobs_seen_at;  // at first, by id
  };

  void look_for_jobs();
  void pass_on(const api::Job& job, const std::vector<std::string>& own_cells);
  bool knows_other_rolls(const api::Job& job, Time seen_at) const;
  std::string other_rolls_doubt(const api::Job& job) const;

  const Election& election_;
  Leaders& leaders_;
  std::map<std::string, LastAnswer> answers_;  // by cell
  net::Timer timer_;
};

}  // namespace ferry::controller
