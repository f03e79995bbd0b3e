#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "programs/store_member/member_status.pb.h"

namespace ferry::store_member {

// The numbers of a store and of each that it has replaced. A number comes from a clock, which may
// be wrong, so only a lineage shows that one store is later than another. That of a store which an
// earlier release made lacks the store's own number.
using Lineage = std::set<uint64_t>;

// Each disk has its store's lineage. The store has it too, under this key, so that each backup
// does.
inline const std::string kLineageKey = "ferry/lineage";

// With a seal. Damaged text counts as an empty lineage.
std::string text_of_lineage(const Lineage& lineage);
Lineage lineage_from_text(std::string_view text);

// All that these members know of that store's.
Lineage lineage_of(uint64_t store, const std::vector<MemberStatus>& members);
// The stores of these members, and all that those have replaced.
Lineage every_store_known_to(const std::vector<MemberStatus>& members);
// A disk that has lost its label is of the latest store in its lineage, or of one that 0.3 made
// since.
uint64_t latest_store_known_to(const MemberStatus& disk);

// Adds the number of a store that replaces all of these, and returns it. It is above theirs, and at
// least the Unix time in milliseconds, since release 0.3 goes by the numbers alone.
uint64_t add_new_store(Lineage& lineage);

}  // namespace ferry::store_member
