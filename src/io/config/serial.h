#pragma once

#include <charconv>
#include <cstdint>
#include <string_view>

namespace ferry::config {

// `ferry keys` numbers each list of revoked keys that it writes, in a comment, so that an old copy
// can be told from a revocation that was undone.
constexpr std::string_view kBeforeSerial = " Serial number ";

// Zero if the text has none.
inline uint64_t serial_of(std::string_view list) {
  const size_t at = list.find(kBeforeSerial);
  if (at == std::string_view::npos) return 0;
  list.remove_prefix(at + kBeforeSerial.size());
  uint64_t serial = 0;
  std::from_chars(list.data(), list.data() + list.size(), serial);
  return serial;
}

}  // namespace ferry::config
