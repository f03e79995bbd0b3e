// Checks that no roll widens without a soak. It reads the leaders' records after every input, since
// the API does not show the step in which a soak ends.
#pragma once

#include <map>
#include <set>

#include "core/fleet/cell.h"
#include "core/fleet/model/model.h"

namespace ferry::sim {

struct World;

// Counts the hosts that each roll has patched and not proven, through every election.
class Widths {
 public:
  explicit Widths(World& world) : world_(world) {}

  void on_look(const fleet::Model& model);
  void on_patch(const api::Job& roll, const std::string& host);
  // Whether any leader has seen the roll prove a host of the same hardware.
  bool is_proven(const std::string& roll, const std::string& host) const;

 private:
  struct Roll {
    std::set<std::string> unproven, proven, set_aside;
  };

  size_t count_like(const std::set<std::string>& hosts, const std::string& host) const;

  World& world_;
  std::map<std::string, Roll> rolls_;
};

// Checks that one leader passes a host only after its soak, and none empty while it has guests to
// try it with.
class SoakCheck {
 public:
  explicit SoakCheck(World& world) : world_(world) {}

  void operator()(const fleet::Model& model);

 private:
  // What this leader had shown of a host at the last look.
  struct Seen {
    std::string job;
    fleet::Attempt::Stage stage = fleet::Attempt::kWaiting;
    std::optional<Time> open_since, loaded_since;
    bool carries_guests = false;
    Duration with_guests{};
  };

  void check_soak(const fleet::Model& model, const fleet::Host& host, const Seen& seen);
  void note(const fleet::Model& model, const fleet::Host& host, Seen& seen) const;

  World& world_;
  std::map<std::string, Seen> hosts_;
  std::set<std::string> soaked_empty_;  // jobs, at the last look
  std::optional<Time> looked_at_;       // the first look shows what earlier leaders did
};

}  // namespace ferry::sim
