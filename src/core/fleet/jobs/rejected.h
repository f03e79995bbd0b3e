// What a job does about a guest that destinations keep failing to start or load, though nothing in
// their reports is against it. It plans no more moves to those hosts. If none is left, the guest
// fits nowhere, and its policy decides (unmovable.h). Another job starts afresh, since the operator
// may have mended the cause.
#pragma once

#include <string>

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// Narrows the guest's selection. All hosts must be in the layout already.
void avoid_rejecters(const Model& model, const Job& job, const Vm& vm, Layout& layout,
                     Layout::Guest& guest);

// For a host of a roll. Returns whether it has lost its turn.
bool step_back_if_rejected(Model& model, const Host& host);

// By the latest job that tried; empty unless the failures have lasted.
std::string describe_rejections(const Model& model, const Vm& vm);

}  // namespace ferry::fleet
