#pragma once

#include "base/units.h"

namespace ferry::forecast {

// The time that a stream loses while it finds a link of this many bytes a second. The real pacer is
// run against a model of the link, once for each power of two.
Duration ramp_time(double link_rate);

}  // namespace ferry::forecast
