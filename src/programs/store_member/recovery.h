#pragma once

#include <filesystem>
#include <string>

#include "programs/store_member/settings.h"

namespace ferry::store_member {

// Saves a consistent copy of the store, taken from a member that is part of a majority.
Result<> back_up_store(const StoreSettings& settings, const std::filesystem::path& file);

// Makes this stopped member's next start the start of a new store, which the others then join.
// The store holds what `backup` does or, without one, whatever this member's disk has. Says which.
Result<std::string> recover_store(const StoreSettings& settings, std::filesystem::path backup);

}  // namespace ferry::store_member
