#include "programs/qemu/writes/written_pages.h"

#include <fmt/format.h>

#include "base/units.h"
#include "core/migration/page_set.h"

namespace ferry::qemu {
namespace {

constexpr uint64_t kMostKeptBytes = 64 * kMiB;  // what a guest's whole state may take

uint64_t end_of(const BlockPlaces& places) {
  uint64_t end = 0;
  for (const auto& [name, place] : places) end = std::max(end, place.end);
  return end;
}

}  // namespace

WrittenPages::WrittenPages(BlockPlaces places, KeepsBlock keeps)
    : places_(std::move(places)),
      keeps_(std::move(keeps)),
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
  rooms_.resize(blocks.size());
  uint64_t left = kMostKeptBytes;
  for (size_t index = 0; index < blocks.size(); ++index) {
    const page_stream::Block& block = blocks[index];
    if (!keeps_ || !keeps_(block.name)) continue;
    if (block.bytes > left) return fail("its ROMs are too large");
    left -= block.bytes;
    std::string& bytes = kept_[block.name];
    bytes.resize(block.bytes);
    rooms_[index] = {bytes.data(), bytes.size()};
  }
  return {};
}

std::span<char> WrittenPages::room_for(size_t block, uint64_t page) {
  const std::span<char> whole = rooms_[block];
  return whole.empty() ? whole : whole.subspan(page * kPageBytes, kPageBytes);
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
