// CLI11 takes a leading zero for octal, so that 0600 would be 384.
#pragma once

#include <CLI/CLI.hpp>
#include <cctype>
#include <string>

namespace ferry {

// A transform that drops a number's leading zeros.
inline CLI::Validator in_decimal() {
  const auto strip = [](std::string& text) {
    size_t at = 0;
    while (std::isspace(static_cast<unsigned char>(text[at])) != 0) ++at;  // as the parser does
    if (text[at] == '-' || text[at] == '+') ++at;
    while (text[at] == '0' && std::isdigit(static_cast<unsigned char>(text[at + 1])) != 0) {
      text.erase(at, 1);
    }
    return std::string();
  };
  return CLI::Validator(strip, "");
}

// Applies it to each option that has been added for an integer.
inline void read_integers_in_decimal(CLI::App& app) {
  for (CLI::Option* option : app.get_options()) {
    const std::string type = option->get_type_name();
    if (type.starts_with("INT") || type.starts_with("UINT")) option->transform(in_decimal());
  }
}

}  // namespace ferry
