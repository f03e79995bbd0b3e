#pragma once

#include "base/units.h"

namespace ferry {

// The dates between which a chain of certificates is valid, as times since the Unix epoch.
struct Validity {
  Duration from = Duration::max();
  Duration until = Duration::min();

  bool covers(Duration date) const { return from <= date && date < until; }
};

}  // namespace ferry
