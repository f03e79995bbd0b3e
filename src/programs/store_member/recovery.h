#pragma once

#include <filesystem>
#include <string>

#include "programs/store_member/settings.h"

// These throw CommandError.
namespace ferry::store_member {

// Saves a consistent copy of the store, taken from a member that is part of a majority.
void back_up_store(const StoreSettings& settings, std::filesystem::path file);

// Makes this stopped member found a new store at its next start, which the others then join. The
// store's data comes from `backup` or, without one, from this member's disk. Returns a sentence
// that says which. A silent member may be working, so it is refused unless `others_are_gone`.
// Without a backup it is also refused if a member that answers has a more complete disk.
std::string recover_store(const StoreSettings& settings, std::filesystem::path backup,
                          bool others_are_gone);

}  // namespace ferry::store_member
