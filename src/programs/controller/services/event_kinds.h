#pragma once

#include <string>

#include "base/result.h"

namespace ferry::controller {

// A filter that no event can match is a mistake. Each error lists the words that would do.
Result<> check_event_kind(const std::string& kind);
// An empty kind stands for any.
Result<> check_event_state(const std::string& kind, const std::string& state);

}  // namespace ferry::controller
