#pragma once

#include <optional>

#include "base/units.h"
#include "core/migration/page_server.h"

namespace ferry::migration {

constexpr uint64_t kFewDirtyPages = 8;  // post-copy brings these in one round trip

// Whether another pre-copy pass is worth making. The last pass had to copy `before`, and left
// `dirty`. `recopied` is the sum of the passes after the first, and `data` is the size of the
// first. All are in the same unit.
bool another_pass_pays(double dirty, double before, double recopied, double data);

// The source's decisions in hybrid mode: when to have the guest bring its dirty bits up to date (a
// dirty sync), whether to make another pass, and when to hand over. The guest is never throttled,
// so pre-copy ends when it stops gaining on the guest's writes, and post-copy brings what is left.
// Safety doesn't depend on any of this, so none of it needs to survive a crash.
class Precopy {
 public:
  enum class Step { kWait, kSync, kAnotherPass, kHandOver };
  enum class Pass {
    kUnderWay,
    kMayEndEarly,  // the destination has room for the guest
    kDone,         // the destination has room, and a copy of every page
  };

  Precopy(const PageServer& server, const SourceMemory& memory)
      : server_(server), memory_(memory) {}

  // The first sync starts the tracking. Pre-copy is right only if no write is missed, so it must
  // not begin before that has been answered.
  bool is_tracking() const { return synced_at_.has_value(); }
  bool is_syncing() const { return syncing_since_.has_value(); }

  // A kSync is answered by on_synced().
  Step next(Pass pass, Time now);
  void on_synced() { answered_ = true; }

  // How many passes have ended, and how many pages the last one left dirty.
  uint32_t passes() const { return passes_; }
  uint64_t dirty_pages() const { return last_.copied - last_.clean; }

 private:
  void take_sample(Time now);
  Step end_pass();

  const PageServer& server_;
  const SourceMemory& memory_;
  std::optional<Time> syncing_since_;
  std::optional<Time> synced_at_;
  bool answered_ = false;
  bool synced_after_pass_ = false;
  Duration sync_interval_{};

  PageServer::Copies last_;
  uint32_t samples_behind_ = 0;  // in a row
  uint32_t passes_ = 0;
  uint64_t pass_pages_ = 0;  // that a later pass has to copy
  uint64_t recopied_pages_ = 0;
};

}  // namespace ferry::migration
