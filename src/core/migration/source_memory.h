#pragma once

#include <string>

#include "core/migration/page_range.h"
#include "core/migration/state_store.h"

namespace ferry::migration {

// All that the protocol may ask about an outgoing guest's memory.
class SourceMemory : public StateStore {
 public:
  // The end of a run of zero pages that starts here, or the page itself if it is not zero. The run
  // need not be the longest.
  virtual uint64_t zeros_end(PageIndex page) const = 0;

  // The pages that have failed to be read, in order. Every later read of them fails too.
  virtual PageRanges unreadable_pages() const { return {}; }
  // A sentence about the guest that names them, if there are any.
  virtual std::string why_unreadable() const { return {}; }

  // 64 pages' bits: written since they were last cleared.
  virtual uint64_t dirty_word(uint64_t index) const = 0;
  // A write that a later read of these pages might miss sets its bit again.
  virtual void clear_dirty(PageRange range) = 0;

  // Whether the guest has run since forget_runs(). If this is false after some pages were read,
  // they were as the guest had left them when it stopped. It outlives the agent and the guest.
  virtual bool has_run() const = 0;
  // Whether its owner has ended the stopped guest since then. Its pages are unchanged.
  virtual bool has_ended() const { return false; }
  // Whether its hypervisor has been told to end, or has ended. The guest may not know that yet.
  virtual bool is_being_ended() const { return false; }
  [[nodiscard]] virtual bool forget_runs() = 0;

  // Hints, which may be wrong.
  virtual uint64_t data_pages() const = 0;
  virtual PageRanges busy_pages(size_t most_ranges) const = 0;
};

}  // namespace ferry::migration
