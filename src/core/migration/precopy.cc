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
constexpr uint32_t kMostLosingSamples = 3;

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
  if (pass == Pass::kMayEndEarly && losing_samples_ >= kMostLosingSamples) return Step::kHandOver;
  if (pass != Pass::kDone && is_tracking() && now < *synced_at_ + sync_interval_) {
    return Step::kWait;
  }
  syncing_since_ = now;
  answered_ = false;
  synced_after_pass_ = pass == Pass::kDone;
  return Step::kSync;
}

// A sample is losing if the guest undid more than half of what the first pass copied meanwhile.
void Precopy::take_sample(Time now) {
  const Duration took = now - *std::exchange(syncing_since_, std::nullopt);
  const PageServer::Copies copies = server_.count_copies();
  const uint64_t copied = copies.copied - last_.copied;
  // One that spans a gap in the transfer says nothing about the link. And the busy pages come
  // last, so the end of a pass always looks bad.
  const bool tells = is_tracking() && now - *synced_at_ < 2 * (sync_interval_ + took) &&
                     copied > 0 && copies.copied < server_.image_pages() / 4 * 3;
  losing_samples_ = tells && copies.clean < last_.clean + copied / 2 ? losing_samples_ + 1 : 0;
  last_ = copies;
  // The first also write-protects the memory, so it is no guide to the cost of the others.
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
