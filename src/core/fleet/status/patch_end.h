// When a patch has ended. A command that has only arranged a reboot looks like one that needs none,
// and that reboot would kill any guest sent there meanwhile. A boot proves nothing either: it may
// be a crash, or the first of two. So a patch has ended only once a run has printed
// kNoRebootIsPending and exited with 0. After a run that did not print it, the host's next boot has
// the command run again.
//
// The level is then only checked. A restart of the agent shows a new level, but ends nothing.
#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// This and the next two are for a host in Phase::PATCHING.
bool has_patch_ended(const Model& model, const Job& job, const Host& host);
bool is_to_run_again(const Job& job, const Host& host);
// What the patch still waits for, though its run has succeeded; else empty.
std::string why_patch_has_not_ended(const Model& model, const Job& job, const Host& host);
// Whether its agent is to take the level in its file for the host's, with no reboot.
bool is_to_adopt_level(const Host& host);
// Whether it has only just been opened without the roll's level, which its file may have.
bool may_be_reading_its_level(const Model& model, const Job& job, const Host& host);

}  // namespace ferry::fleet
