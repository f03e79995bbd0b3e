#pragma once

#include <boost/json/value.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace ferry::cli {

using Json = boost::json::value;

Result<Json> parse_json(std::string_view text);
std::string to_string(const Json& json);
std::string indented(const Json& json, size_t depth = 0);

// Servers leave out fields that don't apply, so what is absent reads as null, "", 0, false or [].
const Json& field(const Json& object, std::string_view key);
std::string text(const Json& object, std::string_view key);  // numbers too, as they were written
double number(const Json& object, std::string_view key);
bool flag(const Json& object, std::string_view key);
const boost::json::array& items(const Json& object, std::string_view key);
std::vector<std::string> texts(const Json& object, std::string_view key);

boost::json::object without(const Json& object, std::initializer_list<std::string_view> keys);

}  // namespace ferry::cli
