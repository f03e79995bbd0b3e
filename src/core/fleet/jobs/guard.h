// What a job may do now, given its hosts' health (health.h):
//
// - While any patched host is unwell, the roll is held in every cell: no patch starts, and no guest
//   goes to that patch. The hold ends by itself when the host is well again.
// - Of each kind of hardware, one host may be unproven at first, and then two for each that is
//   proven.
// - The roll halts for an operator when more hosts have failed than it tolerates.
#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// Whether it has the patch of a roll that is held or has halted.
bool is_suspect(const Model& model, const Host& host);
// The one test for the planner, for new guests and for a handover. Only a rescue may go to a
// suspect host, and the planner chooses one last.
inline bool may_receive(const Model& model, const Host& host, const Job* job) {
  return host.status->takes_guests &&
         (!is_suspect(model, host) || (job && job->request().urgent()));
}
bool is_unproven(const Host& host);  // it is down for its patch, or soaks
// Whether it was patched as a canary, and no host of its kind has passed since. That outlasts a
// roll that is cancelled or loses the host.
bool has_untried_patch(const Host& host);
// Whether its patch is unproven, or a guest has been lost on it. Only the roll that tries its patch
// sends it guests while another host has room.
bool is_last_resort(const Model& model, const Host& host);
// Call it before guard(), which adds the patches of the rolls that are held now.
void recall_patches(Model& model);
// Whether harm has halted the job, in this cell or another.
bool has_halted_for_harm(const Job& job);

// Its `hardware` label. A host that is being patched may be off, so its record has that too.
std::string hardware_of(const Host& host);
std::string hardware_label_of(const Host& host);  // as it last reported that
// A digest of all that decides which guests it can take.
uint64_t abilities_of(const Host& host);

// Applies these rules, and leaves in `job.watch` what the job may do now.
void guard(Model& model, const Job& job);

}  // namespace ferry::fleet
