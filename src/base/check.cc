#include "base/check.h"

#include <fmt/format.h>

#include <cstdlib>

#include "base/log.h"

namespace ferry {

void check_failed(const char* condition, const char* file, int line) {
  log_error("check_failed", {{"condition", condition}, {"at", fmt::format("{}:{}", file, line)}});
  flush_log();
  std::abort();
}

}  // namespace ferry
