#pragma once

#include <array>
#include <atomic>
#include <deque>

#include "core/migration/page_set.h"
#include "core/migration/record.h"

namespace ferry::migration {

// Of one page, under a key that only the source's agent knows.
using Digest = std::array<uint64_t, 2>;

// The digests of one frame's payload. Whoever sends the frame takes each of the very bytes that it
// sends, on any thread and without the migration's lock, since the guest is writing meanwhile.
class SentDigests {
 public:
  explicit SentDigests(size_t pages) : digests_(pages) {}

  // Room for the digests of the payload's next pages. They count once add() is called.
  std::span<Digest> next(size_t pages);
  void add(size_t pages) { taken_.fetch_add(pages, std::memory_order_release); }

  bool is_complete() const { return taken_.load(std::memory_order_acquire) == digests_.size(); }
  std::span<const Digest> all() const { return digests_; }

 private:
  std::vector<Digest> digests_;
  std::atomic<size_t> taken_ = 0;
};

// Pages for the agent to read, without the migration's lock, and then what it has found.
struct Reading {
  PageRanges data;
  PageRanges zeros;               // the agent leaves only those that are zeros now
  std::vector<Digest> digests;    // the agent adds one for each page of `data`
  uint64_t pages = 0;             // as planned
  const Digest* table = nullptr;  // of each page's copy; without the lock it may only be prefetched
};

// What the destination's provisional copies hold, so that a copy can be shown to be good though
// nothing has tracked the writes to its page.
//
// Promise 2: a page is known only if exactly one copy has been made since the destination had none.
// Of two copies, nobody knows which it has kept. A page that is not known is simply never found
// unchanged. It takes 16 bytes for each page of data.
class Digests {
 public:
  static uint64_t words_needed(uint64_t pages);
  // Whether these words have seen every answer of that move. An agent that had no digests may have
  // served it since, but only under a later epoch.
  static bool are_current(std::span<const uint64_t> words, const Record& record);
  // `words` outlast the agent, which may die between any two stores. They must be zeros, or
  // current. Without them it takes memory of its own, and gives nothing if there is none.
  static std::unique_ptr<Digests> create(uint64_t pages, std::span<uint64_t> words = {});

  void on_channel_opened(const Record& record);

  // The destination has no copy of these pages, and none is on its way.
  void begin_copy(PageRange range);
  // A provisional answer has been made. The result, if there is one, goes with its frame.
  std::shared_ptr<SentDigests> on_answer(const PageRanges& data, const PageRanges& zeros);
  // Frames that have not been read by now may never be.
  void on_channel_closed();

  // Adds the known pages of the range to `readings`, each of which takes under a millisecond.
  void plan(PageRange range, std::vector<Reading>& readings);
  // The pages that were read as their copies are.
  PageRanges unchanged(const Reading& reading) const;

 private:
  using Owned = std::unique_ptr<uint64_t, decltype(&std::free)>;
  struct Frame {
    PageRanges pages;
    std::shared_ptr<const SentDigests> digests;
  };

  Digests(uint64_t pages, std::span<uint64_t> words, Owned owned);
  uint64_t digested_word(uint64_t index) const { return data_.word(index) & ~unread_.word(index); }
  bool is_digested(uint64_t page) const;
  void forget(PageRange range);
  bool take_if_read(const Frame& frame);
  void take_read_frames();

  Owned owned_;
  std::span<uint64_t> words_;  // the receiver, the epoch, the table, data_, zeros_ and unread_
  Digest* table_;
  // A page is in at most one of these three.
  PageSet fresh_;  // no copy has been made since begin_copy()
  PageSet data_;   // one has, with data
  PageSet zeros_;  // only zeros have been sent

  std::deque<Frame> frames_;  // whose digests are awaited
  PageSet unread_;            // their pages
};

}  // namespace ferry::migration
