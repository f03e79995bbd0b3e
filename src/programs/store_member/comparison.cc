#include "programs/store_member/comparison.h"

#include <algorithm>
#include <future>
#include <optional>
#include <thread>

#include "programs/cli/child.h"
#include "programs/store_member/etcd.h"

namespace ferry::store_member {
namespace {

// Members drop their history at slightly different times, and can't be compared in between.
constexpr int kComparisonTries = 4;
constexpr Duration kRestPerTry = 200ms;

struct Summary {
  std::string store;
  bool lacks_revision = false;
  std::optional<EtcdHash> hash;
  std::string failure;
};

// Some member has already answered at `revision`, so a sound one can't answer at an earlier one.
Summary summarize(const Etcd& etcd, const std::string& etcdctl, uint64_t revision) {
  const Result<EtcdPage> current = etcd.read_current();
  if (!current) return {};
  Summary summary{current->store, current->latest_revision < revision};
  if (summary.lacks_revision) return summary;
  // etcd refuses to name the revision up to which it has dropped its history, even if it's the
  // last.
  auto hash = etcd.hash(etcdctl, revision);
  if (!hash && hash.error().find("compacted") != std::string::npos) {
    hash = etcd.hash(etcdctl, Etcd::kLatest);
    if (hash && hash->latest_revision != revision) return summary;
  }
  if (hash) {
    summary.hash = *hash;
  } else {
    summary.failure =
        "etcdctl failed on " + etcd.name() + ": " + hash.error().substr(0, hash.error().find('\n'));
  }
  return summary;
}

std::optional<bool> hold_the_same(const Summary& one, const Summary& other) {
  if (one.lacks_revision != other.lacks_revision) return false;
  if (!one.hash || !other.hash) return std::nullopt;
  if (one.hash->compacted_to != other.hash->compacted_to) return std::nullopt;
  return one.hash->value == other.hash->value;
}

// Leaves in `members` only those that answer.
Comparison compare_once(const StoreSettings& settings, const std::string& etcdctl,
                        std::vector<Server>& members) {
  uint64_t revision = 0;
  std::erase_if(members, [&](const Server& member) {
    const Result<EtcdPage> current = Etcd(settings, member).read_current();
    if (current) revision = std::max(revision, current->latest_revision);
    return !current;
  });
  if (members.size() < 2) return {};
  std::map<std::string, std::shared_future<Summary>> summaries;
  for (const Server& member : members) {
    summaries[member.name] =
        std::async(std::launch::async, summarize, Etcd(settings, member), etcdctl, revision);
  }
  Comparison found;
  for (const auto& [name, summary] : summaries) {
    for (const auto& [other, others] : summaries) {
      const Summary& own = summary.get();
      if (other == name || own.store.empty() || own.store != others.get().store) continue;
      if (const std::optional<bool> same = hold_the_same(own, others.get())) {
        (*same ? found.alike : found.differing)[name].insert(other);
      } else if (!own.failure.empty()) {
        found.failure = own.failure;
      } else if (found.failure.empty()) {
        found.failure = "they were dropping their history; try again";
      }
    }
  }
  return found;
}

}  // namespace

Result<Comparison> compare_members(const StoreSettings& settings, std::vector<Server> members) {
  const Result<std::string> etcdctl = find_program("etcdctl", "etcd-client");
  if (!etcdctl) return fail(etcdctl.error());
  Comparison found;
  for (int tries = 0; tries < kComparisonTries && members.size() > 1; ++tries) {
    std::this_thread::sleep_for(tries * kRestPerTry);
    found = compare_once(settings, *etcdctl, members);
    if (!found.alike.empty() && found.alike.begin()->second.size() + 1 == members.size()) break;
  }
  return found;
}

Result<Comparison> compare_members(const StoreSettings& settings,
                                   const std::vector<MemberStatus>& statuses) {
  std::vector<Server> members;
  for (const MemberStatus& reported : statuses) {
    if (!reported.running()) continue;
    members.push_back(*std::ranges::find(settings.members, reported.name(), &Server::name));
  }
  return compare_members(settings, std::move(members));
}

}  // namespace ferry::store_member
