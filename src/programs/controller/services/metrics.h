#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/units.h"
#include "core/fleet/api.pb.h"

namespace ferry::controller {

// What /metrics shows. Every label comes from a fixed set, or is a cell or an active job.
// Thread-safe.
class Metrics {
 public:
  enum class Refusal { kHandshake, kIdentity, kBadFrame, kVersion, kTerm, kCapacity, kToken };

  Metrics();
  ~Metrics();

  void count_refusal(Refusal refusal);
  void count_report();
  void count_connections(int change);
  void count_request(const std::string& route, int status, Duration took);
  void count_store_write(Duration took);
  void count_webhook_failure();
  void count_event(const api::Event& event);

  // A cell is shown only by its leader, so sums over controllers are right.
  struct Cell {
    api::CellStatus status;
    std::vector<api::Job> jobs;  // its parts of them, which may have ended before the whole
    std::vector<api::Migration> paused;
  };
  void show_cell(Cell cell);
  void hide_cell(const CellId& cell);
  // Every controller shows what it last saw of the whole fleet.
  void show_fleet(std::vector<api::Concern> concerns, std::vector<api::Job> active_jobs);

  std::string text(bool store_reachable) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace ferry::controller
