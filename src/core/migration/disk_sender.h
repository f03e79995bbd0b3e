#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "base/result.h"
#include "core/migration/disk_job.h"
#include "core/migration/write_limit.h"
#include "wire/lane.pb.h"
#include "wire/reason.h"

namespace ferry::migration {

// The source's part in copying a guest's local disks (docs/internals/disks.md). Nothing here needs
// to survive a crash: the guest has the rounds, and the destination has the position.
//
// Promise 6: is_whole() holds only once the destination has synced a round of which the guest has
// said, in the present stop, that nothing was written after it was closed. Every block of a round
// is read after that closing, and the destination takes the rounds in order.
class DiskSender {
 public:
  struct Answer {
    uint32_t lane = 0;
    Time asked_at;
    wire::Pages pages;
    DiskBytes blocks;
  };
  struct Conditions {
    bool may_begin = false;  // a copy that has yet to begin
    bool may_go_on = false;
    bool is_hindered = false;  // by other traffic, so that a long round says nothing of the guest
    Duration longest_short_round{};
    Duration rest = 20ms;  // between short rounds, each of which costs the destination a sync
    // The guest finds its last writes within its Stop, as a real VM does. The time that it takes
    // to list a round then says nothing of how long the last one will take.
    bool lists_as_it_stops = false;
    bool may_slow_writes = false;
  };
  struct Work {
    std::vector<DiskJob> jobs;
    std::optional<uint64_t> round_to_announce;
    bool calls_for_guest = false;  // with that: the destination is to start a real VM's QEMU
    std::vector<Answer> answers;
  };

  explicit DiskSender(uint64_t blocks) : blocks_(blocks) {}

  // Each fails if the destination has broken the protocol.
  Result<> on_synced(const wire::DiskPosition& position, Time now);
  Result<> on_fetch(uint32_t lane, const wire::Fetch& fetch, Time now);
  void on_job(DiskJob job);
  void on_channel_closed();
  // The guest has answered a Stop.
  void on_stopped() { is_stopped_ = true; }
  // That stop is over, or is to be made again.
  void on_stop_ended();
  // It is over because its round was late, though the path was sound.
  void on_stop_too_long();

  Work poll(const Conditions& conditions, Time now);
  Time deadline() const;

  // Rounds have been short, and the destination has a guest, so the move of the memory may begin.
  bool has_converged() const { return has_converged_; }
  // A stop would need only one short round, and the copy is marked as leaving.
  bool allows_stop() const { return is_marked_ && is_short_ && next_.has_value(); }
  bool is_whole() const { return is_whole_; }
  // Why the move must be aborted, unless it is empty.
  const wire::Reason& failure() const { return failure_; }
  Duration slowed_for() const { return limit_.slowed_for(); }

 private:
  struct Round {
    uint64_t number = 0;
    uint64_t sent_to = 0;
    uint64_t listed_to = 0;
    Time began_at;
    bool awaits_list = false;  // and is timed only from then on
    bool is_hindered = false;
    bool is_last = false;
    uint64_t data_blocks = 0;
    std::deque<PageRange> listed;      // between sent_to and listed_to
    std::vector<uint64_t> file_bytes;  // as in the latest list
  };
  struct Asked {
    uint32_t lane = 0;
    Time at;
    uint64_t id = 0;
    uint64_t round = 0;
    uint64_t blocks = 0;
  };
  struct Listing {
    uint64_t job = 0;
    bool is_in_stop = false;
  };

  DiskJob& add_job(DiskJob::Kind kind);
  bool agrees_on_bases();
  void begin_round(Time now);
  void ask_for_list();
  void take_list(const DiskJob& job);
  void serve_fetches();
  static Answer answer_to(const Asked& asked);
  void finish(Answer answer, const DiskJob& read);
  void judge_round(Time now);
  void await_guest(bool is_lacking, Time now);
  void renew_limit(const Conditions& conditions, Time now);

  const uint64_t blocks_;
  Work work_;
  uint64_t jobs_ = 0;
  bool is_opening_ = false;
  bool is_open_ = false;
  bool is_marking_ = false;
  bool is_marked_ = false;
  // The bases that the destination last said it has, and the job that compares them with ours.
  wire::DiskPosition claimed_;
  uint64_t comparing_ = 0;

  // On this channel. After the destination's first word, exactly one of the first two is set.
  std::optional<wire::DiskPosition> next_;
  std::optional<Round> round_;
  std::optional<Listing> listing_;
  std::deque<Asked> fetches_;
  std::map<uint64_t, Answer> reads_;  // by job
  size_t unfinished_reads_ = 0;       // those of earlier channels too
  std::optional<Time> rest_until_;
  std::optional<Time> called_at_;  // for the destination's guest, which it still lacks

  bool is_stopped_ = false;
  bool is_whole_ = false;
  bool is_short_ = false;  // the latest round
  bool has_converged_ = false;
  Conditions conditions_;  // at the last poll
  WriteLimit limit_;
  uint64_t least_round_blocks_ = UINT64_MAX;  // since the latest short round
  uint32_t futile_rounds_ = 0;
  uint32_t long_stops_ = 0;
  wire::Reason failure_;
};

}  // namespace ferry::migration
