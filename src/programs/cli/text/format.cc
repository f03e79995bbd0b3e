#include "programs/cli/text/format.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <sstream>
#include <utility>

namespace ferry::cli {

std::string table(const std::vector<Row>& rows) {
  std::vector<size_t> widths;
  for (const auto& row : rows) {
    widths.resize(std::max(widths.size(), row.size()), 1);
    for (size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string lines;
  for (const auto& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      const std::string cell = row[column].empty() ? "-" : row[column];
      lines +=
          column + 1 == row.size() ? cell + "\n" : fmt::format("{:{}}  ", cell, widths[column]);
    }
  }
  return lines;
}

std::string details(const std::vector<std::pair<std::string, std::string>>& lines) {
  std::vector<Row> rows;
  for (const auto& [label, value] : lines) {
    if (!value.empty()) rows.push_back({label + ":", value});
  }
  return table(rows);
}

std::string wrapped(const std::string& paragraph) {
  constexpr size_t kWidth = 80;
  std::string lines;
  std::string line;
  bool quoting = false;  // a command in quotes stays on one line, to be copied
  std::string unbroken;
  std::istringstream words(paragraph);
  for (std::string word; words >> word;) {
    quoting = (quoting || word.starts_with('\'')) && word.find('\'', 1) == std::string::npos;
    unbroken += (unbroken.empty() ? "" : " ") + word;
    if (quoting && !words.eof()) continue;
    if (!line.empty() && line.size() + unbroken.size() >= kWidth) {
      lines += std::exchange(line, "") + "\n";
    }
    line += (line.empty() ? "" : " ") + std::exchange(unbroken, "");
  }
  return lines + line + "\n";
}

std::string in_capitals(std::string word) {
  for (char& letter : word) letter = static_cast<char>(std::toupper(letter));
  return word;
}

std::string bytes_text(double bytes) {
  constexpr std::array kUnits{"B", "KiB", "MiB", "GiB", "TiB", "PiB"};
  size_t unit = 0;
  for (; bytes >= 1024 && unit + 1 < kUnits.size(); ++unit) bytes /= 1024;
  const bool whole = bytes >= 100 || bytes == std::floor(bytes);
  return fmt::format("{:.{}f} {}", bytes, whole ? 0 : 1, kUnits[unit]);
}

std::string time_text(double unix_seconds) {
  if (unix_seconds <= 0) return "";
  return fmt::format("{:%F %T}", fmt::localtime(static_cast<time_t>(unix_seconds)));
}

std::string bar(double fraction, int width) {
  const int filled = static_cast<int>(std::clamp(fraction, 0.0, 1.0) * width);
  return "[" + std::string(filled, '#') + std::string(width - filled, '-') + "]";
}

}  // namespace ferry::cli
