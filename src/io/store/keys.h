#pragma once

#include <string>

#include "base/ids.h"

// Everything that Ferry keeps in the store.
namespace ferry::store::keys {

inline const std::string kElection = "ferry/election/";
inline const std::string kControllers = kElection + "controllers/";  // NAME: its heartbeat
inline const std::string kLeaders = kElection + "leaders/";          // CELL: who, and the term
inline const std::string kEvents = "ferry/events/";                  // NUMBER: a batch
inline const std::string kAudit = "ferry/audit/";        // NUMBER: the audit entries of that batch
inline const std::string kAccepted = "ferry/accepted/";  // CELL/TERM/NUMBER: unlisted audit entries
inline const std::string kWebhooks = "ferry/webhooks/";  // NAME: the last event that it took
inline const std::string kNewVms = "ferry/new-vms/";     // NAME/NONCE: the cell creating it
inline const std::string kPatches = "ferry/patches/";    // HOST: the controller patching it
inline const std::string kFailedPatches = kPatches + "failed/";  // HOST: why its last run failed
inline const std::string kPatchWitnesses = "ferry/patch-witnesses/";  // see patch_locks.h
inline const std::string kMoveCommands = "ferry/move-commands/";      // GUEST: the one running one

inline std::string fence(const CellId& cell) { return "ferry/cells/" + cell.value + "/fence"; }
inline std::string records(const CellId& cell) { return "ferry/cells/" + cell.value + "/records/"; }

}  // namespace ferry::store::keys
