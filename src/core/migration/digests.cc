#include "core/migration/digests.h"

#include "base/check.h"

namespace ferry::migration {
namespace {

constexpr uint64_t kPagesInReading = 2048;
// Scattered pages take longer, and a blackout's few thousand should be shared by every reader.
constexpr size_t kRangesInReading = 256;

constexpr uint64_t kHeaderWords = 2;

uint64_t offset_of_set(uint64_t index, uint64_t pages) {
  return kHeaderWords + pages * std::tuple_size_v<Digest> + index * words_for(pages);
}

PageSet set_in(std::span<uint64_t> words, uint64_t index, uint64_t pages) {
  return {words.subspan(offset_of_set(index, pages), words_for(pages)), pages};
}

bool is_full(const Reading& reading) {
  return reading.pages == kPagesInReading || reading.data.size() == kRangesInReading;
}

}  // namespace

std::span<Digest> SentDigests::next(size_t pages) {
  const size_t taken = taken_.load(std::memory_order_relaxed);
  FERRY_CHECK(taken + pages <= digests_.size());
  return std::span(digests_).subspan(taken, pages);
}

Digests::Digests(uint64_t pages, std::span<uint64_t> words, Owned owned)
    : owned_(std::move(owned)),
      words_(words),
      // Safe: a Digest is two words, and create() has checked that each page has them.
      table_(reinterpret_cast<Digest*>(&words[kHeaderWords])),
      fresh_(pages),
      data_(set_in(words, 0, pages)),
      zeros_(set_in(words, 1, pages)),
      unread_(set_in(words, 2, pages)) {
  if (words[0] == 0) return;
  for (const PageRange& range : unread_.present(unread_.all())) {
    data_.erase(range);
    unread_.erase(range);
  }
}

uint64_t Digests::words_needed(uint64_t pages) { return offset_of_set(3, pages); }

bool Digests::are_current(std::span<const uint64_t> words, const Record& record) {
  return words.size() >= kHeaderWords && words[0] == record.receiver && words[1] == record.epoch;
}

// The table takes memory only where it is written.
std::unique_ptr<Digests> Digests::create(uint64_t pages, std::span<uint64_t> words) {
  Owned owned(nullptr, std::free);
  if (words.empty()) {
    owned.reset(static_cast<uint64_t*>(std::calloc(words_needed(pages), sizeof(uint64_t))));
    if (!owned) return nullptr;
    words = {owned.get(), words_needed(pages)};
  }
  FERRY_CHECK(words.size() == words_needed(pages));
  return std::unique_ptr<Digests>(new Digests(pages, words, std::move(owned)));
}

void Digests::on_channel_opened(const Record& record) {
  words_[0] = record.receiver;
  words_[1] = record.epoch;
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
    unread_.insert(range);  // first, or the next agent could believe an older digest
    data_.insert(range);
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
    std::ranges::copy(rest.first(range.size()), table_ + range.begin);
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
    if (readings.empty() || is_full(readings.back())) readings.push_back({.table = table_});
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
      if (is_known && table_[page] == *digest) append_range(same, {page, page + 1});
    }
  }
  for (const PageRange& range : reading.zeros) {
    for (const PageRange& run : zeros_.present(range)) same.push_back(run);
  }
  return same;
}

}  // namespace ferry::migration
