#pragma once

#include <map>
#include <string>

#include "base/fd.h"
#include "base/mutex.h"
#include "programs/qemu/links/host_settings.h"

namespace ferry::qemu {

// The process that clears abandoned pins away also holds the connection of each ChangeGuard's lock.
// So libvirt confirms nothing before that, even if ferry-qemu and its keeper have both died.
class SpareLocks {
 public:
  // For a ferry-qemu. It never waits, and does nothing while the agent is down.
  static void deposit(const std::string& domain, const Fd& connection);

  explicit SpareLocks(HostSettings host) : host_(std::move(host)) {}
  // Holds each for as long as its domain is pinned. Does not return, unless it can't listen.
  void serve();
  // These are thread-safe. The block is that copy's control block, if its lock is held.
  Fd block_of(const std::string& domain);
  void release(const std::string& domain);

 private:
  struct Held {
    Fd connection;
    Fd block;
  };

  void take(const Fd& caller);

  const HostSettings host_;
  Mutex mutex_;
  std::map<std::string, Held> held_ FERRY_GUARDED_BY(mutex_);
};

}  // namespace ferry::qemu
