// What a job does about a host that would not be empty even without its guests
// (HostStatus::blocker). It treats unknown domains as it does guests that fit nowhere
// (unmovable.h). It waits for one that can't tell, as for a silent host. Neither holds up the job's
// other hosts.
#pragma once

#include <string>

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// Its job has yet to empty it, and can't, since it runs unknown domains.
bool is_occupied(const Host& host);
bool has_occupied_host(const Job& job);

// For a host of a roll that has not been called safe. Returns whether it has lost its turn.
bool step_back_if_blocked(Model& model, const Host& host);

// A host with libvirt is asked once more before its patch. Call this until it returns true.
bool has_just_said_safe(Model& model, const Host& host);

// Empty if no blocker stands in the job's way.
std::string describe_blocked_hosts(const Job& job);

// What would keep the host from being empty once every guest that can move had left: its blocker,
// or a lost guest's image. The words follow its name, and are empty if nothing would.
std::string why_never_empty(const Model& model, const Host& host);

// A roll waits for a silent host, and gives up on a quarantined one, even if they are empty.
inline bool can_be_patched(api::HostState state) {
  return state != api::unreachable && state != api::quarantined;
}

// Adds to a dry run what the job would give up on, or wait for.
void add_blocked_hosts(const Model& model, const api::JobRequest& request, api::Plan& plan);

}  // namespace ferry::fleet
