#pragma once

#include <algorithm>
#include <chrono>
#include <concepts>
#include <cstdint>
#include <limits>

namespace ferry {

constexpr uint64_t kKiB = 1024;
constexpr uint64_t kMiB = 1024 * kKiB;
constexpr uint64_t kGiB = 1024 * kMiB;
constexpr uint64_t kPageBytes = 4 * kKiB;

// Code in src/core takes the time as an argument; only the programs read the clock.
using Duration = std::chrono::nanoseconds;
using Time = std::chrono::steady_clock::time_point;

using namespace std::chrono_literals;

constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

// The nearest value of that type, or 0 for NaN. A cast would be undefined outside its range.
template <std::integral Integer>
constexpr Integer saturated(double value) {
  using Limits = std::numeric_limits<Integer>;
  if (value >= static_cast<double>(Limits::max())) return Limits::max();
  if (value > static_cast<double>(Limits::min())) return static_cast<Integer>(value);
  return value < 0 ? Limits::min() : 0;
}

// At most 73 years either way, so that the result can be added to any time.
constexpr Duration from_seconds(double seconds) {
  constexpr Duration kLongest = Duration::max() / 4;
  return std::clamp(Duration(saturated<Duration::rep>(seconds * 1e9)), -kLongest, kLongest);
}

}  // namespace ferry
