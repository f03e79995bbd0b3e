#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace ferry::memory {

// Keeps SIGBUS on a guest's files from killing the agent, which would pause every other migration
// on the host. The signal comes if a guest truncates its image, which a tmpfs can't
// forbid, or if a hole is touched while the tmpfs is full. The guard then trips, and replaces the
// mapping with anonymous memory that reads as zeros. So after each read or write, check tripped()
// before using the result.
//
// It also comes for a page of RAM that has failed. Such a page has data in the file, and only it is
// replaced, so that the others can still be read.
class BusGuard {
 public:
  // The mapping must outlive the guard. Only if the file that it maps from its start is given are
  // bad pages told apart.
  explicit BusGuard(std::span<std::byte> mapping, int file = -1);
  BusGuard(BusGuard&& other) noexcept;
  BusGuard& operator=(BusGuard&& other) noexcept;
  ~BusGuard();

  const std::atomic<bool>& tripped() const;
  // It has tripped for another cause, or for too many bad pages, or for one in a huge page's
  // mapping.
  bool has_replaced_all() const;
  // In order. A page is listed before any thread can read its zeros.
  std::vector<uint64_t> bad_pages() const;
  // Call this once the file has been mapped at the same address again.
  void reset() const;

 private:
  struct Slot;
  Slot* slot_;
};

}  // namespace ferry::memory
