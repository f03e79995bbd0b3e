#pragma once

#include <filesystem>
#include <string>

#include "base/result.h"

namespace ferry::config {

// A file that an operator wrote, without the byte-order mark that some editors add.
Result<std::string> read_text(const std::filesystem::path& file);

// Likewise, for a file with an entry or a comment on each line. A blank file is refused, since a
// failed copy leaves one.
Result<std::string> read_list(const std::filesystem::path& file);
bool is_blank(std::string_view text);

// "FILE:LINE: why".
std::string at_line(const std::filesystem::path& file, size_t line, std::string_view why);

}  // namespace ferry::config
