// A policy can give a guest's owner notice of a job's moves. A job announces it when it first plans
// for the guest, which for a roll is at its start, so the period seldom holds anything up.
#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

uint32_t notice_s(const Job& job, const Vm& vm);  // that the job owes the guest

// Whether the job must not move the guest yet. An urgent job announces its notices, but waits for
// none.
bool is_under_notice(const Model& model, const Job& job, const Vm& vm);

// Does nothing if the guest needs no notice of this job, or has had it.
void give_notice(Model& model, const Job& job, const Vm& vm);

}  // namespace ferry::fleet
