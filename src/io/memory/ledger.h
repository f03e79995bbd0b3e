#pragma once

#include <atomic>
#include <functional>
#include <map>

#include "base/mutex.h"
#include "base/result.h"
#include "io/memory/free_memory.h"

namespace ferry::memory {

// Keeps images from taking memory that the host lacks. A tmpfs is usually as large as the machine,
// so the kernel would kill an agent or a guest before it failed any write. The ledger knows what
// each image has been promised and has yet to take, which no figure of the kernel's shows.
// Thread-safe.
class Ledger {
 public:
  // One image's dealings with the ledger. Its file must stay open for as long as it lives.
  class Account {
   public:
    // For an image that is not open yet. It counts as empty, and as being on every tmpfs.
    static constexpr int kNoFile = -1;

    Account(Ledger& ledger, int fd) : ledger_(ledger), fd_(fd) {}
    Account(const Account&) = delete;
    ~Account() { withdraw(); }

    // Promises that the file may grow until it has so many pages, if every limit and its tmpfs have
    // room for that beside the other promises. The machine must also keep `foreign_pages` for VMs
    // that have no image, and are in no cgroup of ours.
    Result<> promise(uint64_t pages, uint64_t foreign_pages = 0);
    // The same for a guest that runs already, and so may take them whether they fit or not.
    void owe(uint64_t pages);
    void withdraw();
    // Call it before the file takes so many more. It fails if other programs have meanwhile used
    // the room for the rest of the promise, or for these pages if there is no promise.
    Result<> draw(uint64_t pages) { return draw_on(credit_pages_, pages, true); }
    // The same, but only these pages must fit. A guest that was handed over may be waiting for
    // them.
    Result<> draw_only(uint64_t pages) { return draw_on(lone_credit_pages_, pages, false); }

   private:
    uint64_t debt() const;
    // The limits are read again only once the credit is spent.
    Result<> draw_on(std::atomic<int64_t>& credit_pages, uint64_t pages, bool needs_all);

    Ledger& ledger_;
    const int fd_;
    std::atomic<int64_t> credit_pages_ = 0;       // of draw()
    std::atomic<int64_t> lone_credit_pages_ = 0;  // of draw_only()
  };

  using ReadLimits = std::function<Result<std::vector<Limit>>()>;

  explicit Ledger(ReadLimits read) : read_limits_(std::move(read)) {}
  static Ledger& of_this_process();

 private:
  const ReadLimits read_limits_;
  Mutex mutex_;
  std::map<const Account*, uint64_t> promised_pages_ FERRY_GUARDED_BY(mutex_);
};

}  // namespace ferry::memory
