#include "programs/controller/services/patch_locks.h"

#include <sys/socket.h>
#include <sys/un.h>

#include "base/clock.h"
#include "base/log.h"
#include "io/store/keys.h"
#include "programs/controller/crypto.h"

namespace ferry::controller {
namespace {

constexpr Duration kInterval = 500ms;
// Covers the time between writing a key and starting the run.
constexpr Duration kStartAllowance = 10s;

}  // namespace

PatchLocks::PatchLocks(store::Client& store, std::string owner, Duration time_limit,
                       std::string keys)
    : store_(store), owner_(std::move(owner)), time_limit_(time_limit), prefix_(std::move(keys)) {
  // A store that is out of reach is reported elsewhere, and the next turn tries again.
  loop_.post([this] { timer_.every(kInterval, [this] { std::ignore = take_turn(); }); });
}

void PatchLocks::lock(HostId host, OnLocked on_locked) {
  loop_.post([this, host = std::move(host), on_locked = std::move(on_locked)] {
    waiting_[host] = on_locked;
    if (keys_.contains(host) && prefix_ == store::keys::kPatches)
      log_info("patch_waits_for_earlier_run", {{"host", host}});
    soon_.after(0s, [this] { std::ignore = take_turn(); });
  });
}

bool PatchLocks::is_held(const HostId& host) const {
  const MutexLock lock(mutex_);
  return held_.contains(host);
}

// The local lock is an abstract Unix socket. It needs no folder, and its name is taken for exactly
// as long as some process has it open.
PatchLocks::Lock PatchLocks::lock_here(const HostId& host) const {
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::string kind = prefix_ == store::keys::kPatches ? "ferry-patch-" : prefix_;
  const std::string name = kind + sha256(owner_ + " " + host.value);
  name.copy(address.sun_path + 1, sizeof address.sun_path - 1);
  Fd socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!socket || ::bind(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0) {
    return nullptr;
  }
  return std::make_shared<Fd>(std::move(socket));
}

Result<> PatchLocks::take_turn() {
  const auto entries = store_.list(store::Keys::under(prefix_));
  if (!entries) return fail(entries.error());

  std::map<HostId, Sighting> keys;
  std::vector<Claim> claims;
  for (const store::Entry& entry : *entries) {
    const HostId host(entry.key.substr(prefix_.size()));
    Sighting& sighting = keys[host] = keys_[host];
    if (sighting.written_at != entry.written_at)
      sighting = {entry.written_at, now(), entry.value == owner_};
    const bool expired = now() - sighting.first_seen > time_limit_ + kStartAllowance;
    if (entry.value != owner_ && !expired) continue;
    if (Lock lock = lock_here(host)) claims.push_back({host, entry.written_at, std::move(lock)});
  }
  // A store that was emptied or restored has forgotten the runs that still go on here.
  for (const auto& [host, sighting] : keys_) {
    if (!sighting.is_ours || keys.contains(host) || lock_here(host)) continue;
    const std::string key = prefix_ + host.value;
    const auto put = store_.commit(store::Transaction().if_written_at(key, 0).put(key, owner_));
    if (!put) return fail(put.error());
    keys[host] = sighting;
  }
  keys_ = std::move(keys);
  {
    const MutexLock lock(mutex_);
    held_.clear();
    for (const auto& [host, sighting] : keys_) held_.insert(host);
    for (const auto& [host, on_locked] : waiting_) held_.insert(host);
  }
  for (const auto& [host, on_locked] : waiting_) {
    if (keys_.contains(host)) continue;
    if (Lock lock = lock_here(host)) claims.push_back({host, 0, std::move(lock)});
  }

  while (!claims.empty()) {
    const auto batch = claims.end() - std::min(claims.size(), store::Transaction::kMaxSteps);
    if (const Result<> claimed = claim({batch, claims.end()}); !claimed) return claimed;
    claims.erase(batch, claims.end());
  }
  return {};
}

// Takes the store's key for each host that a caller here is waiting to patch, and erases our other
// keys.
Result<> PatchLocks::claim(const std::vector<Claim>& claims) {
  store::Transaction transaction;
  for (const Claim& claim : claims) {
    const std::string key = prefix_ + claim.host.value;
    transaction.if_written_at(key, claim.replaces);
    waiting_.contains(claim.host) ? transaction.put(key, owner_) : transaction.erase({key});
  }
  const auto committed = store_.commit(transaction);
  if (!committed) return fail(committed.error());
  if (!committed->succeeded) return fail("another controller wrote first");
  for (const Claim& claim : claims) {
    if (const auto waiter = waiting_.extract(claim.host)) {
      waiter.mapped()(claim.lock);
    } else {
      const MutexLock lock(mutex_);
      held_.erase(claim.host);
    }
  }
  return {};
}

}  // namespace ferry::controller
