#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "core/fleet/cell.h"
#include "core/forecast/cells.h"

namespace ferry::forecast {

// Simulated hosts of one cell, with their leader, which is the controller's real fleet::Cell. The
// hosts obey at once and report only when something changes, and writing to the store takes no
// time.
class Hosts {
 public:
  using Index = size_t;  // of a guest, in the cell's list

  // Callbacks for the leader's orders. Each move is identified by its guest.
  struct Listener {
    std::function<void(Index guest, const wire::MigrationSpec& move)> prepare;
    std::function<void(Index guest)> release;
    std::function<void(Index guest)> abort;
    std::function<void(const std::string& host)> patch;
  };
  struct Progress {
    bool is_split = false;
    uint64_t pages_arrived = 0;
    Duration paused_for{};
  };

  // Submits the job.
  Hosts(const CellLayout& cell, const api::Rules& rules, Listener listener, uint64_t seed,
        Time now);

  void note_progress(Index guest, const Progress& progress);
  void end_move(Index guest, wire::Outcome::Result result);
  void set_connected(const std::string& rack, bool connected, Time now);
  void reboot(const std::string& host);
  // A roll halts when its window closes. This lets it go on, to show how long it would need.
  void lift_window(Time now);

  // Passes reports and orders until there are none. Returns when the leader next has work to do.
  Time exchange(Time now);

  bool job_has_ended() const { return job_has_ended_; }
  bool canary_has_passed() const { return canary_has_passed_; }
  api::Job job() const;
  fleet::Cell& leader() { return leader_; }

 private:
  struct Host {
    wire::Report self;       // its report, without its guests and migrations
    std::set<Index> guests;  // those of which it has an image
    bool connected = true;
    bool draining = false;
  };
  struct Guest {
    wire::VmSpec spec;
    Host* host = nullptr;
    uint64_t generation = 1;
    wire::MigrationSpec move;  // empty while the guest is not moving
    Host* destination = nullptr;
    bool released = false;
    Progress progress;
    std::optional<std::string> no_hybrid;
    wire::LocalDisks disks;  // a real VM's
  };

  void submit(const CellLayout& cell, Time now);
  void note_news(const Host* host);
  wire::Report report(Host& host);
  void obey(Host& host, const wire::Orders& orders);
  void migrate(Host& host, const wire::Orders::Migrate& order);

  const Listener listener_;
  std::map<std::string, Host> hosts_;
  std::vector<Guest> guests_;
  std::set<std::string> with_news_;
  fleet::Cell leader_;
  bool job_has_ended_ = false;
  bool canary_has_passed_ = false;
};

}  // namespace ferry::forecast
