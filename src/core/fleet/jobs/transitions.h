// Every change of a host's stage (model/attempt.h).
#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// What has happened to a host. Each has a row in transitions.cc.
enum class Turn {
  kJoin,      // a job takes it
  kBegin,     // it is to be emptied
  kGiveBack,  // and then is not, for now
  kRefill,    // it is not known to be empty after all
  kEmptied,
  kLatch,
  kSaidSafe,
  kFoundPatched,     // it has the patch, though this job has not taken it down
  kFoundUntried,     // likewise, but it is not known to have soaked
  kFoundInPatch,     // likewise, but it is closed, so it must be checked
  kRebootedUnasked,  // no run that this leader saw has ended its patch in its new boot
  kPatchEnded,
  kOpened,
  kSoaked,
  kSoakedEmpty,
  kGaveWay,  // it has soaked empty, and another host is to be tried with guests
  kSoakAgain,
  kFail,
  kRetry,
  kRetryAway,  // it is still away from its patch
  kUnskip,
  kPardon,  // an operator says that its patch was not to blame
};

// It is a bug to ask for a turn that the host's stage does not allow.
void transition(Model& model, const Host& host, Turn turn);

// Its job gives it no more guests, and leaves it to an operator.
void fail_host(Model& model, const Host& host, const std::string& failure,
               Blame blame = Blame::kPatch);

}  // namespace ferry::fleet
