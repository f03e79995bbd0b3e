#include "net/http.h"

#include <charconv>
#include <optional>

namespace ferry::net {
namespace {

// Takes the text before `separator`, and the separator, off the front of `rest`.
std::string_view take_until(std::string_view& rest, char separator) {
  const std::string_view taken = rest.substr(0, rest.find(separator));
  rest.remove_prefix(std::min(taken.size() + 1, rest.size()));
  return taken;
}

// Nothing that we serve has a name outside printable ASCII, so callers may echo the result.
std::optional<std::string> decode(std::string_view text) {
  std::string decoded;
  for (size_t at = 0; at < text.size(); ++at) {
    unsigned char byte = text[at];
    if (byte == '%') {
      if (text.size() - at < 3) return std::nullopt;
      const char* digits = text.data() + at + 1;
      if (std::from_chars(digits, digits + 2, byte, 16).ptr != digits + 2) return std::nullopt;
      at += 2;
    }
    if (byte < ' ' || byte > '~') return std::nullopt;
    decoded.push_back(static_cast<char>(byte));
  }
  return decoded;
}

}  // namespace

Result<HttpTarget> parse_target(std::string_view target) {
  const auto malformed = [] { return fail("the URL is not percent-encoded ASCII"); };
  const auto path = decode(take_until(target, '?'));
  if (!path || !path->starts_with('/')) return malformed();
  HttpTarget parsed{.path = *path};
  while (!target.empty()) {
    std::string_view pair = take_until(target, '&');
    const auto key = decode(take_until(pair, '='));
    const auto value = decode(pair);
    if (!key || !value) return malformed();
    if (!key->empty()) parsed.query[*key] = *value;
  }
  return parsed;
}

}  // namespace ferry::net
