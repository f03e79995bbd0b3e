#include "core/migration/digests.h"

#include "base/check.h"

namespace ferry::migration {
namespace {

constexpr uint64_t kPagesInReading = 2048;
// Scattered pages take longer, and a blackout's few thousand should be shared by every reader.
constexpr size_t kRangesInReading = 256;

bool is_full(const Reading& reading) {
  return reading.pages == kPagesInReading || reading.data.size() == kRangesInReading;
}

}  // namespace

std::span<Digest> SentDigests::next(size_t pages) {
  const size_t taken = taken_.load(std::memory_order_relaxed);
  FERRY_CHECK(taken + pages <= digests_.size());
  return std::span(digests_).subspan(taken, pages);
}

Digests::Digests(uint64_t pages, Table table)
    : table_(std::move(table)), fresh_(pages), data_(pages), zeros_(pages), unread_(pages) {}

// The table takes memory only where it is written.
std::unique_ptr<Digests> Digests::create(uint64_t pages) {
  Table table(static_cast<Digest*>(std::calloc(pages, sizeof(Digest))), std::free);
  return std::unique_ptr<Digests>(table ? new Digests(pages, std::move(table)) : nullptr);
}

bool Digests::is_digested(uint64_t page) const {
  return ((digested_word(page / 64) >> (page % 64)) & 1) != 0;
}

void Digests::forget(PageRange range) {
  fresh_.erase(range);
  data_.erase(range);
  zeros_.erase(range);
}

void Digests::begin_copy(PageRange range) {
  if (unread_.count(range) > 0) take_read_frames();
  forget(range);
  fresh_.insert(range);
}

std::shared_ptr<SentDigests> Digests::on_answer(const PageRanges& data, const PageRanges& zeros) {
  while (!frames_.empty() && take_if_read(frames_.front())) frames_.pop_front();
  // Zeros may run on into pages that another fetch asks for, and both copies are then the same.
  for (const PageRange& range : zeros) {
    for (const PageRange& run : fresh_.present(range)) zeros_.insert(run);
    fresh_.erase(range);
    data_.erase(range);
  }
  const bool are_first_copies = std::ranges::all_of(data, [this](PageRange range) {
    return fresh_.count(range) == range.size() && unread_.count(range) == 0;
  });
  for (const PageRange& range : data) forget(range);
  if (data.empty() || !are_first_copies) return nullptr;
  for (const PageRange& range : data) {
    data_.insert(range);
    unread_.insert(range);
  }
  auto digests = std::make_shared<SentDigests>(count_pages(data));
  frames_.push_back({data, digests});
  return digests;
}

bool Digests::take_if_read(const Frame& frame) {
  if (!frame.digests->is_complete()) return false;
  std::span<const Digest> rest = frame.digests->all();
  for (const PageRange& range : frame.pages) {
    // Safe: the range is inside the image, and the table has an entry for each page of that.
    std::ranges::copy(rest.first(range.size()), table_.get() + range.begin);
    rest = rest.subspan(range.size());
    unread_.erase(range);
  }
  return true;
}

void Digests::take_read_frames() {
  std::erase_if(frames_, [this](const Frame& frame) { return take_if_read(frame); });
}

void Digests::on_channel_closed() {
  take_read_frames();
  for (const Frame& frame : std::exchange(frames_, {})) {
    for (const PageRange& range : frame.pages) {
      data_.erase(range);
      unread_.erase(range);
    }
  }
}

void Digests::plan(PageRange range, std::vector<Reading>& readings) {
  const auto with_room = [&]() -> Reading& {
    if (readings.empty() || is_full(readings.back())) readings.push_back({.table = table_.get()});
    return readings.back();
  };
  // A blackout has tens of thousands of single pages to plan.
  if (range.size() == 1 && is_digested(range.begin)) {
    Reading& reading = with_room();
    reading.data.push_back(range);
    ++reading.pages;
    return;
  }
  if (unread_.count(range) > 0) take_read_frames();
  const auto add = [&](PageRanges Reading::* list, const auto& is_listed) {
    for (PageRange rest = range; !(rest = {find_page(rest, is_listed), range.end}).empty();) {
      Reading& reading = with_room();
      const PageRange run = find_run(rest, is_listed, kPagesInReading - reading.pages);
      (reading.*list).push_back(run);
      reading.pages += run.size();
      rest.begin = run.end;
    }
  };
  add(&Reading::data, [this](uint64_t i) { return digested_word(i); });
  add(&Reading::zeros, [this](uint64_t i) { return zeros_.word(i); });
}

// A page may have been sent again since the reading was planned, so each is looked up afresh.
PageRanges Digests::unchanged(const Reading& reading) const {
  FERRY_CHECK(reading.digests.size() == count_pages(reading.data));
  PageRanges same;
  auto digest = reading.digests.begin();
  for (const PageRange& range : reading.data) {
    for (uint64_t page = range.begin; page < range.end; ++page, ++digest) {
      const bool is_known = is_digested(page);
      if (is_known && table_.get()[page] == *digest) append_range(same, {page, page + 1});
    }
  }
  for (const PageRange& range : reading.zeros) {
    for (const PageRange& run : zeros_.present(range)) same.push_back(run);
  }
  return same;
}

}  // namespace ferry::migration
