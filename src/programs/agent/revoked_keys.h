#pragma once

#include <mutex>
#include <set>
#include <string>

namespace ferry::agent {

// The hosts' keys that any leader has called revoked since this agent started. Thread-safe.
class RevokedKeys {
 public:
  void add(const std::string& key) {
    const std::lock_guard lock(mutex_);
    keys_.insert(key);
  }

  bool contains(const std::string& key) const {
    const std::lock_guard lock(mutex_);
    return keys_.contains(key);
  }

 private:
  mutable std::mutex mutex_;
  std::set<std::string> keys_;
};

}  // namespace ferry::agent
