#include "programs/qemu/writes/written_pages.h"

#include <fmt/format.h>

#include "base/units.h"
#include "core/migration/page_set.h"

namespace ferry::qemu {
namespace {

uint64_t end_of(const BlockPlaces& places) {
  uint64_t end = 0;
  for (const auto& [name, place] : places) end = std::max(end, place.end);
  return end;
}

}  // namespace

WrittenPages::WrittenPages(BlockPlaces places)
    : places_(std::move(places)),
      end_(end_of(places_)),
      written_(migration::words_for(end_)),
      was_listed_(end_) {
  for (const auto& [name, place] : places_) unlisted_ += place.size();
}

Result<> WrittenPages::on_blocks(const std::vector<page_stream::Block>& blocks) {
  first_pages_.resize(blocks.size());
  for (const auto& [name, place] : places_) {
    const auto block = std::ranges::find(blocks, name, &page_stream::Block::name);
    if (block == blocks.end() || block->bytes != place.size() * kPageBytes) {
      return fail(fmt::format("it lacks the RAM '{}', or gives it another size", name));
    }
    first_pages_[block - blocks.begin()] = place.begin;
  }
  return {};
}

void WrittenPages::on_page(size_t block, uint64_t page) {
  if (const std::optional<uint64_t> first = first_pages_[block]) {
    page += *first;
    written_[page / 64] |= uint64_t{1} << page % 64;
    if (!was_listed_[page]) --unlisted_;
    was_listed_[page] = true;
  }
  ++count_;
}

void WrittenPages::take(migration::PageRange range, std::span<uint64_t> dirty) {
  migration::for_each_word({range.begin, std::min(range.end, end_)},
                           [&](uint64_t i, uint64_t mask) {
                             if ((written_[i] & mask) != 0)
                               std::atomic_ref(dirty[i]) |= written_[i].fetch_and(~mask) & mask;
                           });
}

}  // namespace ferry::qemu
