#pragma once

#include <chrono>

#include "base/units.h"

// The monotonic clock. Code in src/core must not read it, and is given the time as an argument.
namespace ferry {

inline Time now() { return std::chrono::steady_clock::now(); }

// The date, for people and records. It can jump, so nothing is timed by it.
inline Duration unix_time() { return std::chrono::system_clock::now().time_since_epoch(); }

inline double unix_seconds() { return to_seconds(unix_time()); }

}  // namespace ferry
