#include "programs/cli/json.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

namespace ferry::cli {

Result<Json> parse_json(std::string_view text) {
  boost::json::error_code error;
  Json parsed = boost::json::parse(text, error);
  if (error) return fail("not JSON: " + error.message());
  return parsed;
}

std::string to_string(const Json& json) {
  // Boost writes every double with an exponent: 1.5 as 1.5E0.
  if (json.is_double()) return fmt::format("{}", json.get_double());
  return boost::json::serialize(json);
}

std::string indented(const Json& json, size_t depth) {
  std::string lines;
  const auto add = [&](const std::string& label, const Json& value) {
    lines += lines.empty() ? "\n" : ",\n";
    lines += std::string(2 * depth + 2, ' ') + label + indented(value, depth + 1);
  };
  if (json.is_object()) {
    for (const auto& [key, value] : json.get_object()) add(to_string(Json(key)) + ": ", value);
  } else if (json.is_array() && std::ranges::any_of(json.get_array(), &Json::is_structured)) {
    for (const auto& value : json.get_array()) add("", value);
  }
  if (lines.empty()) return to_string(json);
  lines += "\n" + std::string(2 * depth, ' ');
  return json.is_object() ? "{" + lines + "}" : "[" + lines + "]";
}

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

std::vector<std::string> texts(const Json& object, std::string_view key) {
  std::vector<std::string> all;
  for (const Json& item : items(object, key)) all.emplace_back(item.as_string());
  return all;
}

boost::json::object without(const Json& object, std::initializer_list<std::string_view> keys) {
  boost::json::object rest = object.as_object();
  for (const std::string_view key : keys) rest.erase(key);
  return rest;
}

}  // namespace ferry::cli
