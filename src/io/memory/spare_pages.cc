#include "io/memory/spare_pages.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "base/units.h"
#include "io/memory/shared_file.h"

namespace ferry::memory {
namespace {

constexpr const char* kNoRoom = "no room: the host is out of memory for a page";

off_t bytes_in(uint64_t pages) { return static_cast<off_t>(pages * kPageBytes); }

bool allocate_at(int fd, uint64_t first_page, uint64_t pages) {
  while (::fallocate(fd, FALLOC_FL_KEEP_SIZE, bytes_in(first_page), bytes_in(pages)) != 0) {
    if (errno != EINTR) return false;
  }
  return true;
}

}  // namespace

Result<> SparePages::add(uint64_t pages) {
  if (Result<> room = account_.draw(pages); !room) return room;
  const MutexLock lock(mutex_);
  return allocate(pages);
}

Result<> SparePages::put_in_place(uint64_t first_page, uint64_t pages) {
  if (Result<> room = account_.draw(pages); !room) return room;
  const MutexLock lock(mutex_);
  if (!exchange(pages, [&] { return allocate_at(fd_, first_page, pages); })) return fail(kNoRoom);
  return {};
}

Result<> SparePages::allocate(uint64_t pages) {
  if (!allocate_at(fd_, image_pages_ + count_, pages)) return fail(kNoRoom);
  count_ += pages;
  return {};
}

// The figure is too high if pre-copied zeros have since become data, and writes would then take
// memory and free none. Only freeing shows where the pages end, so the last few are taken anew.
void SparePages::recall(uint64_t pages) {
  constexpr uint64_t kStepPages = 256;
  const MutexLock lock(mutex_);
  for (count_ = pages + kStepPages; count_ > 0;) {
    const uint64_t before = count_allocated_pages(fd_);
    free(kStepPages);
    if (const uint64_t after = count_allocated_pages(fd_); after < before) {
      std::ignore = allocate(std::min(before - after, kStepPages));
      return;
    }
  }
}

void SparePages::free_all() {
  const MutexLock lock(mutex_);
  free(count_);
}

// It frees all that lies beyond those that stay, in case the count was recalled too low.
void SparePages::free(uint64_t pages) {
  constexpr off_t kAllTheRest = off_t{1} << 60;
  count_ -= std::min(count_, pages);
  ::fallocate(fd_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, bytes_in(image_pages_ + count_),
              kAllTheRest);
}

// The kernel lets one thread at a time write a file, so the mutex adds no wait.
Result<> SparePages::write(uint64_t first_page, std::span<const std::byte> bytes) {
  const uint64_t pages = bytes.size() / kPageBytes;
  const MutexLock lock(mutex_);
  if (count_ < pages && count_allocated_pages(fd_) < image_pages_) {
    if (Result<> room = account_.draw_only(pages - count_); !room) return room;
  }
  off_t at = bytes_in(first_page);
  const auto write_rest = [&] {
    while (!bytes.empty()) {
      const ssize_t written = ::pwrite(fd_, bytes.data(), bytes.size(), at);
      if (written <= 0) return false;
      at += written;
      bytes = bytes.subspan(written);
    }
    return true;
  };
  if (!exchange(pages, write_rest)) return fail(kNoRoom);
  return {};
}

Result<> SparePages::make_hole(uint64_t first_page, uint64_t pages) {
  const MutexLock lock(mutex_);
  const uint64_t before = count_allocated_pages(fd_);
  if (::fallocate(fd_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, bytes_in(first_page),
                  bytes_in(pages)) != 0) {
    return fail_with_errno("can't make a hole");
  }
  if (const uint64_t after = count_allocated_pages(fd_); after < before) {
    std::ignore = allocate(before - after);
  }
  return {};
}

void SparePages::fill_hole(const Take& take_page) {
  const MutexLock lock(mutex_);
  exchange(1, take_page);
}

// Spare pages are freed first only if there is no other room, since anybody could take theirs.
bool SparePages::exchange(uint64_t most_pages, const Take& take) {
  const uint64_t before = count_allocated_pages(fd_);
  while (!take()) {
    if ((errno != ENOSPC && errno != ENOMEM) || count_ == 0) return false;
    free(most_pages);
  }
  // A page that replaces an earlier copy of itself takes no more room.
  const uint64_t after = count_allocated_pages(fd_);
  if (count_ > 0 && after > before) free(std::min(most_pages, after - before));
  return true;
}

}  // namespace ferry::memory
