// Draws the operator's policies and selectors, and checks where leaders send guests.
#pragma once

#include <map>
#include <set>

#include "core/fleet/model/model.h"

namespace ferry::sim {

struct World;

class Placements {
 public:
  explicit Placements(World& world);

  const std::vector<api::Rules::Policy>& policies() const { return policies_; }
  void drop_notices();
  void drop_policies() { policies_.clear(); }
  std::string draw_selector() const;

  const api::Rules::Policy& policy_of(const fleet::Vm& vm) const;
  bool allows(const fleet::Job& job, const fleet::Vm& vm, const std::string& host) const;

 private:
  World& world_;
  std::vector<api::Rules::Policy> policies_;
};

// Checks every move that one leader begins, whether it empties a host, loads a canary or makes
// room, and every job that it gives up for lack of room.
class PlacementCheck {
 public:
  explicit PlacementCheck(World& world) : world_(world) {}

  void operator()(const fleet::Model& model);

 private:
  // What a host has to offer, and since when.
  struct Offer {
    uint64_t free_pages = 0;                  // if it is steady and in service
    const fleet::Job* coming_from = nullptr;  // a roll that is patching it, and is to open it
    Time since;
  };

  void note_offer(const fleet::Model& model, const fleet::Host& host);
  void check_move(const fleet::Model& model, const fleet::Migration& move) const;
  void check_verdict(const fleet::Model& model, const fleet::Job& job, Time seen_at) const;

  World& world_;
  std::set<std::string> moves_;
  std::map<std::string, Time> jobs_;  // the unfinished ones, and when each was first seen
  std::map<std::string, Offer> offers_;
  bool has_looked_ = false;
};

}  // namespace ferry::sim
