// A job that is left with guests that fit nowhere, or with unknown domains, fails unless their
// policies say otherwise. They can have it wait, skip the host, or run the operator's command and
// then wait.
#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// Call it when the job would fail for those. Returns whether it is to go on instead.
bool follow_unmovable_policies(Model& model, const Job& job);

// The hosts of a dry run that the job will not fail for, since each guest there that fits nowhere
// has such a policy.
std::set<const Host*> find_hosts_with_policies(
    const Model& model, const Job& job, const std::vector<std::pair<const Vm*, Wait>>& unplaced);

// Whether the host runs unknown domains, and such a job would fail for none of them.
bool has_policies_for_domains(const Model& model, const api::JobRequest& request, const Host& host);

// Whether the command that was asked for is still wanted.
bool is_command_wanted(const Model& model, const UnmovableGuest& guest);

// Empty if the job waits for no such guest.
std::string describe_awaited_guests(const Model& model, const Job& job);

}  // namespace ferry::fleet
