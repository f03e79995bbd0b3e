#pragma once

#include <set>
#include <string>

#include "base/mutex.h"

namespace ferry::agent {

// The hosts' keys that any leader has called revoked since this agent started. Thread-safe.
class RevokedKeys {
 public:
  void add(const std::string& key) {
    const MutexLock lock(mutex_);
    keys_.insert(key);
  }

  bool contains(const std::string& key) const {
    const MutexLock lock(mutex_);
    return keys_.contains(key);
  }

 private:
  mutable Mutex mutex_;
  std::set<std::string> keys_ FERRY_GUARDED_BY(mutex_);
};

}  // namespace ferry::agent
