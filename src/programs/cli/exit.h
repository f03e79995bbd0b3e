#pragma once

#include <string>

namespace ferry::cli {

// The exit codes are a contract with scripts; docs/reference/cli.md lists them.
enum class Exit {
  kOk = 0,
  kFailed = 1,       // it was tried, and the answer or the outcome is bad
  kUsage = 2,        // the command line or the configuration is wrong; nothing was tried
  kUnreachable = 3,  // no controller answered: a change may or may not have been made
  kRefused = 4,      // a controller refused the request, and nothing changed
  kNotYet = 5,       // still under way, or not yet true
};

// Thrown to end a command that has nothing left to do but say why.
struct CommandError {
  Exit code;
  std::string why;
};

}  // namespace ferry::cli
