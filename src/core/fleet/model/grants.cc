#include "core/fleet/model/grants.h"

#include <fmt/format.h>

#include <algorithm>

#include "wire/proof.h"

namespace ferry::fleet {

std::string Grant::seal(std::string_view id) const {
  constexpr size_t kDigits = 5;
  id.remove_suffix(std::min(id.size(), kDigits));
  const std::string hash =
      wire::lock_for(fmt::format("{} {} {} {}", key, generation, destination, id));
  const auto byte = [&](size_t index) { return static_cast<uint8_t>(hash[index]); };
  return fmt::format("{}{:02x}{:02x}{:x}", id, byte(0), byte(1), byte(2) & 0xf);
}

}  // namespace ferry::fleet
