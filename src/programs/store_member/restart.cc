#include "programs/store_member/restart.h"

#include <fmt/format.h>

#include <algorithm>

namespace ferry::store_member {
namespace {

auto completeness(const MemberStatus& member) {
  return std::tuple(member.store(), member.has_log(), member.log().last_term(),
                    member.log().last_index());
}

size_t majority(const MemberStatus& member) { return member.log().voters_size() / 2 + 1; }

bool may_vote_beside(const MemberStatus& member, const MemberStatus& best) {
  // A disk from when the store had fewer voters needs a smaller majority, so it could win an
  // election without the most complete log.
  const bool could_go_alone =
      majority(member) < majority(best) && completeness(member) < completeness(best);
  return member.store() == best.store() && !could_go_alone &&
         std::ranges::count(best.log().voters(), member.log().member_id()) > 0;
}

}  // namespace

Result<std::set<std::string>> choose_who_restarts(std::vector<MemberStatus> members) {
  // Every member must compute the same order, and the order must not change as the chosen ones
  // start.
  std::ranges::sort(members, std::greater{}, [](const MemberStatus& member) {
    return std::tuple(completeness(member), member.log().commit(), member.running(), member.name());
  });
  const MemberStatus best = members.front();
  std::erase_if(members,
                [&](const MemberStatus& member) { return !may_vote_beside(member, best); });
  if (members.size() < majority(best)) {
    return fail(fmt::format(
        "a majority of the disks are gone: stop {0}, whose disk is the most complete, run "
        "'ferry-store recover' there, and start {0} again",
        best.name()));
  }

  const size_t running = std::ranges::count_if(members, &MemberStatus::running);
  std::set<std::string> chosen;
  for (const auto& member : members) {
    if (!member.running() && running + chosen.size() < majority(best)) chosen.insert(member.name());
  }
  return chosen;
}

}  // namespace ferry::store_member
