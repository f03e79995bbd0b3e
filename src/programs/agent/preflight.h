#pragma once

#include <filesystem>
#include <functional>
#include <future>

#include "programs/agent/runtime.h"

namespace ferry::agent {

// The part of starting a program that may wait for a disk, done on a thread of its own. It reads
// the program's first page, which is all that exec needs before it lets the host's thread go on.
// Use it on the host's thread only.
class Preflight {
 public:
  // It waits for a moment, so that it is usually over at once.
  Preflight(Runtime& runtime, std::filesystem::path program, bool confines);

  // It has ended, or has taken too long.
  bool is_over() const;
  // Call it once, when it is over. The ruleset has no descriptor unless one was wanted.
  Result<Confiner::Ruleset> take();

 private:
  bool is_read() const;

  std::filesystem::path program_;
  Time give_up_at_;
  Confiner* confiner_;  // null unless it confines
  std::future<void> read_;
};

// Calls `then`, now or later, once a preflight without confinement is over.
void after_preflight(Runtime& runtime, const std::filesystem::path& program,
                     const std::function<void(const Result<>&)>& then);

}  // namespace ferry::agent
