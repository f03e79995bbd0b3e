// Takes one host of a roll through its patch: decides which turn (transitions.h) is due, and asks
// for the operator's commands.
#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// Where the host would start in that job.
Phase::Phase first_phase(const api::JobRequest& request, const Host& host);

// `down` counts the roll's hosts that are down, and rises if this one joins them.
void advance_rolled(Model& model, const Job& job, const Host& host, uint32_t& down);

// How its patch ended, or else the health command, if it is at that step. Empty is success.
void note_patch(Model& model, const Host& host, const std::string& failure,
                bool is_settled = false);
// Whether it takes one of its roll's places for hosts that are down.
bool counts_as_down(const Model& model, const Job& job, const Host& host);

bool is_unheard_since_restore(const Model& model, const Host& host);
// Whether the store was restored, and the host may have gone down for its patch since the backup.
bool may_be_down_unrecorded(const Model& model, const Job& job, const Host& host);

// Whether a roll that has ended, or that the store has forgotten, is giving it this roll's patch.
// It then takes a place among the hosts that are down and unproven, until this roll can take it
// over.
bool is_down_for_forgotten_roll(const Job& job, const Host& host);
// Of a host that is unheard since a restore, only its patch lock tells that, and not for long.
void note_forgotten_run(Model& model, const Job& job, const Host& host);

// Its command has got the host's lock, and is about to run.
void note_patch_began(Model& model, const Host& host);

// For a host that has the patch though this roll did not give it. Call it before counting the
// unproven hosts, since it may be one.
void note_if_patched(Model& model, const Job& job, const Host& host);

}  // namespace ferry::fleet
