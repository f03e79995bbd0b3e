#include "base/text.h"

#include <fmt/format.h>

#include <cmath>

namespace ferry {

std::string duration_text(double seconds) {
  const long whole = std::lround(seconds);
  if (seconds <= 0) return "0 s";
  if (seconds < 1) return fmt::format("{:.0f} ms", seconds * 1000);
  if (seconds < 10) return fmt::format("{:.1f} s", seconds);
  if (whole < 60) return fmt::format("{} s", whole);
  if (whole < 3600) return fmt::format("{}m{:02}s", whole / 60, whole % 60);
  return fmt::format("{}h{:02}m", whole / 3600, whole / 60 % 60);
}

std::optional<time_t> parse_time(const std::string& text, const char* format) {
  std::tm given{};
  const char* end = ::strptime(text.c_str(), format, &given);
  if (end == nullptr || *end != '\0') return std::nullopt;
  std::tm real = given;
  const time_t seconds = ::timegm(&real);
  if (real.tm_mday != given.tm_mday) return std::nullopt;
  return seconds - given.tm_gmtoff;
}

std::string counted(double count, const std::string& noun) {
  return fmt::format("{:.0f} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string some_of(const std::vector<std::string>& names, size_t total) {
  constexpr size_t kMostNamed = 5;
  const size_t shown = std::min(names.size(), kMostNamed);
  const auto named = fmt::format("{}", fmt::join(names.begin(), names.begin() + shown, ", "));
  const size_t more = std::max(total, names.size()) - shown;
  return more == 0 ? named : fmt::format("{} and {} more", named, more);
}

}  // namespace ferry
