#pragma once

#include <array>
#include <mutex>

#include "base/units.h"
#include "memory/page_log.h"
#include "migration/page_set.h"

namespace ferry::memory {

// Which pages a guest keeps coming back to, learned from its accessed bits: for each page, in how
// many samples it was seen, up to seven. Thread-safe.
class Heat {
 public:
  explicit Heat(uint64_t pages);

  // Takes a sample, unless the last is too recent.
  void watch(const PageLog& log, Time now);
  // Busiest first; none if this guest's past says nothing about its future.
  migration::PageRanges busiest(const PageLog& log, size_t most_ranges);

 private:
  struct Counts {
    uint64_t ones, twos, fours;  // three bits of 64 pages' counters
    uint64_t latest;             // seen in the last sample

    uint64_t seen() const { return ones | twos | fours; }
  };

  void sample(const PageLog& log);

  const uint64_t pages_;
  std::mutex mutex_;
  std::unique_ptr<Counts[], decltype(&std::free)> counts_;  // a large one is zeroed lazily
  Time sampled_at_;
  uint32_t samples_since_halving_ = 0;
  // How many pages were seen again, and how many would have been by chance; both fade.
  double repeats_ = 0;
  double chance_repeats_ = 0;
  uint64_t pages_seen_ = 0;
};

}  // namespace ferry::memory
