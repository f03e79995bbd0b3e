#include "core/migration/disk_receiver.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace ferry::migration {
namespace {

using Kind = DiskJob::Kind;

// The ids of fetches for pages never come so far.
constexpr uint64_t kFirstFetch = uint64_t{1} << 48;
constexpr size_t kMostFetches = 64;
constexpr size_t kMostSpans = 1024;
// A quarter of each bound, so that the link stays busy during a sync.
constexpr uint64_t kBlocksWorthASync = kMostUnsyncedBlocks / 4;
constexpr size_t kSpansWorthASync = kMostSpans / 4;
constexpr Duration kMarkRetryDelay = 1s;

bool lie_within(const PageRanges& ranges, PageRange bounds) {
  return std::ranges::all_of(ranges, [&](const PageRange& range) {
    return bounds.begin <= range.begin && range.end <= bounds.end;
  });
}

}  // namespace

Result<> DiskReceiver::on_round(uint64_t round, bool calls_for_guest) {
  if (!has_told_ || is_announced_ || round != synced_.round() || (calls_for_guest && round == 0)) {
    return fail("a round out of turn");
  }
  is_announced_ = true;
  if (calls_for_guest && guest_ == Guest::kAwaitsDisks) {
    guest_ = Guest::kStarting;
    work_.jobs.push_back({.kind = Kind::kPublish});
  }
  return {};
}

std::optional<wire::Fetch> DiskReceiver::next_fetch(uint32_t lane, uint64_t blocks) {
  if (blocks == 0 || !is_announced_ || has_asked_for_all_ || !failure_.empty() ||
      fetches_.size() >= kMostFetches || spans_.size() >= kMostSpans ||
      unsynced_blocks_ + blocks > kMostUnsyncedBlocks) {
    return std::nullopt;
  }
  wire::Fetch fetch;
  fetch.set_id(kFirstFetch + fetches_made_++);
  fetch.set_disk_round(synced_.round());
  fetch.set_disk_blocks(static_cast<uint32_t>(blocks));
  fetches_.emplace(fetch.id(), Asked{lane, synced_.round(), blocks});
  unsynced_blocks_ += blocks;
  return fetch;
}

uint64_t DiskReceiver::blocks_in_flight(uint32_t lane) const {
  uint64_t blocks = 0;
  for (const auto& [id, asked] : fetches_) blocks += asked.lane == lane ? asked.blocks : 0;
  return blocks;
}

bool DiskReceiver::is_new(PageRange span) const {
  if (span.empty() || span.begin < synced_.from() || span.end > blocks_) return false;
  const auto later = spans_.lower_bound(span.begin);
  return (later == spans_.end() || span.end <= later->first) &&
         (later == spans_.begin() || std::prev(later)->second.to <= span.begin);
}

Result<DiskReceiver::Answered> DiskReceiver::on_answer(const wire::Pages& answer, DiskBytes bytes) {
  const auto found = fetches_.find(answer.fetch());
  if (found == fetches_.end()) return fail("blocks that nobody asked for");
  const Asked asked = found->second;
  const PageRange span{answer.disk().from(), answer.disk().to()};
  Result<PageRanges> data = decode_ranges(answer.disk().data(), blocks_);
  Result<PageRanges> zeros = decode_ranges(answer.disk().zeros(), blocks_);
  if (!data || !zeros || !lie_within(*data, span) || !lie_within(*zeros, span)) {
    return fail("blocks outside their span");
  }
  const uint64_t data_blocks = count_pages(*data);
  if (data_blocks > asked.blocks || data_blocks != (bytes ? bytes->size() : 0)) {
    return fail("a payload of the wrong length");
  }
  const bool is_surplus = span.begin == span.end;
  if (!is_surplus &&
      (answer.disk().round() != asked.round || asked.round != synced_.round() || !is_new(span))) {
    return fail("a span out of turn");
  }
  fetches_.erase(found);
  unsynced_blocks_ -= asked.blocks - data_blocks;
  has_asked_for_all_ |= asked.round == synced_.round() && (is_surplus || span.end == blocks_);
  if (is_surplus) return Answered{asked.blocks, 0};

  if (span.end == blocks_) {
    file_bytes_.assign(answer.disk().file_bytes().begin(), answer.disk().file_bytes().end());
  }
  const bool changes_nothing = data->empty() && zeros->empty();
  spans_.emplace(span.begin, Span{span.end, data_blocks, changes_nothing});
  if (!changes_nothing) {
    ++writes_;
    work_.jobs.push_back({.kind = Kind::kWrite,
                          .id = span.begin,
                          .at = synced_,
                          .data = std::move(*data),
                          .zeros = std::move(*zeros),
                          .bytes = std::move(bytes)});
  }
  return Answered{asked.blocks, data_blocks};
}

// After a failed write or sync the kernel may have dropped the data, and a second sync would
// succeed all the same. So there is none.
void DiskReceiver::on_job(const DiskJob& job, Time now) {
  const bool is_done = job.failure.empty();
  if (!is_done && failure_.empty()) failure_ = job.failure;
  if (job.kind == Kind::kOpen && is_done) {
    is_open_ = true;
    synced_ = job.at;
  } else if (job.kind == Kind::kDigest && is_done) {
    bases_ = Bases::kKnown;
    digests_ = job.at;
  } else if (job.kind == Kind::kWrite) {
    --writes_;
    spans_.at(job.id).is_written = is_done;
  } else if (job.kind == Kind::kSync) {
    is_syncing_ = false;
    if (failure_.empty()) on_synced(job.at);
  } else if (job.kind == Kind::kMark) {
    is_marking_ = false;
    if (is_done) mark_ = job.mark == wire::DiskMark::CURRENT ? Mark::kCurrent : Mark::kArriving;
    if (!is_done && job.mark != wire::DiskMark::CURRENT) retry_at_ = now + kMarkRetryDelay;
  }
}

void DiskReceiver::on_synced(const wire::DiskPosition& position) {
  const bool ends_round = position.round() != synced_.round();
  while (!spans_.empty() && (ends_round || spans_.begin()->first < position.from())) {
    unsynced_blocks_ -= spans_.begin()->second.data_blocks;
    spans_.erase(spans_.begin());
  }
  if (ends_round) has_told_ = is_announced_ = has_asked_for_all_ = false;
  synced_ = position;
}

void DiskReceiver::on_channel_closed() {
  for (const auto& [id, asked] : fetches_) unsynced_blocks_ -= asked.blocks;
  fetches_.clear();
  is_draining_ = true;
  has_told_ = is_announced_ = has_asked_for_all_ = false;
}

DiskReceiver::Work DiskReceiver::poll(Goal goal, bool has_channel, Time now) {
  if (goal != Goal::kUnmark && failure_.empty()) {
    if (!std::exchange(is_opening_, true)) work_.jobs.push_back({.kind = Kind::kOpen});
    sync_if_due();
    if (is_draining_ && writes_ == 0 && !is_syncing_) {
      is_draining_ = false;
      spans_.clear();  // beyond a gap, so they will come again
      unsynced_blocks_ = 0;
    }
    if (goal == Goal::kCopy && is_open_ && knows_its_bases() && has_channel && !is_draining_ &&
        !std::exchange(has_told_, true)) {
      tell_position();
    }
  }
  mend_mark(goal, now);
  return std::exchange(work_, {});
}

// To read a large base takes minutes, and is no sign of a pool that hangs.
bool DiskReceiver::knows_its_bases() {
  if (synced_.round() > 0) return true;
  if (bases_ == Bases::kUnread) {
    bases_ = Bases::kReading;
    work_.jobs.push_back({.kind = Kind::kDigest});
  }
  return bases_ == Bases::kKnown;
}

void DiskReceiver::tell_position() {
  wire::DiskPosition& told = work_.position_to_tell.emplace(synced_);
  if (synced_.round() == 0) *told.mutable_bases() = digests_.bases();
  told.set_lacks_guest(guest_ != Guest::kUp);
}

void DiskReceiver::sync_if_due() {
  if (is_syncing_) return;
  uint64_t to = synced_.from();
  uint64_t data_blocks = 0;
  size_t count = 0;
  for (const auto& [from, span] : spans_) {
    if (from != to || !span.is_written) break;
    to = span.to;
    data_blocks += span.data_blocks;
    ++count;
  }
  const bool is_due = to == blocks_ || data_blocks >= kBlocksWorthASync ||
                      count >= kSpansWorthASync || (is_draining_ && writes_ == 0);
  if (count == 0 || !is_due) return;
  is_syncing_ = true;
  DiskJob& job = work_.jobs.emplace_back(DiskJob{.kind = Kind::kSync});
  if (to == blocks_) job.file_bytes = file_bytes_;
  wire::DiskPosition& next = job.at;
  next.set_round(synced_.round() + (to == blocks_ ? 1 : 0));
  next.set_from(to == blocks_ ? 0 : to);
  next.set_data_blocks(synced_.data_blocks() + data_blocks);
}

// A change of the mark that has failed may have reached the storage all the same.
void DiskReceiver::mend_mark(Goal goal, Time now) {
  if (retry_at_ && now >= *retry_at_) retry_at_.reset();
  if (is_marking_ || retry_at_) return;
  const bool marks = goal == Goal::kMark && is_open_ && failure_.empty() && !is_marked();
  if (marks && (synced_.round() == 0 || synced_.from() != 0 || !spans_.empty())) {
    failure_ = "the guest was handed over before its disks were whole";
  } else if (marks || (goal == Goal::kUnmark && !is_unmarked())) {
    is_marking_ = true;
    mark_ = Mark::kUnknown;
    work_.jobs.push_back(
        {.kind = Kind::kMark, .mark = marks ? wire::DiskMark::CURRENT : wire::DiskMark::ARRIVING});
  }
}

}  // namespace ferry::migration
