#include "base/log.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

namespace ferry {
namespace {

void write_line(spdlog::level::level_enum level, std::string_view event, const LogFields& fields) {
  static const auto logger = [] {
    auto made = spdlog::stderr_logger_mt("ferry");
    made->set_pattern(R"({"time_ns":%E%F,"level":"%l",%v})");
    return made;
  }();
  std::string line = fmt::format(R"("event":"{}")", event);
  for (const LogField& field : fields) line += fmt::format(R"(,"{}":{})", field.key, field.json);
  logger->log(level, line);
}

}  // namespace

LogField::LogField(std::string_view key, std::string_view text) : key(key), json("\"") {
  for (const unsigned char c : text) {
    if (c == '"' || c == '\\' || c < ' ' || c > '~') {
      json += fmt::format("\\u{:04x}", c);
    } else {
      json += static_cast<char>(c);
    }
  }
  json += '"';
}

void log_info(std::string_view event, const LogFields& fields) {
  write_line(spdlog::level::info, event, fields);
}

void log_warning(std::string_view event, const LogFields& fields) {
  write_line(spdlog::level::warn, event, fields);
}

void log_error(std::string_view event, const LogFields& fields) {
  write_line(spdlog::level::err, event, fields);
}

}  // namespace ferry
