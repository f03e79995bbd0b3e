#pragma once

#include <filesystem>
#include <map>
#include <memory>

#include "base/mutex.h"
#include "wire/regions.h"

namespace ferry::memory {

// The kernel's pools of huge pages: one for each NUMA node and size. No tmpfs can use them. So an
// image borrows: a pool shrinks just before the image takes that memory, and grows again once the
// image is gone. Each change is noted in a file first, so a crash at any moment neither loses pages
// of a pool nor adds any. Thread-safe.
class PagePools {
 public:
  struct Pool {
    uint32_t node = 0;
    uint32_t page_kib = 0;

    auto operator<=>(const Pool&) const = default;
  };
  struct Size {
    uint64_t whole_bytes = 0;  // with what is lent
    uint64_t spare_bytes = 0;
  };

  struct Freed {
    uint32_t node = 0;
    uint64_t bytes = 0;
  };

  // What one image has borrowed. It is repaid when this is gone, and the image's file is too.
  class Loan {
   public:
    Loan(std::shared_ptr<PagePools> pools, const std::filesystem::path& image, int image_fd,
         wire::Regions regions);
    Loan(const Loan&) = delete;
    ~Loan();

    // Frees so much memory, or some of it, on one node that the binding allows.
    Result<Freed> draw(uint32_t page_kib, uint64_t bytes, const wire::Binding& binding);

   private:
    const std::shared_ptr<PagePools> pools_;
    const uint64_t inode_;
    const wire::Regions regions_;
    // Bytes that were freed and are not yet drawn, such as the rest of a page of 1 GiB.
    std::map<Pool, uint64_t> credit_ FERRY_GUARDED_BY(pools_->mutex_);
  };

  // `root` holds sys/. `folder` has the notes, and must last exactly as long as the boot.
  PagePools(std::filesystem::path root, std::filesystem::path folder);

  Size size_of(Pool pool) const;
  // Gives back what images that are gone have borrowed, as far as the kernel finds the pages. That
  // can take seconds. Call it now and then, for the rest.
  void repay();

 private:
  struct Debt {
    std::filesystem::path image;
    std::map<Pool, int64_t> pages;
    int holders = 0;
  };

  int64_t read_count(Pool pool, const char* name) const;
  int64_t pages_in(Pool pool) const;
  int64_t spare_pages_in(Pool pool) const;
  void recall(const std::filesystem::path& note) FERRY_REQUIRES(mutex_);
  Result<> save(uint64_t inode, const std::string& intent = "") const FERRY_REQUIRES(mutex_);
  Result<> borrow(uint64_t inode, Pool pool, int64_t pages) FERRY_REQUIRES(mutex_);
  bool repay_some(std::set<Pool>& full);

  const std::filesystem::path root_;
  const std::filesystem::path folder_;
  mutable Mutex mutex_;
  std::map<uint64_t, Debt> debts_ FERRY_GUARDED_BY(mutex_);  // by the image's inode
};

}  // namespace ferry::memory
