#include "programs/agent/write_watch.h"

namespace ferry::agent {
namespace {

constexpr uint64_t kLeastPages = 256 * kMiB / kPageBytes;
constexpr Duration kSampleInterval = 300ms;
// A move that waits for its turn anyway is watched for longer.
constexpr uint32_t kLeastSamples = 5;
constexpr uint32_t kMostSamples = 30;
constexpr uint64_t kWordsAtOnce = 4096;  // under the move's lock

}  // namespace

bool WriteWatch::pays_for(const wire::MigrationSpec& spec) {
  return spec.mode() == wire::POSTCOPY && spec.vm().huge_pages() &&
         spec.vm().pages() >= kLeastPages;
}

WriteWatch::WriteWatch(Runtime& runtime, std::shared_ptr<memory::GuestMemory> memory,
                       std::shared_ptr<GuestLink> link, DuringMove during_move)
    : runtime_(runtime),
      memory_(std::move(memory)),
      link_(std::move(link)),
      during_move_(std::move(during_move)),
      writes_(memory_->image().pages()) {}

void WriteWatch::begin() { sync(); }

void WriteWatch::finish(std::function<void()> then) {
  then_ = std::move(then);
  if (ended_) std::exchange(then_, nullptr)();
}

void WriteWatch::sync() {
  const auto reply = [&background = runtime_.background,
                      weak = weak_from_this()](const auto& answer) {
    const bool done = answer.kind == migration::GuestAnswer::Kind::kDone;
    background.post([weak, done] {
      if (const auto self = weak.lock()) self->on_synced(done);
    });
  };
  during_move_([&] { link_->ask({migration::GuestRequest::kTrack}, reply); });
}

void WriteWatch::on_synced(bool done) {
  if (ended_) return;
  if (!done) return end();
  std::vector<uint64_t> written(migration::words_for(memory_->image().pages()));
  for (uint64_t first = 0; first < written.size(); first += kWordsAtOnce) {
    const auto take = [&] {
      for (uint64_t i = first; i < std::min(first + kWordsAtOnce, written.size()); ++i) {
        written[i] = memory_->page_log().take_dirty_word(i);
      }
    };
    if (!during_move_(take)) return;
  }
  // Tracking begins with every bit set.
  const uint32_t samples = syncs_++;
  if (samples > 0) writes_.sample([&](uint64_t i) { return written[i]; });
  const bool is_idle = samples > 0 && !writes_.has_seen_single_pages();
  if (is_idle || samples >= (then_ ? kLeastSamples : kMostSamples)) return end();
  runtime_.background.after(kSampleInterval, [weak = weak_from_this()] {
    if (const auto self = weak.lock()) self->sync();
  });
}

void WriteWatch::end() {
  ended_ = true;
  during_move_([&] { link_->stop_tracking(); });
  memory_->set_busy_pages(writes_.busiest(wire::kMaxBusyRanges));
  if (then_) std::exchange(then_, nullptr)();
}

}  // namespace ferry::agent
