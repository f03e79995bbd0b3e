// What can be wrong with a patched host, in two tables. A symptom lasts, and holds the roll while
// it does. A harm is over, and so holds nothing, but fails the host at once. health.h applies both.
#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// Without a limit nothing counts against a host for good, and only a hold is left of the rule.
inline bool has_limit(const Job& job) { return job.request().max_failed_hosts() >= 0; }

// Whether the guest's loss or sickness is no patch's doing.
bool is_excused(const Job& job, const Vm& vm);

// What is wrong with the host just now, in words that follow its name; empty if it is well.
std::string symptom_of(const Model& model, const Job& job, const Host& host);
// The same, but without those that its rack's silence explains.
std::string own_symptom_of(const Model& model, const Job& job, const Host& host);
// What has happened to it since the last call; empty if nothing has.
std::string find_harm(Model& model, const Job& job, const Host& host);
// Records with a soaking destination how often the move's guest has rebooted on other hosts.
void excuse_earlier_reboots(Model& model, const Migration& move);
// A guest whose restart fails this soaking host, if any. A lesser one starts its soak again.
const Vm* find_fatal_restart(Model& model, const Job& job, const Host& host);

// A patched host that has shown its roll's level must keep it. One that an operator called patched
// may never have had it.
void note_level(Model& model, const Job& job, const Host& host);
bool has_lost_level(const Job& job, const Host& host);

}  // namespace ferry::fleet
