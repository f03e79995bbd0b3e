#pragma once

#include <future>
#include <memory>
#include <optional>

#include "base/fd.h"
#include "io/net/reactor.h"
#include "programs/agent/options.h"

namespace ferry::agent {

// Calls make_confinement() on a thread of its own. That looks at the way to each of the agent's
// folders, so any of their disks can hold it up. The last ruleset is then used again: it can only
// lack rights to files that are newer. Use it on the host's thread only.
class Confiner {
 public:
  using Ruleset = std::shared_ptr<const Fd>;

  explicit Confiner(const Options& options) : options_(options) { renew(0s); }

  // Begins a new ruleset and waits so long for it, unless one is under way.
  void renew(Duration wait);
  // Nothing while it is worth waiting.
  std::optional<Result<Ruleset>> get();

 private:
  bool is_busy();

  const Options& options_;
  std::future<Result<Fd>> next_;
  Time began_at_;
  std::optional<Result<Ruleset>> last_;
  net::Reactor thread_{"confiner"};
};

}  // namespace ferry::agent
