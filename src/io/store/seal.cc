#include "io/store/seal.h"

#include <fmt/format.h>

#include <boost/crc.hpp>

namespace ferry::store {
namespace {

// Either mark shows that a value is sealed, so damage to one can't make it pass for an older value.
// No protobuf message begins with a zero byte.
constexpr std::string_view kOpening("\0seal\xfe", 6);
constexpr std::string_view kClosing("\0laes\xfe", 6);
constexpr size_t kChecksumBytes = 8;

std::string checksum_of(std::string_view key, std::string_view value) {
  const std::string length = fmt::format("{} ", key.size());
  boost::crc_32_type crc;
  for (const std::string_view part : {std::string_view(length), key, value}) {
    crc.process_bytes(part.data(), part.size());
  }
  return fmt::format("{:08x}", crc.checksum());
}

}  // namespace

std::string seal(std::string_view key, std::string_view value) {
  return std::string(kOpening).append(value).append(checksum_of(key, value)).append(kClosing);
}

std::optional<std::string_view> unseal(std::string_view key, std::string_view stored) {
  // One flip in etcd's own encoding can make it skip the value, or take the value for the key.
  if (stored.empty() && (key.starts_with("ferry/") || key.starts_with(kOpening)))
    return std::nullopt;
  const bool opens = stored.starts_with(kOpening), closes = stored.ends_with(kClosing);
  if (!opens && !closes) return stored;
  const size_t added = kOpening.size() + kChecksumBytes + kClosing.size();
  if (!opens || !closes || stored.size() < added) return std::nullopt;
  const std::string_view value = stored.substr(kOpening.size(), stored.size() - added);
  const std::string_view checksum = stored.substr(kOpening.size() + value.size(), kChecksumBytes);
  if (checksum != checksum_of(key, value)) return std::nullopt;
  return value;
}

std::string record_called(std::string_view key) {
  constexpr size_t kLongestName = 256;
  std::string name = "the record ";
  for (const char byte : key.substr(0, kLongestName)) {
    name += byte >= ' ' && byte <= '~' ? byte : '?';
  }
  return name;
}

}  // namespace ferry::store
