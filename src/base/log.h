#pragma once

#include <concepts>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"

namespace ferry {

// One key of a log line, with its value already written as JSON.
struct LogField {
  LogField(std::string_view key, std::string_view text);

  template <typename Number>
    requires std::is_arithmetic_v<Number>
  LogField(std::string_view key, Number number) : key(key) {
    if constexpr (std::same_as<Number, bool>) {
      json = number ? "true" : "false";
    } else {
      json = std::to_string(number);
    }
  }

  template <typename Tag, typename Value>
  LogField(std::string_view key, const Id<Tag, Value>& id) : LogField(key, id.value) {}

  std::string_view key;
  std::string json;
};

using LogFields = std::vector<LogField>;

// Each writes one line to standard error, from any thread:
// {"time_ns": Unix time, "level": ..., "event": ..., then the fields}.
void log_info(std::string_view event, const LogFields& fields = {});
void log_warning(std::string_view event, const LogFields& fields = {});
void log_error(std::string_view event, const LogFields& fields = {});

// Daemons call this once. From then on a separate thread writes the log, so that no caller waits
// for a slow reader or disk. If that thread falls a MiB behind, it drops lines and logs how many.
void start_log_thread();
// Waits for the lines so far to be written, but for a second at most.
void flush_log();

}  // namespace ferry
