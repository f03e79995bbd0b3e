#pragma once

#include <map>

#include "base/units.h"
#include "migration/page_set.h"
#include "migration/source_memory.h"
#include "wire/lane.pb.h"

namespace ferry::migration {

// The source's answers, and its mirror of what the destination holds.
class PageServer {
 public:
  // `copied` lives in the control block: the pages that the warm pass has read.
  PageServer(SourceMemory& memory, PageSet copied);

  // Fills in the answer, and gives the pages of its payload.
  Result<PageRanges> answer(const wire::Fetch& fetch, wire::Pages& answer);

  // Settles the last channel's answers. True if the mirror now equals the destination's set.
  bool reconcile(const wire::Ledger& ledger);
  Result<> take_map_part(const wire::LaneMessage::MapPart& part);

  // Called now and then in the warm pass. False once the guest undoes most of what is copied.
  bool warm_pass_pays(Time now);

  uint64_t missing() const { return mirror_.missing(); }

 private:
  struct WarmSample {
    Time at;
    uint64_t copied;
    uint64_t clean;
    uint32_t bad_in_a_row;
  };

  void read(const PageRanges& asked, bool provisional, PageRanges& data, PageRanges& zeros);
  void begin_copy(PageRange range);
  uint64_t clean_word(uint64_t index) const;
  void settle(uint64_t fetch);

  SourceMemory& memory_;
  PageSet copied_;
  TalliedSet mirror_;
  std::map<uint64_t, PageRanges> unsettled_;
  WarmSample sample_{};
};

}  // namespace ferry::migration
