#pragma once

#include "programs/store_member/member_status.pb.h"
#include "programs/store_member/settings.h"

namespace ferry::store_member {

// Reading a log is slow, and only a store without a majority needs it.
enum class Detail { kBrief, kWithLog };

// Asks every member at once, this one included. Those that don't answer are left out.
std::vector<MemberStatus> ask_for_statuses(const StoreSettings& settings, Detail detail);

}  // namespace ferry::store_member
