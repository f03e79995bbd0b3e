#pragma once

#include <chrono>
#include <cstdint>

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

constexpr Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace ferry
