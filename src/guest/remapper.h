#pragma once

#include <atomic>

#include "guest/memory.h"

namespace ferry::guest {

// Gives a guest its huge mappings back after a move. It has a thread of its own, since a large
// image takes seconds, and commands must be answered meanwhile.
class Remapper {
 public:
  explicit Remapper(const Memory& memory) : memory_(memory) {}

  // From any thread. It takes effect once every page has arrived.
  void request();
  [[noreturn]] void run();

 private:
  const Memory& memory_;
  std::atomic<bool> requested_ = false;
};

}  // namespace ferry::guest
