#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace ferry::controller {

// Unpredictable, for tickets as well as ids.
uint64_t random_number();

// In hexadecimal.
std::string sha256(std::string_view text);

}  // namespace ferry::controller
