#pragma once

namespace ferry {

[[noreturn]] void check_failed(const char* condition, const char* file, int line);

}  // namespace ferry

// Stops the program on one of our own bugs, in every build. Never for a peer's bad bytes.
#define FERRY_CHECK(condition) \
  ((condition) ? void() : ::ferry::check_failed(#condition, __FILE__, __LINE__))
