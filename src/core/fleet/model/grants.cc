#include "core/fleet/model/grants.h"

#include <fmt/format.h>

#include <algorithm>

#include "wire/proof.h"

namespace ferry::fleet {
namespace {

constexpr size_t kDigits = 5;

}  // namespace

std::string Grant::seal(std::string_view id) const {
  id.remove_suffix(std::min(id.size(), kDigits));
  const std::string hash =
      wire::lock_for(fmt::format("{} {} {} {}", key, generation, destination, id));
  const auto byte = [&](size_t index) { return static_cast<uint8_t>(hash[index]); };
  return fmt::format("{}{:02x}{:02x}{:x}", id, byte(0), byte(1), byte(2) & 0xf);
}

uint64_t Grant::seal(uint64_t digest) const {
  return std::stoull(seal(fmt::format("{:016x}", digest)), nullptr, 16);
}

bool Grant::differ_only_in_seal(uint64_t a, uint64_t b) { return (a ^ b) >> (4 * kDigits) == 0; }

}  // namespace ferry::fleet
