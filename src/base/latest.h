#pragma once

#include <memory>

#include "base/mutex.h"
#include "base/result.h"

namespace ferry {

// A value that one thread replaces as a whole while others read it. Thread-safe.
template <typename T>
class Latest {
 public:
  // Each new value has a new pointer, so comparing pointers detects a change.
  std::shared_ptr<const T> get() const {
    const MutexLock lock(mutex_);
    return value_;
  }

  void set(T value) {
    const MutexLock lock(mutex_);
    value_ = std::make_shared<const T>(std::move(value));
  }

  // For a file that is read again: after a failure, the last good value stays.
  Result<> take(Result<T> read) {
    if (!read) return fail(read.error());
    set(std::move(*read));
    return {};
  }

 private:
  mutable Mutex mutex_;
  std::shared_ptr<const T> value_ FERRY_GUARDED_BY(mutex_) = std::make_shared<const T>();
};

}  // namespace ferry
