#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace ferry::controller {

// Unpredictable, for tickets as well as ids.
uint64_t random_number();

// In hexadecimal.
std::string sha256(std::string_view text);

// In base 64.
std::string hmac_sha256(std::string_view key, std::string_view text);
std::optional<std::string> decode_base64(std::string_view text);

}  // namespace ferry::controller
