#pragma once

#include <filesystem>
#include <optional>

#include "base/result.h"
#include "programs/store_member/member_status.pb.h"

namespace ferry::store_member {

// Reads etcd's data folder, which may be in use. etcd itself won't say how long its log is until
// it has joined a majority, and by then it has voted. Gives nothing for an empty folder, and fails
// on a wrong checksum or on anything that etcd 3.4 does not write.
Result<std::optional<MemberStatus::Log>> read_raft_log(const std::filesystem::path& etcd_folder);

}  // namespace ferry::store_member
