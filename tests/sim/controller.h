#pragma once

#include <set>

#include "core/fleet/cell.h"
#include "tests/sim/machine.h"

namespace ferry::sim {

// A fake etcd: the records, and the leader's lease, which guards every write.
struct Store {
  struct Contents {
    uint64_t term = 0;
    std::map<std::string, records::Record> records;
  };

  // Goes back to how it was after some earlier write, or before the first.
  void roll_back(size_t writes_kept);
  void apply(const fleet::Write& write);

  Contents contents;
  uint64_t rollbacks = 0;
  uint64_t lease_id = 0;  // identifies the leadership that holds it
  Time lease_ends_at;
  std::vector<std::pair<uint64_t, fleet::Write>> log;  // with the term of each
  bool rolled_back = false;                            // since the last election
};

// A replica: the real Cell while it believes that it leads, and a small stand-in for the election.
class Controller {
 public:
  Controller(World& world, Node node);

  void start();
  void kill();
  // Gives the host's end of a new link, or null if this replica doesn't take it.
  Socket* accept(Machine& host, bool fallback);
  // Null unless it leads in fact, and can answer.
  const fleet::Cell* leading_cell() const;
  void command(const api::Command& command);
  void read_rules();

  const Node node;
  Process process;

 private:
  struct Link {
    Socket* socket;
    Time heard_at;
  };

  bool reaches_store() const;
  void keep_seat();
  void take_lease();
  void step_down(std::string_view reason);
  // The task is dropped if this leadership ends first.
  void later(Duration delay, Task task);

  void on_packet(const HostId& host, Socket& socket, const Packet& packet);
  void hear(wire::Report report, Time now);
  void tick();
  void poll();
  void write(std::vector<fleet::Write> writes);
  void note_recorded(const records::Record& record);
  void probe(const fleet::Probe& probe);
  void run_command(const fleet::Patch& patch);

  World& world_;
  uint64_t highest_term_ = 0;
  std::optional<fleet::Cell> cell_;
  std::set<std::string> seen_running_;  // guests, in this term
  // Guests that were presumed lost when this leader was asked to delete them.
  std::set<std::string> sought_deletions_;
  std::map<std::pair<std::string, std::string>, std::string>
      losses_;  // guests, by host and outcome
  uint64_t lease_id_ = 0;
  Time store_heard_at_;
  bool poll_due_ = false;
  std::map<HostId, Link> links_;
};

}  // namespace ferry::sim
