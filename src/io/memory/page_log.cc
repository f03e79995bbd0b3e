#include "io/memory/page_log.h"

#include <atomic>

#include "core/migration/page_set.h"

namespace ferry::memory {
namespace {

using migration::words_for;

uint64_t bitmap_bytes(uint64_t pages) { return words_for(pages) * sizeof(uint64_t); }

}  // namespace

PageLog::PageLog(SharedFile file, uint64_t pages)
    : file_(std::move(file)),
      accessed_(file_.words(0, words_for(pages))),
      dirty_(file_.words(bitmap_bytes(pages), words_for(pages))) {}

uint64_t PageLog::size_bytes(uint64_t pages) { return 2 * bitmap_bytes(pages) + sizeof(StallLog); }

Result<PageLog> PageLog::create(uint64_t pages) {
  Result<SharedFile> file = SharedFile::create("ferry-page-log", size_bytes(pages));
  if (!file) return fail(file.error());
  return PageLog(std::move(*file), pages);
}

Result<PageLog> PageLog::adopt(Fd fd, uint64_t pages) {
  Result<SharedFile> file = SharedFile::map(std::move(fd), size_bytes(pages));
  if (!file) return fail(file.error());
  return PageLog(std::move(*file), pages);
}

uint64_t PageLog::take_accessed_word(uint64_t index) const {
  const std::atomic_ref word(accessed_[index]);
  return word.load(std::memory_order_relaxed) == 0 ? 0 : word.exchange(0);
}

uint64_t PageLog::take_dirty_word(uint64_t index) const {
  return dirty_word(index) == 0 ? 0 : std::atomic_ref(dirty_[index]).exchange(0);
}

uint64_t PageLog::dirty_word(uint64_t index) const {
  return std::atomic_ref(dirty_[index]).load(std::memory_order_acquire);
}

// The guest writes a page and then sets its bit. The agent clears the bit and then reads the page.
// Both bit changes are atomic read-modify-writes of one word, so either the agent reads the new
// contents or the bit ends up set.
void PageLog::clear_dirty(migration::PageRange range) const {
  migration::for_each_word(
      range, [this](uint64_t i, uint64_t mask) { std::atomic_ref(dirty_[i]).fetch_and(~mask); });
}

void PageLog::set_dirty(migration::PageRange range) const {
  migration::for_each_word(
      range, [this](uint64_t i, uint64_t mask) { std::atomic_ref(dirty_[i]).fetch_or(mask); });
}

}  // namespace ferry::memory
