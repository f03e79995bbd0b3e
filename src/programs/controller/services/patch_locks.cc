#include "programs/controller/services/patch_locks.h"

#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <span>

#include "base/clock.h"
#include "base/files.h"
#include "base/log.h"
#include "io/store/keys.h"
#include "programs/controller/crypto.h"

namespace ferry::controller {
namespace {

constexpr Duration kInterval = 500ms;
// Covers the time between writing a key and starting the run.
constexpr Duration kStartAllowance = 10s;
constexpr Duration kFailureKept = 1h;

// A key's value is its owner, and may have a second line with the heading of its run.
std::string owner_in(const std::string& value) { return value.substr(0, value.find('\n')); }
std::string owner_of(const store::Entry& key) { return owner_in(key.value); }

std::string heading_of(const store::Entry& key) {
  return key.value.substr(std::min(owner_of(key).size() + 1, key.value.size()));
}

// Anybody may make a file in that folder, so only our own are believed.
std::string read_own_file(const std::string& path) {
  struct stat file{};
  const bool is_ours =
      ::lstat(path.c_str(), &file) == 0 && S_ISREG(file.st_mode) && file.st_uid == ::geteuid();
  return is_ours ? read_file(path).value_or("") : "";
}

}  // namespace

PatchLocks::PatchLocks(store::Client& store, std::string owner, Duration time_limit,
                       std::string keys)
    : store_(store), owner_(std::move(owner)), time_limit_(time_limit), prefix_(std::move(keys)) {
  // A store that is out of reach is reported elsewhere, and the next turn tries again.
  loop_.post([this] { timer_.every(kInterval, [this] { std::ignore = take_turn(); }); });
}

void PatchLocks::lock(HostId host, OnLocked on_locked, const std::string& heading) {
  const Waiter waiter{std::move(on_locked), heading.empty() ? owner_ : owner_ + "\n" + heading};
  loop_.post([this, host = std::move(host), waiter] {
    waiting_[host] = waiter;
    if (keys_.contains(host) && prefix_ == store::keys::kPatches)
      log_info("patch_waits_for_earlier_run", {{"host", host}});
    soon_.after(0s, [this] { std::ignore = take_turn(); });
  });
}

bool PatchLocks::is_held(const HostId& host) const {
  const MutexLock lock(mutex_);
  return held_->contains(host.value);
}

std::shared_ptr<const PatchLocks::Hosts> PatchLocks::held() const {
  const MutexLock lock(mutex_);
  return held_;
}

bool PatchLocks::has_looked_since(Time time) const {
  const MutexLock lock(mutex_);
  return looked_at_ >= time;
}

void PatchLocks::look_soon() {
  loop_.post([this] { soon_.after(0s, [this] { std::ignore = take_turn(); }); });
}

// Like the local lock, the name belongs to one network namespace, and lasts until a reboot.
std::string PatchLocks::failure_file(const HostId& host) const {
  struct stat network{};
  std::ignore = ::stat("/proc/self/ns/net", &network);
  return "/dev/shm/ferry-patch-failed-" +
         sha256(std::to_string(network.st_ino) + " " + owner_ + " " + host.value);
}

std::shared_ptr<const PatchLocks::Runs> PatchLocks::runs() const {
  const MutexLock lock(mutex_);
  return runs_;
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
  const Time start = now();
  const auto entries = store_.list(store::Keys::under(prefix_));
  if (!entries) return fail(entries.error());
  const uint64_t store_id = store_.store_id();

  std::map<HostId, Sighting> keys;
  std::vector<Claim> claims;
  for (const store::Entry& entry : *entries) {
    if (entry.key.starts_with(store::keys::kFailedPatches)) continue;
    const HostId host(entry.key.substr(prefix_.size()));
    Sighting& sighting = keys[host] = keys_[host];
    if (prefix_ == store::keys::kPatches && sighting.written_at != 0 && sighting.store != store_id)
      displaced_.try_emplace(host, sighting);
    if (displaced_.contains(host) && owner_in(displaced_[host].value) == owner_of(entry))
      displaced_.erase(host);
    if (sighting.written_at != entry.written_at || sighting.value != entry.value)
      sighting = {entry.written_at, now(), owner_of(entry) == owner_, entry.value};
    sighting.store = store_id;
    const Duration age = now() - sighting.first_seen;
    if (!sighting.is_ours && age <= time_limit_ + kStartAllowance) continue;
    const bool is_a_patch = !heading_of(entry).empty();
    store::Transaction unchanged = store::Transaction().if_written_at(entry.key, entry.written_at);
    if (!sighting.is_ours && is_a_patch) {
      // The next turn sees both changes at once, so nobody gets the lock without the failure.
      const std::string failure = heading_of(entry) + " its controller never said how it ended";
      std::ignore = store_.commit(
          unchanged.erase({entry.key}).put(store::keys::kFailedPatches + host.value, failure));
    } else if (Lock lock = lock_here(host)) {
      claims.push_back({host, entry.written_at, std::move(lock)});
    } else if (is_a_patch && age > time_limit_ / 2) {
      // The run may have waited long for its turn, and must not be taken for an abandoned one.
      std::ignore = store_.commit(unchanged.put(entry.key, entry.value));
    }
  }
  std::erase_if(displaced_, [&](const auto& entry) {
    const auto& [host, sighting] = entry;
    if (!keys.contains(host)) {
      keys_[host] = sighting;  // so it is written again, just below
      return true;
    }
    return sighting.is_ours ? lock_here(host) != nullptr
                            : now() - sighting.first_seen > time_limit_ + kStartAllowance;
  });
  // A store that was emptied or restored has forgotten the runs that still go on here. It has also
  // forgotten the patches of other controllers, which may be unable to say so. Their keys are
  // written again for them, and each erases its own if the run has ended.
  for (const auto& [host, sighting] : keys_) {
    if (keys.contains(host)) continue;
    const bool is_forgotten = prefix_ == store::keys::kPatches && sighting.written_at != 0 &&
                              sighting.store != store_id &&
                              now() - sighting.first_seen <= time_limit_ + kStartAllowance;
    if (sighting.is_ours ? lock_here(host) != nullptr : !is_forgotten) continue;
    const std::string key = prefix_ + host.value;
    const auto put =
        store_.commit(store::Transaction().if_written_at(key, 0).put(key, sighting.value));
    if (!put) return fail(put.error());
    keys[host] = sighting;
    keys[host].store = store_id;
  }
  keys_ = std::move(keys);
  for (const auto& [host, waiter] : waiting_) {
    if (keys_.contains(host)) continue;
    if (Lock lock = lock_here(host)) claims.push_back({host, 0, std::move(lock)});
  }
  const Result<> shared =
      prefix_ == store::keys::kPatches ? share_runs(*entries, claims) : Result<>();
  const auto hosts = std::make_shared<Hosts>();
  for (const auto& [host, sighting] : keys_) hosts->insert(host.value);
  for (const auto& [host, waiter] : waiting_) hosts->insert(host.value);
  {
    const MutexLock lock(mutex_);
    looked_at_ = start;
    held_ = hosts;
  }
  if (!shared) return shared;

  while (!claims.empty()) {
    const auto batch = claims.end() - std::min(claims.size(), store::Transaction::kMaxSteps);
    if (const Result<> claimed = claim({batch, claims.end()}); !claimed) return claimed;
    claims.erase(batch, claims.end());
  }
  return {};
}

// Renews runs(), stores the failures of the runs that have ended here, and erases an old one.
Result<> PatchLocks::share_runs(const std::vector<store::Entry>& stored,
                                const std::vector<Claim>& claims) {
  const std::string& prefix = store::keys::kFailedPatches;
  const auto runs = std::make_shared<Runs>();
  std::map<store::Revision, Time> seen_at;
  const store::Entry* old = nullptr;
  for (const store::Entry& entry : stored) {
    if (!entry.key.starts_with(prefix)) {
      if (owner_of(entry) != owner_)
        runs->elsewhere[HostId(entry.key.substr(prefix_.size()))] = owner_of(entry);
      continue;
    }
    runs->failures[HostId(entry.key.substr(prefix.size()))] = entry.value;
    const Time since = failures_seen_at_.try_emplace(entry.written_at, now()).first->second;
    seen_at[entry.written_at] = since;
    if (now() - since > kFailureKept) old = &entry;
  }
  failures_seen_at_ = std::move(seen_at);

  std::vector<HostId> fresh;
  for (const Claim& claim : claims) {
    std::string text = read_own_file(failure_file(claim.host));
    if (text.empty()) continue;
    runs->failures[claim.host] = std::move(text);
    fresh.push_back(claim.host);
  }
  {
    const MutexLock lock(mutex_);
    runs_ = runs;
  }
  while (!fresh.empty()) {
    const auto batch = std::span(fresh).last(std::min(fresh.size(), store::Transaction::kMaxSteps));
    store::Transaction transaction;
    for (const HostId& host : batch) transaction.put(prefix + host.value, runs->failures.at(host));
    if (const auto put = store_.commit(transaction); !put) return fail(put.error());
    for (const HostId& host : batch) ::unlink(failure_file(host).c_str());
    fresh.resize(fresh.size() - batch.size());
  }
  if (old != nullptr) {
    std::ignore = store_.commit(
        store::Transaction().if_written_at(old->key, old->written_at).erase({old->key}));
  }
  return {};
}

// Takes the store's key for each host that a caller here is waiting to patch, and erases our other
// keys. One that has displaced another controller's gives way to that instead.
Result<> PatchLocks::claim(const std::vector<Claim>& claims) {
  store::Transaction transaction;
  for (const Claim& claim : claims) {
    const std::string key = prefix_ + claim.host.value;
    transaction.if_written_at(key, claim.replaces);
    if (const auto displaced = displaced_.find(claim.host); displaced != displaced_.end()) {
      transaction.put(key, displaced->second.value);
      continue;
    }
    const auto waiter = waiting_.find(claim.host);
    waiter != waiting_.end() ? transaction.put(key, waiter->second.value)
                             : transaction.erase({key});
  }
  const auto committed = store_.commit(transaction);
  if (!committed) return fail(committed.error());
  if (!committed->succeeded) return fail("another controller wrote first");
  const auto still_held = std::make_shared<Hosts>(*held());
  for (const Claim& claim : claims) {
    if (displaced_.contains(claim.host)) continue;
    if (const auto waiter = waiting_.extract(claim.host)) {
      // The store may be replaced before the next turn has seen this key.
      keys_[claim.host] = {.first_seen = now(), .is_ours = true, .value = waiter.mapped().value};
      waiter.mapped().on_locked(claim.lock);
    } else {
      still_held->erase(claim.host.value);
    }
  }
  const MutexLock lock(mutex_);
  held_ = still_held;
  return {};
}

}  // namespace ferry::controller
