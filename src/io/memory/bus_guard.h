#pragma once

#include <atomic>
#include <cstddef>
#include <span>

namespace ferry::memory {

// A huge tmpfs can't seal its files, so a guest can shrink its image under us; and it can be full.
// Touching the mapping would then kill the agent, and pause every other guest's migration. Instead
// the guard is tripped, and from then on the mapping is scratch memory that reads as zeros. So
// whoever reads or writes it must look at tripped() afterwards, before anything comes of that.
class BusGuard {
 public:
  // The mapping must outlive the guard.
  explicit BusGuard(std::span<std::byte> mapping);
  BusGuard(BusGuard&& other) noexcept;
  ~BusGuard();

  const std::atomic<bool>& tripped() const;
  // The file has been mapped there again.
  void reset() const;

 private:
  struct Slot;
  Slot* slot_;
};

}  // namespace ferry::memory
