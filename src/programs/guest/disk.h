#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/mutex.h"
#include "base/result.h"
#include "core/migration/page_set.h"
#include "programs/guest/record.h"
#include "programs/guest/run_gate.h"
#include "programs/guest/state.h"
#include "wire/guest.pb.h"

namespace ferry::guest {

// The model's local disk: a file of blocks that say what they are, as its pages do. What each write
// does follows from the seed and the write's number, so a replay needs only their count.
class Disk {
 public:
  Disk(int fd, uint64_t blocks) : fd_(fd), blocks_(blocks) {}

  int fd() const { return fd_; }
  uint64_t blocks() const { return blocks_; }

  // At its boot, on a file that is all holes.
  Result<> fill(const Workload& workload) const;
  // The thread that writes. It passes the gate as a vCPU does, so a stop waits for a write or a
  // flush in progress, and then finds that write in the open round.
  void run(uint32_t place, State& state, RunGate& gate, const Record& record);
  // For the main thread. See ListDisks in guest.proto.
  Result<wire::GuestStatus::DiskList> list(const wire::GuestCommand::ListDisks& command,
                                           bool is_stopped);

 private:
  Result<> write_next(State& state, const Record& record);

  const int fd_;
  const uint64_t blocks_;
  std::string migration_;
  uint64_t open_round_ = 0;
  std::optional<migration::PageSet> closed_;
  Mutex mutex_;
  std::optional<migration::PageSet> open_ FERRY_GUARDED_BY(mutex_);
  bool has_written_ FERRY_GUARDED_BY(mutex_) = false;  // in the open round
};

// Counts the blocks of the file that are not as the first `writes` left them. A block may also be
// as one of the next `unsaved` left it, which is all that a loss of power leaves open.
Result<uint64_t> count_bad_blocks(int fd, const Workload& workload, uint64_t blocks,
                                  uint64_t writes, uint64_t unsaved = 0);

}  // namespace ferry::guest
