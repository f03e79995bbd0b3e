#pragma once

namespace ferry {

[[noreturn]] void check_failed(const char* condition, const char* file, int line);

}  // namespace ferry

// An assertion that stays on in every build. Use it for our own bugs only: bad bytes from a peer
// must give an error, never a crash.
#define FERRY_CHECK(condition) \
  ((condition) ? void() : ::ferry::check_failed(#condition, __FILE__, __LINE__))
