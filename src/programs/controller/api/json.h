#pragma once

#include <google/protobuf/message.h>

#include <boost/json/array.hpp>
#include <boost/json/object.hpp>
#include <string_view>

#include "base/result.h"

// Converts between the messages of core/fleet/api.proto and the JSON of
// docs/reference/openapi.yaml.
namespace ferry::controller {

namespace json = boost::json;

// Leaves out empty text, absent messages, and times and requested limits that are zero.
json::object to_json(const google::protobuf::Message& message);

json::array to_json_array(const auto& messages) {
  json::array items;
  for (const google::protobuf::Message& message : messages) items.push_back(to_json(message));
  return items;
}

// An empty body is an empty object.
Result<json::object> parse_object(std::string_view body);

// Strict: an unknown key, or a value of the wrong kind, fails with a sentence that names it.
// Requests are flat, so a field that holds a message counts as unknown.
Result<> from_json(const json::object& object, google::protobuf::Message& message);

// By its name in lower case; null if there is none.
const google::protobuf::EnumValueDescriptor* find_value(
    const google::protobuf::EnumDescriptor& values, std::string_view name);
// "a, b or c".
std::string names_of(const google::protobuf::EnumDescriptor& values);

}  // namespace ferry::controller
