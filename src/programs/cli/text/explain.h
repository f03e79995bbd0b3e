#pragma once

#include <string>

#include "programs/cli/json.h"

namespace ferry::cli {

struct Explanation {
  std::string story;      // what has happened, and where the guest is
  std::string next_step;  // what an operator should do, or must not
};

Explanation explain(const Json& migration);
// For a move that has ended, whose guest may have come to harm since. Its state may be "deleted".
Explanation explain(const Json& migration, const Json& guest);

}  // namespace ferry::cli
