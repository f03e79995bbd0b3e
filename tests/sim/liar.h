// What an attacker with one host's key adds to that host's reports. The lies are about guests that
// the host has no part in.
#pragma once

#include <map>
#include <set>

#include "core/fleet/cell.h"
#include "tests/sim/machine.h"

namespace ferry::sim {

class Liar {
 public:
  explicit Liar(World& world);

  // The attacker knows the ids of the guests in `known_ids`. Of the rest it knows only the names,
  // and makes up ids. The report has nothing but the false claims.
  wire::Report claims(const Machine& host, const fleet::Cell& leader,
                      const std::set<std::string>& known_ids);

 private:
  World& world_;
  const uint64_t constancy_percent_;  // how often it says of a guest what it said the last time
  std::map<std::pair<Node, std::string>, wire::Report> stories_;
};

inline bool is_made_up(std::string_view id) { return id.starts_with("made-up-"); }

}  // namespace ferry::sim
