#include "io/config/text_file.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/files.h"

namespace ferry::config {

Result<std::string> read_text(const std::filesystem::path& file) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  Result<std::string> text = read_file(file);
  if (!text) return text;
  if (text->find('\0') != std::string::npos) {
    return fail(file.string() + " has zero bytes, as UTF-16 does: save it as UTF-8");
  }
  if (text->starts_with(kByteOrderMark)) text->erase(0, kByteOrderMark.size());
  return text;
}

bool is_blank(std::string_view text) {
  return text.find_first_not_of(" \t\r\n") == std::string_view::npos;
}

Result<std::string> read_list(const std::filesystem::path& file) {
  Result<std::string> text = read_text(file);
  if (!text) return text;
  if (is_blank(*text)) {
    return fail(file.string() +
                " is empty, as a failed copy leaves it: for an empty list, write a line with a #");
  }
  // The rest of the file would be a part of the first line, which is often a comment.
  const auto is_lone_return = [](char one, char next) {
    return one == '\r' && next != '\n' && next != '\r';
  };
  if (std::ranges::adjacent_find(*text, is_lone_return) != text->end()) {
    return fail(file.string() + " has lines that end in a lone CR: save it with LF or CRLF");
  }
  return text;
}

std::string at_line(const std::filesystem::path& file, size_t line, std::string_view why) {
  return fmt::format("{}:{}: {}", file.string(), line, why);
}

}  // namespace ferry::config
