#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"

// A member that is far behind is sent a snapshot. etcd syncs that, notes in its log that it goes on
// from there, and confirms writes again. But a sync in memory saves nothing, and the disk would
// have a log with a gap. So each fsync() of etcd's waits, by a seccomp filter, until a second
// process has put any such snapshot on the disk. etcd syncs its log by fdatasync(), which does not
// wait.
namespace ferry::store_member {

// A command that runs `etcd` in that way, in the command's own process. `memory` and `disk` are as
// in checkpoint.h.
std::vector<std::string> with_snapshot_keeper(std::vector<std::string> etcd,
                                              const std::filesystem::path& memory,
                                              const std::filesystem::path& disk);

// Fails if this system forbids that, unless the operator does without. Call it before any thread.
Result<> check_snapshot_keeper();

// For main(), before it starts a thread. Returns only if the arguments are not such a command.
void become_etcd_if_asked(std::span<char*> arguments);

}  // namespace ferry::store_member
