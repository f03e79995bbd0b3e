#pragma once

#include <algorithm>
#include <cctype>
#include <ctime>
#include <optional>
#include <string>
#include <vector>

namespace ferry {

inline std::string lower_case(std::string text) {
  std::ranges::transform(text, text.begin(), [](unsigned char c) { return std::tolower(c); });
  return text;
}

std::string duration_text(double seconds);                   // "250 ms", "4.2 s", "3m05s", "2h10m"
std::string counted(double count, const std::string& noun);  // "1 guest", "2 guests"
// "a, b, c, d, e and 7 more". Give `total` if there are more than `names` holds.
std::string some_of(const std::vector<std::string>& names, size_t total = 0);

// Unix seconds, from a text in strptime's format. Nothing for a day that its month lacks.
std::optional<time_t> parse_time(const std::string& text, const char* format);

}  // namespace ferry
