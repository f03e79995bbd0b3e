#pragma once

#include "core/fleet/api.pb.h"

namespace ferry::controller {

// Gives each concern its words and its severity, and puts the worst first. `now` and each one's
// `began_at` are Unix times.
void rank(google::protobuf::RepeatedPtrField<api::Concern>& concerns, double now);

}  // namespace ferry::controller
