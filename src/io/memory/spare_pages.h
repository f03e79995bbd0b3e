#pragma once

#include <span>

#include "io/memory/ledger.h"

namespace ferry::memory {

// The memory that is reserved for a sparse image. Its destination knows how many pages will come,
// but not which. So it allocates as many beyond the end of the file. Each page that the image gains
// frees one of them, and each that it loses adds one, so the file holds just what was reserved.
// They outlast the agent, and go with the image. Thread-safe.
class SparePages {
 public:
  SparePages(int fd, uint64_t image_pages, Ledger::Account& account)
      : fd_(fd), image_pages_(image_pages), account_(account) {}

  Result<> add(uint64_t pages);
  // Gives these pages of the image their memory now, and changes none of their bytes.
  Result<> put_in_place(uint64_t first_page, uint64_t pages);
  // Every page is being put in place, so zeros that arrive meanwhile must keep their memory too.
  void forbid_holes() { forbids_holes_ = true; }
  bool forbids_holes() const { return forbids_holes_; }
  // An earlier agent has left about so many.
  void recall(uint64_t pages);
  // Call it before the guest can fill its own holes, which it could not do with these.
  void free_all();
  // Writes whole pages into the image, in exchange for spare ones.
  Result<> write(uint64_t first_page, std::span<const std::byte> bytes);
  Result<> make_hole(uint64_t first_page, uint64_t pages);
  // A system call that gives the image memory. It sets errno if it returns false.
  using Take = std::function<bool()>;
  void fill_hole(const Take& take_page);

 private:
  bool exchange(uint64_t most_pages, const Take& take) FERRY_REQUIRES(mutex_);
  Result<> allocate(uint64_t pages) FERRY_REQUIRES(mutex_);
  void free(uint64_t pages) FERRY_REQUIRES(mutex_);

  const int fd_;
  const uint64_t image_pages_;
  Ledger::Account& account_;
  std::atomic<bool> forbids_holes_ = false;
  Mutex mutex_;
  uint64_t count_ FERRY_GUARDED_BY(mutex_) = 0;
};

}  // namespace ferry::memory
