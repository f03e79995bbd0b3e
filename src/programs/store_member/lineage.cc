#include "programs/store_member/lineage.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "base/clock.h"
#include "io/store/seal.h"

namespace ferry::store_member {

std::string text_of_lineage(const Lineage& lineage) {
  return store::seal(kLineageKey, fmt::format("{}", fmt::join(lineage, " ")));
}

Lineage lineage_from_text(std::string_view text) {
  std::istringstream numbers(std::string(store::unseal(kLineageKey, text).value_or("")));
  Lineage lineage;
  for (uint64_t number = 0; numbers >> number;) lineage.insert(number);
  return text == text_of_lineage(lineage) ? lineage : Lineage();
}

Lineage lineage_of(uint64_t store, const std::vector<MemberStatus>& members) {
  Lineage lineage;
  for (const MemberStatus& member : members) {
    if (member.store() == store) lineage.insert(member.lineage().begin(), member.lineage().end());
  }
  return lineage;
}

Lineage every_store_known_to(const std::vector<MemberStatus>& members) {
  Lineage stores;
  for (const MemberStatus& member : members) {
    stores.insert(member.store());
    stores.insert(member.lineage().begin(), member.lineage().end());
  }
  return stores;
}

uint64_t latest_store_known_to(const MemberStatus& disk) {
  return disk.store() != 0 || disk.lineage().empty() ? disk.store()
                                                     : std::ranges::max(disk.lineage());
}

uint64_t add_new_store(Lineage& lineage) {
  lineage.erase(0);  // of an empty disk
  const uint64_t highest = lineage.empty() ? 0 : *lineage.rbegin();
  return *lineage.insert(std::max<uint64_t>(highest + 1, unix_time() / 1ms)).first;
}

}  // namespace ferry::store_member
