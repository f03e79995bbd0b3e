#pragma once

#include <cstddef>

#include "core/migration/page_set.h"

namespace ferry::migration {

// The pages of one answer that the caller may write. Nobody else may write them until the install
// is committed.
struct Install {
  struct Copy {
    PageRange pages;
    uint64_t payload_page;  // where in the frame's payload their bytes start
  };

  uint64_t fetch = 0;
  bool provisional = false;
  std::vector<Copy> copies;
  PageRanges zeros;
  PageRanges touched;  // any of `zeros` that are among these are given memory, and are no holes
  PageRanges good;     // provisional copies that become held as they are
  uint64_t duplicates = 0;
  uint64_t first_arrivals = 0;  // copies of pages that had no provisional copy
};

// Promise 2: the only way for bytes to enter an incoming image. A page is claimed, then written (by
// any thread, outside any lock), then held, and only then mapped. A held page is never claimed
// again, so nothing that the guest could have seen is ever overwritten.
class Gate {
 public:
  // Both sets live in the control block.
  Gate(PageSet held, PageSet provisional);

  Install claim(bool provisional, const PageRanges& data, const PageRanges& zeros,
                const PageRanges& good);
  // The bytes are in place. Returns how many non-zero pages arrived for the first time.
  uint64_t commit(const Install& install);
  // The bytes could not be written.
  void abandon(const Install& install);
  // These pages no longer have a provisional copy, and so may be given another.
  void discard_copies(const PageRanges& pages);
  // Every provisional copy is good. They all become held, unless some page has none.
  [[nodiscard]] bool hold_all_copies();

  uint64_t pages_being_written() const { return pages_being_written_; }
  bool idle() const { return installs_ == 0; }
  const TalliedSet& held() const { return held_; }
  const PageSet& provisional() const { return provisional_; }

 private:
  template <typename Allowed>
  PageRanges claim_runs(PageRange range, Allowed allowed);

  TalliedSet held_;
  PageSet provisional_;  // has a provisional copy, which the guest can't see
  PageSet claimed_;
  uint32_t installs_ = 0;
  uint64_t pages_being_written_ = 0;
};

}  // namespace ferry::migration
