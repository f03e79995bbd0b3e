#include "cli/json.h"

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

namespace ferry::cli {

Result<Json> parse_json(std::string_view text) {
  boost::json::error_code error;
  Json parsed = boost::json::parse(text, error);
  if (error) return fail("not JSON: " + error.message());
  return parsed;
}

std::string to_string(const Json& json) { return boost::json::serialize(json); }

const Json& field(const Json& object, std::string_view key) {
  static const Json absent;
  const Json* found = object.is_object() ? object.get_object().if_contains(key) : nullptr;
  return found != nullptr ? *found : absent;
}

std::string text(const Json& object, std::string_view key) {
  const Json& value = field(object, key);
  if (value.is_null()) return "";
  return value.is_string() ? std::string(value.get_string()) : to_string(value);
}

double number(const Json& object, std::string_view key) {
  const Json& value = field(object, key);
  return value.is_number() ? value.to_number<double>() : 0;
}

bool flag(const Json& object, std::string_view key) { return field(object, key) == true; }

const boost::json::array& items(const Json& object, std::string_view key) {
  static const boost::json::array none;
  const Json& value = field(object, key);
  return value.is_array() ? value.get_array() : none;
}

}  // namespace ferry::cli
