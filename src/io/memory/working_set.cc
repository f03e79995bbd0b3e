#include "io/memory/working_set.h"

#include "base/check.h"

namespace ferry::memory {
namespace {

using migration::words_for;

constexpr Duration kSampleInterval = 500ms;
constexpr Duration kSampleIntervalPerWord = 1us;  // a thousandth of a core at any size
constexpr uint32_t kSamplesBetweenHalvings = 240;
// Scattered pages cost more to send than neighbours, so the list must clearly beat chance.
constexpr double kLeastLift = 1.5;

}  // namespace

WorkingSet::WorkingSet(uint64_t pages)
    : pages_(pages),
      counts_(static_cast<Counts*>(std::calloc(words_for(pages), sizeof(Counts))), std::free) {
  FERRY_CHECK(counts_ != nullptr);
}

void WorkingSet::watch(const TakeWord& take, Time now) {
  MutexLock lock(mutex_);
  const Duration interval = words_for(pages_) * kSampleIntervalPerWord;
  if (now - sampled_at_ < std::max(kSampleInterval, interval)) return;
  sampled_at_ = now;
  lock.unlock();
  sample(take);
}

bool WorkingSet::has_seen_single_pages() {
  const MutexLock lock(mutex_);
  return has_seen_single_pages_;
}

void WorkingSet::sample(const TakeWord& take) {
  const MutexLock lock(mutex_);
  const bool halve = pages_seen_ > pages_ / 3 || ++samples_since_halving_ > kSamplesBetweenHalvings;
  if (halve) samples_since_halving_ = 0;
  uint64_t accessed = 0;
  uint64_t repeats = 0;
  uint64_t seen = 0;
  for (uint64_t i = 0; i < words_for(pages_); ++i) {
    Counts& counts = counts_[i];
    const uint64_t word = take(i);
    if ((word | counts.seen()) == 0) continue;
    has_seen_single_pages_ |= word != 0 && word != ~uint64_t{0};
    accessed += std::popcount(word);
    repeats += std::popcount(word & counts.seen());
    if (halve) counts = {.ones = counts.twos, .twos = counts.fours};
    const uint64_t add = word & ~(counts.ones & counts.twos & counts.fours);
    counts.fours |= add & counts.ones & counts.twos;
    counts.twos ^= add & counts.ones;
    counts.ones ^= add;
    counts.latest = word;
    seen += std::popcount(counts.seen());
  }
  const double share_seen = static_cast<double>(pages_seen_) / static_cast<double>(pages_);
  repeats_ = repeats_ / 2 + static_cast<double>(repeats);
  chance_repeats_ = chance_repeats_ / 2 + share_seen * static_cast<double>(accessed);
  pages_seen_ = seen;
}

migration::PageRanges WorkingSet::busiest(size_t most_ranges) {
  const MutexLock lock(mutex_);
  if (repeats_ < kLeastLift * chance_repeats_) return {};

  // Each tier holds those before it.
  using Tier = uint64_t (*)(const Counts&);
  constexpr std::array<Tier, 6> kTiers = {
      [](const Counts&) { return uint64_t{0}; },
      [](const Counts& c) { return c.latest & (c.fours | (c.twos & c.ones)); },
      [](const Counts& c) { return c.fours | (c.latest & c.twos); },
      [](const Counts& c) { return c.fours | c.twos; },
      [](const Counts& c) { return c.fours | c.twos | c.latest; },
      [](const Counts& c) { return c.seen(); }};
  migration::PageRanges busy;
  for (size_t tier = 1; tier < kTiers.size(); ++tier) {
    const Counts* counts = counts_.get();
    const auto only = [&](uint64_t i) {
      return kTiers[tier](counts[i]) & ~kTiers[tier - 1](counts[i]);
    };
    const auto runs = migration::find_runs({0, pages_}, only, most_ranges - busy.size());
    busy.insert(busy.end(), runs.begin(), runs.end());
  }
  return busy;
}

}  // namespace ferry::memory
