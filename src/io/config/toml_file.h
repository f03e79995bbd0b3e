#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"

namespace ferry::config {

struct Setting {
  std::string key;
  size_t line = 0;
  bool is_list = false;
  std::vector<std::string> values;  // numbers and booleans as a flag would give them
  bool is_respelled = false;        // a number was written otherwise, as 1.10 or 1_2 are
  bool may_be_thousands = false;    // it ends as 25.000 does
};

// Ferry's files are flat, so a table, a date or a list of lists is an error. Errors name the line.
Result<std::vector<Setting>> read_toml(const std::filesystem::path& file);

}  // namespace ferry::config
