#include "tests/sim/process.h"

#include <utility>

namespace ferry::sim {

void Process::kill() {
  alive_ = false;
  ++life_;
  parked_.clear();
}

void Process::thaw() {
  if (--freezes_ > 0) return;
  for (Task& task : std::exchange(parked_, {})) after(0ns, std::move(task));
}

}  // namespace ferry::sim
