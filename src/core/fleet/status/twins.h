// Finds a VM that runs on two hosts of the cell with one UUID, as when an orchestrator starts it on
// the host that it has left. Both copies then write to its disks, unless a lock stops one.
#pragma once

#include <map>
#include <string>

#include "core/fleet/model/model.h"

namespace ferry::fleet {

class Twins {
 public:
  // Call it often, once the leader is ready. It reads the hosts' censuses about once a second.
  void tick(const Model& model);
  void add_concerns(api::CellStatus& status) const;

 private:
  struct Suspicion {
    Time since;  // by Model::awake(), for as long as the same hosts have had it
    bool is_confirmed = false;
    std::map<std::string, std::string> names;  // of its domains, by host
  };

  std::map<std::string, Suspicion> suspicions_;  // by UUID
  Time next_look_at_;
  bool has_looked_ = false;
};

// This cell's part of the search of twins_across_cells.h.
api::StartedDomains search_domains(const Model& model, const api::DomainSearch& search);

}  // namespace ferry::fleet
