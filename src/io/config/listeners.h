#pragma once

#include <CLI/CLI.hpp>
#include <algorithm>
#include <initializer_list>
#include <string>

namespace ferry::config {

// Throws if a program is to listen twice at one IP:PORT. An empty address is not listened at.
inline void refuse_shared_port(std::initializer_list<std::string> addresses) {
  for (const std::string& one : addresses) {
    if (one.empty() || one.ends_with(":0")) continue;
    const bool is_any = one.starts_with("0.0.0.0:");
    const auto clashes = [&](const std::string& other) {
      return other == one ||
             (is_any && !other.starts_with('[') && other.ends_with(one.substr(one.rfind(':'))));
    };
    if (std::ranges::count_if(addresses, clashes) > 1) {
      throw CLI::ValidationError("two settings listen at " + one);
    }
  }
}

}  // namespace ferry::config
