#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/units.h"

// What the pure core must be handed: the time, and chance.
namespace ferry::controller {

inline Time now() { return std::chrono::steady_clock::now(); }

inline double unix_seconds() {
  return to_seconds(std::chrono::system_clock::now().time_since_epoch());
}

// Unpredictable, for tickets as well as ids.
uint64_t random_number();

// In hexadecimal.
std::string sha256(std::string_view text);

}  // namespace ferry::controller
