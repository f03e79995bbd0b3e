#include "core/migration/precopy.h"

#include <utility>

namespace ferry::migration {
namespace {

constexpr double kMostShareLeft = 0.8;      // of what a pass had to copy, if another is to follow
constexpr double kMostShareRecopied = 0.5;  // of the guest's data, over all later passes
// Without a sync now and then, a page that was written only before its copy would count as dirty.
constexpr Duration kLeastSyncInterval = 50ms;
constexpr Duration kMostSyncInterval = 10s;
constexpr int kSyncIntervalOverCost = 16;
constexpr uint32_t kMostSamplesBehind = 3;

}  // namespace

bool another_pass_pays(double dirty, double before, double recopied, double data) {
  return dirty <= kMostShareLeft * before && recopied + dirty <= kMostShareRecopied * data;
}

Precopy::Step Precopy::next(Pass pass, Time now) {
  if (is_syncing() && !answered_) return Step::kWait;
  if (is_syncing()) take_sample(now);
  // A new channel may have come since, with its own pass.
  synced_after_pass_ = synced_after_pass_ && pass == Pass::kDone;
  if (synced_after_pass_) return end_pass();
  if (pass == Pass::kMayEndEarly && samples_behind_ >= kMostSamplesBehind) return Step::kHandOver;
  if (pass != Pass::kDone && is_tracking() && now < *synced_at_ + sync_interval_) {
    return Step::kWait;
  }
  syncing_since_ = now;
  answered_ = false;
  synced_after_pass_ = pass == Pass::kDone;
  return Step::kSync;
}

// Counts the clean copies after a dirty sync. Pre-copy is falling behind if, since the last sync,
// the guest has dirtied more than half as many pages as were copied.
void Precopy::take_sample(Time now) {
  const Duration took = now - *std::exchange(syncing_since_, std::nullopt);
  const PageServer::Copies copies = server_.count_copies();
  const uint64_t copied = copies.copied - last_.copied;
  // Ignore a sample that spans a gap in the transfer, since it says nothing about the link. Ignore
  // the last quarter of the pass too: the busy pages come last, so it always looks bad.
  const bool is_valid = is_tracking() && now - *synced_at_ < 2 * (sync_interval_ + took) &&
                        copied > 0 && copies.copied < server_.image_pages() / 4 * 3;
  samples_behind_ = is_valid && copies.clean < last_.clean + copied / 2 ? samples_behind_ + 1 : 0;
  last_ = copies;
  // The first sync also write-protects the memory, so its cost is no guide to the later ones.
  const int factor = is_tracking() ? kSyncIntervalOverCost : 1;
  sync_interval_ = std::clamp(factor * took, kLeastSyncInterval, kMostSyncInterval);
  synced_at_ = now;
}

Precopy::Step Precopy::end_pass() {
  synced_after_pass_ = false;
  const uint64_t data = memory_.data_pages();
  const uint64_t before = passes_++ == 0 ? data : pass_pages_;
  const uint64_t dirty = dirty_pages();
  if (dirty <= kFewDirtyPages || !another_pass_pays(dirty, before, recopied_pages_, data)) {
    return Step::kHandOver;
  }
  pass_pages_ = dirty;
  recopied_pages_ += dirty;
  return Step::kAnotherPass;
}

}  // namespace ferry::migration
