#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "core/migration/disk_job.h"
#include "core/transport/lane.h"
#include "wire/lane.pb.h"

namespace ferry::migration {

// So much may be asked for or unsynced. It bounds the agent's memory, and what any fault can have
// sent again.
constexpr uint64_t kMostUnsyncedBlocks = 16 * kMiB / kPageBytes;

// The destination's part in copying a guest's local disks (docs/internals/disks.md).
//
// Promise 6: its position passes a block only after a sync that began when that block had been
// written. A channel's spans don't overlap, and neither a new round nor a new channel begins while
// a write is under way. So no write can overtake a later one to the same block.
class DiskReceiver {
 public:
  enum class Goal {
    kCopy,
    kMark,    // the guest is loading
    kUnmark,  // it is refused
  };
  struct Answered {
    uint64_t asked_blocks = 0;
    uint64_t data_blocks = 0;
  };
  struct Work {
    std::vector<DiskJob> jobs;
    std::optional<wire::DiskPosition> position_to_tell;
  };

  // With `may_be_marked`, an earlier agent may have marked the copy as current.
  DiskReceiver(uint64_t blocks, bool may_be_marked, bool has_a_base = false)
      : blocks_(blocks),
        bases_(has_a_base ? Bases::kUnread : Bases::kKnown),
        mark_(may_be_marked ? Mark::kUnknown : Mark::kArriving) {}

  // A real VM's QEMU can't open its files before they are nearly whole. Between these two calls the
  // source is told that there is no guest here, and so does not begin on the memory.
  void on_guest_awaited() { guest_ = Guest::kAwaitsDisks; }
  void on_guest_up() { guest_ = Guest::kUp; }
  bool keeps_guest_waiting() const { return guest_ == Guest::kAwaitsDisks; }

  // Each fails if the source has broken the protocol.
  Result<> on_round(uint64_t round, bool calls_for_guest = false);
  Result<Answered> on_answer(const wire::Pages& answer, DiskBytes bytes);
  void on_job(const DiskJob& job, Time now);
  void on_channel_closed();

  // For at most so many blocks; or nothing, if no more is to be asked now.
  std::optional<wire::Fetch> next_fetch(uint32_t lane, uint64_t blocks);
  Work poll(Goal goal, bool has_channel, Time now);
  Time deadline() const { return retry_at_.value_or(Time::max()); }

  // The guest may run only after the first, and a refusal may be told only after the second.
  bool is_marked() const { return mark_ == Mark::kCurrent; }
  bool is_unmarked() const { return mark_ == Mark::kArriving; }
  // Why the guest must be refused, unless it is empty.
  const std::string& failure() const { return failure_; }

  bool awaits_answers() const { return !fetches_.empty(); }
  bool awaits_storage() const { return writes_ > 0 || is_syncing_ || (is_opening_ && !is_open_); }
  uint64_t blocks_in_flight(uint32_t lane) const;
  const wire::DiskPosition& position() const { return synced_; }
  uint64_t first_round_blocks_left() const {
    return synced_.round() == 0 ? blocks_ - synced_.from() : 0;
  }

 private:
  enum class Mark { kArriving, kUnknown, kCurrent };
  enum class Bases { kUnread, kReading, kKnown };
  enum class Guest { kAwaitsDisks, kStarting, kUp };
  struct Asked {
    uint32_t lane = 0;
    uint64_t round = 0;
    uint64_t blocks = 0;
  };
  struct Span {
    uint64_t to = 0;
    uint64_t data_blocks = 0;
    bool is_written = false;
  };

  bool is_new(PageRange span) const;
  bool knows_its_bases();
  void tell_position();
  void sync_if_due();
  void on_synced(const wire::DiskPosition& position);
  void mend_mark(Goal goal, Time now);

  const uint64_t blocks_;
  Work work_;
  Bases bases_;
  wire::DiskPosition digests_;  // only its `bases`
  Guest guest_ = Guest::kUp;
  bool is_opening_ = false;
  bool is_open_ = false;
  wire::DiskPosition synced_;
  std::map<uint64_t, Span> spans_;    // beyond that, by their first blocks
  uint64_t unsynced_blocks_ = 0;      // of those spans, and of the fetches
  std::vector<uint64_t> file_bytes_;  // from the round's last span
  size_t writes_ = 0;
  bool is_syncing_ = false;

  // On this channel.
  std::map<uint64_t, Asked> fetches_;
  uint64_t fetches_made_ = 0;
  bool is_draining_ = false;  // the last channel's spans
  bool has_told_ = false;     // its position in this round
  bool is_announced_ = false;
  bool has_asked_for_all_ = false;  // of this round

  Mark mark_;
  bool is_marking_ = false;
  std::optional<Time> retry_at_;
  std::string failure_;
};

}  // namespace ferry::migration
