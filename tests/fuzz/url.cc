// A request's target. Its parts are echoed in answers and logs, so they must be printable.
#include <algorithm>

#include "input.h"
#include "io/net/http.h"

namespace ferry::fuzz {

void fuzz(Input& input) {
  const Result<net::HttpTarget> target = net::parse_target(input.rest());
  if (!target) return;
  std::string parts = target->path;
  for (const auto& [key, value] : target->query) parts += key + value;
  FERRY_CHECK(parts.starts_with('/'));
  FERRY_CHECK(std::ranges::all_of(parts, [](char c) { return c >= ' ' && c <= '~'; }));
}

}  // namespace ferry::fuzz
