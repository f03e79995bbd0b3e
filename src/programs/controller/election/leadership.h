#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/units.h"
#include "programs/controller/controller.pb.h"
#include "wire/features.h"

namespace ferry::controller {

// A job has a part in each cell, and every cell has its own threads.
constexpr size_t kMaxCells = 256;

// Who led what at this controller's last heartbeat.
struct Leadership {
  struct Leader {
    std::string controller;  // empty during an election
    std::string address;
    Term term;
    std::string term_name;  // the name in its fence key; empty unless this controller leads
  };

  std::map<CellId, Leader> cells;
  std::set<CellId> former_cells;         // they have had a leader, and no hosts file has them now
  std::vector<std::string> controllers;  // those alive
  std::map<std::string, Heartbeat> heartbeats;  // theirs
  std::vector<std::string> dead;
  std::map<std::string, Heartbeat> last_heartbeats;  // theirs
  std::set<std::string> commands;  // the flags of those that any of them has, alive or dead
  std::set<std::string> unheard;   // taken to be alive, only because we have just started
  Time lease_end = Time::min();

  // The first live controller does what is done once for the whole fleet.
  bool is_first(const std::string& name) const {
    return !controllers.empty() && controllers[0] == name;
  }

  bool do_all_have(wire::Feature feature) const {
    const auto has_it = [&](const auto& one) { return wire::has_feature(one.second, feature); };
    return !heartbeats.empty() && std::ranges::all_of(heartbeats, has_it);
  }

  // The store gets 2 s beyond the lease, which is enough for etcd to elect a leader of its own.
  bool store_reachable(Time now) const { return now - 2s < lease_end; }
};

}  // namespace ferry::controller
