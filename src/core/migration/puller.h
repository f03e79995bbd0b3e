#pragma once

#include <map>
#include <optional>

#include "core/migration/effects.h"
#include "core/migration/fetch_order.h"
#include "core/migration/gate.h"
#include "core/migration/window.h"

namespace ferry::migration {

constexpr size_t kMaxFetchesInFlight = 128;

// The destination's fetches: those in flight, the next to send, and the ledger that tells the
// source which answers arrived. None of it needs to survive a crash.
class Puller {
 public:
  Puller(const wire::MigrationSpec& spec, const Gate& gate);

  void on_busy_pages(const PageRanges& busy);
  // Only once the pre-copy phase is done: lists the stale copies, and then fetches them again.
  void begin_another_pass();
  bool is_copying_again() const { return again_; }
  // A vCPU waits for a page that is not held.
  void on_fault(PageIndex page, Time now);

  // Each gives nothing if there is nothing to ask now. `on_lane` is where it will be sent.
  std::optional<wire::Fetch> next_urgent(bool read_ahead = true);
  std::optional<wire::Fetch> next_precopy(uint32_t on_lane, Time now);
  std::optional<wire::Fetch> next_final(uint32_t on_lane, Time now);

  // Marks the fetch as answered, and gives its kind. Fails if the answer is not what was asked for.
  Result<wire::Fetch::Kind> accept_answer(const wire::Pages& answer, const PageRanges& data);

  // The provisional copies that the source found still clean after the handover.
  void on_dirty_sync(const PageRanges& good);
  // The final pages in an accepted answer.
  void on_final(const PageRanges& pages);

  struct Unblocked {
    PageRanges pages;
    Duration waited{};  // summed over vCPUs
  };
  // The answer to this fetch has passed the gate.
  Unblocked settle(uint64_t fetch, Time now);

  // The channel is gone. Requires that no accepted answer is unsettled.
  void abandon_fetches();
  wire::Ledger ledger() const;
  void on_ledger_heard(bool agreed);

  bool awaits_answers() const { return !questions_.empty(); }
  // An answer from the urgent lane is being installed, so that lane is not being read.
  bool installs_urgent_answer() const;
  bool precopy_done() const;
  uint32_t blocked_vcpus() const;
  // The waits that are not over yet, summed over vCPUs.
  Duration waiting(Time now) const;
  uint64_t pages_in_flight(uint32_t lane) const;
  const Window& window() const { return window_; }
  Window& window() { return window_; }

 private:
  struct Question {
    wire::Fetch::Kind kind;
    uint32_t lane;
    PageRanges pages;
    uint64_t page_count;
    bool answered = false;
  };
  struct Wait {
    Time since;
    PageRange ask_for;
    uint32_t vcpus = 0;
    std::optional<uint64_t> fetch;
  };

  wire::Fetch ask(wire::Fetch::Kind kind, uint32_t lane, PageRanges pages);
  std::optional<wire::Fetch> next_bulk(wire::Fetch::Kind kind, FetchOrder& order,
                                       const PageSet& have, uint32_t lane, Time now);
  bool awaits(wire::Fetch::Kind kind) const;
  void forget(const Question& question);

  const Gate& gate_;
  const uint64_t image_pages_;
  Window window_;
  FetchOrder final_order_;
  std::optional<FetchOrder> precopy_order_;
  const bool hybrid_;
  bool precopy_order_exhausted_ = false;
  bool again_ = false;
  uint64_t listed_to_ = image_pages_;  // in this pass, stale copies below this have been discarded
  uint64_t synced_to_;                 // provisional copies below this have been judged
  std::map<PageIndex, Wait> waits_;
  std::map<uint64_t, Question> questions_;
  uint64_t next_fetch_ = 0;
  std::vector<uint64_t> settled_;
  std::vector<uint64_t> unanswered_;
  // Pages that the source believes we hold, though we don't: it found them clean but their copies
  // never came, or the gate dropped them while a provisional copy was being written. The ledger
  // counts them, to agree with the source, and they are fetched again.
  PageRanges credited_;
};

}  // namespace ferry::migration
