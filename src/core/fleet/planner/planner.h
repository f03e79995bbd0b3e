#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "core/fleet/planner/layout.h"

namespace ferry::fleet {

// Why a guest is not moving; from kDestinationsBusy to kNoRoom, they are in order of how far it is
// from a destination.
enum class Wait {
  kNotPlanned,
  kJobPaused,
  kNotice,
  kHostsTurn,
  kSourceUnsteady,
  kGuestBusy,
  kBudget,
  kJobCeiling,
  kHostCeiling,
  kSourceLink,
  kRoomBeingMade,
  kDestinationsBusy,
  kDestinationsUnsteady,
  kCanary,
  kPatchInDoubt,
  kRoomComing,
  kRoomHeld,
  kSpread,
  kUntriedPatch,
  kAntiAffinity,
  kIncompatible,
  kNoRoom,
  kHostStuck,  // it would fit by itself, but a roll begins only a host that it can empty
};

std::string_view describe(Wait wait);
// The same, unless there is a fuller reason why the guest fits nowhere.
std::string describe(Wait wait, const std::string& misfit);

// Whether waiting alone won't help, once nothing else is moving or being patched.
inline bool cannot_fit(Wait wait) { return wait >= Wait::kSpread; }

struct Moves {
  struct Start {
    Index guest;
    Index destination;
    bool parked;  // prepare it now, so that it can go the moment that its links are free
    bool narrows_spread;
  };
  std::vector<Index> releases;  // parked flows that may go
  std::vector<Start> starts;
  std::vector<Index> leaves;  // stragglers whose guests should start again elsewhere
  std::vector<Wait> waits;    // for each guest that doesn't start
  std::vector<Layout::Flow::Precedence> precedence;  // for each flow
};

// What to start now. Unless a job says `fill`, only what the links can serve at full speed: a guest
// stalls, and is exposed to faults, for as long as it is split across two hosts.
Moves plan_moves(const Layout& layout);

}  // namespace ferry::fleet
