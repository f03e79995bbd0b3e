#include "programs/store_member/seats.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace ferry::store_member {
namespace {

constexpr std::string_view kEmptySeat = "unixs://empty-seat:";

std::map<uint64_t, EtcdMember> empty_seats_among(const std::vector<EtcdMember>& members) {
  std::map<uint64_t, EtcdMember> seats;
  for (const EtcdMember& listed : members) {
    if (!is_empty_seat(listed)) continue;
    seats[std::strtoull(listed.raft_url.substr(kEmptySeat.size()).c_str(), nullptr, 10)] = listed;
  }
  return seats;
}

}  // namespace

std::string url_of_empty_seat(uint64_t number) { return fmt::format("{}{}", kEmptySeat, number); }

bool is_empty_seat(const EtcdMember& listed) { return listed.raft_url.starts_with(kEmptySeat); }

Result<std::vector<EtcdMember>> come_back_as_learner(const StoreSettings& settings,
                                                     const HealthyPeer& peer) {
  const Etcd etcd(settings, peer.server);
  const std::string url = settings.self.url(kRaftPortOffset);
  const auto own = std::ranges::find(peer.members, url, &EtcdMember::raft_url);
  if (own != peer.members.end()) {
    const auto seats = empty_seats_among(peer.members);
    const uint64_t number = seats.empty() ? 1 : seats.rbegin()->first + 1;
    // A store of three can't remove a second voter, since that takes the votes of both.
    const bool may_leave = own->is_learner || settings.members.size() <= 3;
    const auto left =
        may_leave ? etcd.remove(*own) : etcd.change_url(*own, url_of_empty_seat(number));
    if (!left) return fail(left.error());
  }
  auto members = etcd.add_learner(url);
  if (!members) return members;
  // The oldest goes first. So a member that stalls here, and loses the learner's place, later asks
  // to remove the seat that its successor has removed.
  for (const auto& [number, seat] : empty_seats_among(*members)) {
    const size_t voters = members->size() - 1;
    const bool would_lower_majority = voters % 2 == 0;
    if (would_lower_majority && voters < settings.members.size()) break;
    if (auto removed = etcd.remove(seat); !removed) return fail(removed.error());
    members->erase(std::ranges::find(*members, seat.id, &EtcdMember::id));
  }
  return members;
}

Result<> reclaim_seat(const StoreSettings& settings) {
  const Etcd etcd(settings, settings.self);
  const std::string url = settings.self.url(kRaftPortOffset);
  const auto page = etcd.read_current();
  const auto members = page ? etcd.current_members() : fail(page.error());
  if (!members) return fail(members.error());
  const auto holder = std::ranges::find(*members, url, &EtcdMember::raft_url);
  if (holder != members->end()) {
    if (holder->id == page->member) return {};
    if (!holder->is_learner) return fail("another voter has this member's address");
    if (auto removed = etcd.remove(*holder); !removed) return removed;
  }
  return etcd.change_url({.id = page->member}, url);
}

}  // namespace ferry::store_member
