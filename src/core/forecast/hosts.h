#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "core/fleet/cell.h"
#include "core/forecast/cells.h"

namespace ferry::forecast {

// A cell's hosts as their leader sees them, and that leader: the controller's own fleet::Cell. The
// hosts obey at once and report only when something changes, and the store takes no time.
class Hosts {
 public:
  using Index = fleet::Index;

  // What the leader has the hosts do. A move is known by its guest.
  struct Listener {
    std::function<void(Index guest, Index source, Index destination)> prepare;
    std::function<void(Index guest)> release;
    std::function<void(Index guest)> abort;
    std::function<void(Index host)> patch;
  };
  struct Progress {
    bool is_split = false;
    uint64_t pages_arrived = 0;
    Duration paused_for{};
  };

  // Submits the job.
  Hosts(const CellLayout& cell, const Inventory& inventory, Listener listener, uint64_t seed,
        Time now);

  void note_progress(Index guest, const Progress& progress);
  void end_move(Index guest, wire::Outcome::Result result);
  void set_connected(Index host, bool connected, Time now);
  void reboot(Index host);

  // Passes reports and orders until there are none. Returns when the leader next has work to do.
  Time exchange(Time now);

  bool job_has_ended() const { return job_has_ended_; }
  bool canary_has_passed() const { return canary_has_passed_; }
  api::Job job() const;

 private:
  struct Host {
    wire::Report self;       // less its guests and migrations
    std::set<Index> guests;  // that it has an image of
    bool connected = true;
    bool draining = false;
  };
  struct Guest {
    wire::VmSpec spec;
    Index host = 0;
    uint64_t generation = 1;
    wire::MigrationSpec move;  // empty while it is at rest
    Index destination = fleet::kNone;
    bool released = false;
    Progress progress;
  };

  void submit(const CellLayout& cell, const Inventory& inventory, Time now);
  wire::Report report(Index index);
  void obey(Index index, const wire::Orders& orders);
  void migrate(Index index, const wire::Orders::Migrate& order);

  const Listener listener_;
  std::vector<Host> hosts_;
  std::vector<Guest> guests_;
  std::set<Index> with_news_;
  fleet::Cell leader_;
  bool job_has_ended_ = false;
  bool canary_has_passed_ = false;
};

}  // namespace ferry::forecast
