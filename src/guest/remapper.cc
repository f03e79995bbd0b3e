#include "guest/remapper.h"

#include <thread>

#include "memory/huge_mappings.h"

namespace ferry::guest {
namespace {

// The kernel doesn't tell a process that its image has been unregistered.
constexpr Duration kLookInterval = 100ms;

}  // namespace

void Remapper::request() {
  requested_ = true;
  requested_.notify_one();
}

void Remapper::run() {
  while (true) {
    requested_.wait(false);
    requested_ = false;
    while (memory_.is_awaiting_pages()) std::this_thread::sleep_for(kLookInterval);
    memory::restore_huge_mappings(memory_.bytes());
  }
}

}  // namespace ferry::guest
