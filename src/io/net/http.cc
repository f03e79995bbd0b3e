#include "io/net/http.h"

#include <algorithm>
#include <boost/url/parse.hpp>

namespace ferry::net {
namespace {

// Nothing that we serve has a name outside printable ASCII, so callers may echo what passes.
bool is_printable(std::string_view text) {
  return std::ranges::all_of(text, [](char c) { return c >= ' ' && c <= '~'; });
}

}  // namespace

Result<HttpTarget> parse_target(std::string_view target) {
  const auto malformed = [] { return fail("the URL is not percent-encoded ASCII"); };
  const auto url = boost::urls::parse_origin_form(target);
  if (!url || !is_printable(url->path()) || !is_printable(url->query())) return malformed();
  HttpTarget parsed{.path = url->path()};
  for (const boost::urls::param& parameter : url->params()) {
    if (!parameter.key.empty()) parsed.query[parameter.key] = parameter.value;
  }
  return parsed;
}

}  // namespace ferry::net
