#pragma once

#include <atomic>
#include <cstddef>
#include <span>

namespace ferry::memory {

// Keeps SIGBUS on a guest's files from killing the agent, which would pause every other migration
// on the host. The signal comes if a guest truncates its image, which a tmpfs can't
// forbid, or if a hole is touched while the tmpfs is full. The guard then trips, and replaces the
// mapping with anonymous memory that reads as zeros. So after each read or write, check tripped()
// before using the result.
class BusGuard {
 public:
  // The mapping must outlive the guard.
  explicit BusGuard(std::span<std::byte> mapping);
  BusGuard(BusGuard&& other) noexcept;
  BusGuard& operator=(BusGuard&& other) noexcept;
  ~BusGuard();

  const std::atomic<bool>& tripped() const;
  // Call this once the file has been mapped at the same address again.
  void reset() const;

 private:
  struct Slot;
  Slot* slot_;
};

}  // namespace ferry::memory
