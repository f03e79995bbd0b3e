#pragma once

#include <latch>
#include <memory>
#include <string>

#include "base/result.h"
#include "programs/guest/disk.h"
#include "programs/guest/memory.h"
#include "programs/guest/page_tables.h"
#include "programs/guest/record.h"
#include "programs/guest/run_gate.h"
#include "programs/guest/state.h"

namespace ferry::guest {

// The model guest's vCPUs, memory and record. Call it only from the main thread; no call blocks. A
// Machine is never destroyed, because a vCPU may be blocked on a page for ever.
class Machine {
 public:
  // kHalt does not wait for a vCPU to finish its access, so the state can't be saved under it.
  enum class Hold { kNone, kForAgent, kForVerifier, kHalt };

  // The threads are made now, so that starting them later costs one wake-up each.
  static Result<Machine*> create(Shape shape, Memory memory, Record record,
                                 std::unique_ptr<Disk> disk = nullptr);

  // Call at most once. The vCPUs don't run until set_hold(kNone).
  Result<> load(State state);
  bool is_loaded() const { return !state_.vcpus.empty(); }

  // Lets the vCPUs run, or asks them to stop. Until they have all stopped, call it again whenever
  // progress_fd is readable.
  void set_hold(Hold hold);
  bool is_still() const { return phase_ == Phase::kStill; }
  bool is_halted() const { return is_still() || phase_ == Phase::kParked; }
  int progress_fd() const { return gate_.left_fd(); }
  void clear_progress_fd() const { gate_.clear_left_fd(); }

  // Call only after load(), and while every vCPU is stopped.
  std::string save() const;

  const Memory& memory() const { return memory_; }
  PageTables& page_tables() { return page_tables_; }
  const Record& record() const { return record_; }
  Disk* disk() { return disk_.get(); }  // null if it has none

 private:
  enum class Phase { kStill, kRunning, kStopping, kParked };

  Machine(Shape shape, Memory memory, Record record, Fd eventfd, std::unique_ptr<Disk> disk);

  void release();
  void stop(Hold hold);
  void park();
  void record_run(Event::Kind kind, Hold hold) const;

  Shape shape_;
  Memory memory_;
  PageTables page_tables_{memory_};
  Record record_;
  std::unique_ptr<Disk> disk_;
  RunGate gate_;
  std::latch threads_up_;
  State state_;
  Phase phase_ = Phase::kStill;
  Hold held_for_ = Hold::kNone;
  bool has_run_ = false;
};

}  // namespace ferry::guest
