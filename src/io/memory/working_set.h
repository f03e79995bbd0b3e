#pragma once

#include <array>
#include <functional>

#include "base/mutex.h"
#include "base/units.h"
#include "core/migration/page_set.h"

namespace ferry::memory {

// Which pages a guest keeps coming back to, learned from its accessed or dirty bits: for each page,
// in how many samples it was seen, up to seven. Thread-safe.
class WorkingSet {
 public:
  explicit WorkingSet(uint64_t pages);

  // Gives 64 pages' bits, and clears them.
  using TakeWord = std::function<uint64_t(uint64_t index)>;

  // Takes a sample, unless the last is too recent.
  void watch(const TakeWord& take, Time now);
  void sample(const TakeWord& take);
  // The busy pages, busiest first. Empty if the samples predict each other little better than
  // chance.
  migration::PageRanges busiest(size_t most_ranges);
  // False if every word of bits so far was all ones or all zeros, as with bits for whole huge
  // pages.
  bool has_seen_single_pages();

 private:
  struct Counts {
    uint64_t ones, twos, fours;  // three bits of 64 pages' counters
    uint64_t latest;             // seen in the last sample

    uint64_t seen() const { return ones | twos | fours; }
  };

  const uint64_t pages_;
  Mutex mutex_;
  // From calloc(), so that the kernel allocates a large one only as it is used.
  std::unique_ptr<Counts[], decltype(&std::free)> counts_ FERRY_GUARDED_BY(mutex_);
  Time sampled_at_ FERRY_GUARDED_BY(mutex_);
  uint32_t samples_since_halving_ FERRY_GUARDED_BY(mutex_) = 0;
  // How many pages were seen again, and how many would have been by chance; both fade.
  double repeats_ FERRY_GUARDED_BY(mutex_) = 0;
  double chance_repeats_ FERRY_GUARDED_BY(mutex_) = 0;
  uint64_t pages_seen_ FERRY_GUARDED_BY(mutex_) = 0;
  bool has_seen_single_pages_ FERRY_GUARDED_BY(mutex_) = false;
};

}  // namespace ferry::memory
