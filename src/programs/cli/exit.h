#pragma once

#include <string>

#include "base/result.h"

namespace ferry::cli {

// The exit codes are a contract with scripts; docs/reference/cli.md lists them.
enum class Exit {
  kOk = 0,
  kFailed = 1,       // it was tried, and the answer or the outcome is bad
  kUsage = 2,        // the command line or the configuration is wrong; nothing was tried
  kUnreachable = 3,  // an answer is missing: a change may or may not have been made
  kRefused = 4,      // a controller refused the request, and nothing changed
  kNotYet = 5,       // still under way, or not yet true
};

// Thrown to end a command that has nothing left to do but say why.
struct CommandError {
  Exit code;
  std::string why;
  bool was_answered = false;  // with kUnreachable: a controller refused a repeat
};

// The value, or else the command ends with the error.
template <typename Value>
Value must(Result<Value> result, Exit code = Exit::kFailed) {
  if (!result) throw CommandError{code, result.error()};
  if constexpr (!std::is_void_v<Value>) return std::move(*result);
}

}  // namespace ferry::cli
