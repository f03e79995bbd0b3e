#include "base/ids.h"

#include <algorithm>
#include <cctype>

namespace ferry {

bool is_valid_name(std::string_view name) {
  const auto allowed = [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '-' || c == '_' || c == '.';
  };
  return !name.empty() && name.size() <= kMaxNameBytes && name.front() != '-' &&
         name.front() != '.' && std::ranges::all_of(name, allowed);
}

}  // namespace ferry
