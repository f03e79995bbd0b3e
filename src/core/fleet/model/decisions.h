// The rules for a guest's life, as one table. It knows nothing of hosts or reports: judge_guests.cc
// says when each fact holds. A test keeps it the same as the one in docs/internals/fleet.md.
#pragma once

#include <optional>
#include <span>

#include "core/fleet/records.pb.h"

namespace ferry::fleet {

using Life = records::Vm;  // for its Life values
using Facts = unsigned;

// A host's silence makes none of these true, so it decides nothing.
enum Fact : Facts {
  kDeletionAsked = 1 << 0,  // of this leader, or of an earlier one
  kContested = 1 << 1,      // hosts have contradicted each other, and no operator has settled it
  kRuns = 1 << 2,           // with every page, or from a source that still has the rest
  kNothingLeft = 1 << 3,    // its host has answered, and there is no image or move of it
  kCannotRun = 1 << 4,      // its host has answered, and no image of it runs or ever can
  kAccountedFor = 1 << 5,   // it can't have gone to a host that we don't know of
  kHasBothHalves =
      1 << 6,            // it was handed over, and both ends of that move still have their images
  kStartAsked = 1 << 7,  // of this leader, since it shut down
};

constexpr Facts when(bool holds, Fact fact) { return holds ? fact : Facts{0}; }

struct Rule {
  std::optional<Life::Life> was;  // any, if none is given
  Facts all_of;
  Life::Life becomes;
};

std::span<const Rule> rules();

// By the first rule that fits. If none does, the guest stays as it was.
Life::Life next_life(Life::Life was, Facts facts);

}  // namespace ferry::fleet
