// Only its destination measures a move, so the figures stand still while that host can't be heard.
// If the move ends meanwhile, the whole seconds that no figure covers stay with it, and with its
// job and its guest, as `unmeasured_stall_s`. They go when the destination's last figure comes.
#pragma once

#include <string_view>

#include "core/fleet/model/model.h"

namespace ferry::fleet {

double figures_age_s(const Model& model, const Migration& migration);

// How long the guest may have waited beyond the stall that its destination has reported.
double unmeasured_stall_s(const Model& model, const Migration& migration);
// Likewise for a job's moves that have ended, and for those of one guest.
uint32_t unmeasured_stall_s(const Model& model, const Job& job);
uint32_t unmeasured_stall_s(const Model& model, const Vm& vm, const api::VmInJob& entry);

// A sum of `unmeasured_stall_s`, after one of its moves has changed.
uint32_t with_change(uint32_t sum_s, const MigrationStatus& before, const MigrationStatus& now);

}  // namespace ferry::fleet
