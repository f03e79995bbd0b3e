#pragma once

#include <filesystem>
#include <optional>

#include "cli/store/standing.pb.h"

namespace ferry::cli {

// Reads etcd's data folder, which may be in use. etcd itself won't say how long its log is until
// it has joined a majority, and by then it has voted.
std::optional<Standing::Log> read_raft_log(const std::filesystem::path& etcd_folder);

}  // namespace ferry::cli
