#include "programs/controller/services/patch_locks.h"

#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <ranges>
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
constexpr char kUnreadable[] = "its controller can't read why";
constexpr char kNoHeading[] = "? 0";

// A key's value is its owner, and may have a second line with the heading of its run.
std::string owner_in(const std::string& value) { return value.substr(0, value.find('\n')); }
std::string owner_of(const store::Entry& key) { return owner_in(key.value); }

std::string heading_in(const std::string& value) {
  return value.substr(std::min(owner_in(value).size() + 1, value.size()));
}

// A host's first key ends with its name. Any other adds a space, and a digest of its owner.
template <typename Map>
auto with_others(const Map& keys, const std::string& first) {
  return std::ranges::subrange(keys.lower_bound(first), keys.lower_bound(first + "!"));
}

// Anybody may make a file in that folder, so only our own are believed.
std::string read_own_file(const std::string& path) {
  struct stat file{};
  const bool is_ours =
      ::lstat(path.c_str(), &file) == 0 && S_ISREG(file.st_mode) && file.st_uid == ::geteuid();
  return is_ours ? read_file(path).value_or(kUnreadable) : "";
}

}  // namespace

PatchLocks::PatchLocks(store::Client& store, std::string owner, Duration time_limit,
                       std::string keys, std::string state_folder)
    : store_(store),
      owner_(std::move(owner)),
      time_limit_(time_limit),
      prefix_(std::move(keys)),
      state_folder_(std::move(state_folder)) {
  // A store that is out of reach is reported elsewhere, and the next turn tries again.
  loop_.post([this] { timer_.every(kInterval, [this] { std::ignore = take_turn(); }); });
}

void PatchLocks::look_for_runs(std::vector<HostId> hosts) {
  loop_.post([this, hosts = std::move(hosts)] {
    for (const HostId& host : hosts) {
      if (lock_here(host)) continue;
      const Sighting run{.host = host, .is_ours = true, .value = owner_ + "\n" + kNoHeading};
      keys_.try_emplace(prefix_ + host.value + " ", run);
    }
  });
}

void PatchLocks::recall(const HostId& host, const std::string& owner) {
  const MutexLock lock(mutex_);
  recalled_.insert(host.value);
  const auto hosts = std::make_shared<Hosts>(*held_);
  hosts->insert(host.value);
  held_ = hosts;
  const Sighting run{host, 0, now(), owner == owner_, owner + "\n" + kNoHeading};
  loop_.post([this, run] {
    keys_.try_emplace(prefix_ + run.host.value + " ", run);
    soon_.after(0s, [this] { std::ignore = take_turn(); });
    const MutexLock again(mutex_);
    recalled_.erase(run.host.value);
  });
}

void PatchLocks::publish(Hosts hosts) {
  const MutexLock lock(mutex_);
  hosts.insert(recalled_.begin(), recalled_.end());
  held_ = std::make_shared<Hosts>(std::move(hosts));
}

void PatchLocks::lock(HostId host, OnLocked on_locked, const std::string& heading) {
  const Waiter waiter{std::move(on_locked), heading.empty() ? owner_ : owner_ + "\n" + heading};
  loop_.post([this, host = std::move(host), waiter] {
    waiting_[host] = waiter;
    if (count_keys(host) > 0 && is_for_patches())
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

std::string PatchLocks::failure_file(const HostId& host) const {
  if (state_folder_.empty()) return failure_file_in_memory(host);
  return state_folder_ + "/patch-failed-" + sha256(owner_ + " " + host.value);
}

// Like the local lock, the name belongs to one network namespace, and lasts until a reboot. A run
// that 0.4 began writes here even if there is a folder.
std::string PatchLocks::failure_file_in_memory(const HostId& host) const {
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
  const std::string kind = is_for_patches() ? "ferry-patch-" : prefix_;
  const std::string name = kind + sha256(owner_ + " " + host.value);
  name.copy(address.sun_path + 1, sizeof address.sun_path - 1);
  Fd socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!socket || ::bind(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0) {
    return nullptr;
  }
  return std::make_shared<Fd>(std::move(socket));
}

size_t PatchLocks::count_keys(const HostId& host) const {
  return std::ranges::distance(with_others(keys_, prefix_ + host.value));
}

PatchLocks::Sightings PatchLocks::sightings_of(const std::vector<store::Entry>& stored) const {
  Sightings keys;
  for (const store::Entry& entry : stored) {
    if (entry.key.starts_with(store::keys::kFailedPatches)) continue;
    Sighting& sighting = keys[entry.key];
    if (const auto known = keys_.find(entry.key); known != keys_.end()) sighting = known->second;
    if (sighting.written_at != entry.written_at || sighting.value != entry.value) {
      const std::string name = entry.key.substr(prefix_.size());
      sighting = {HostId(name.substr(0, name.find(' '))), entry.written_at, now(),
                  owner_of(entry) == owner_, entry.value};
    }
    if (std::exchange(sighting.store, store_.store_id()) != store_.store_id()) {
      sighting.witnessed_at = 0;
    }
  }
  return keys;
}

// Other controllers may be unable to write theirs again. Each erases its own if the run has ended.
Result<> PatchLocks::write_forgotten_keys(Sightings& keys) {
  std::optional<store::Revision> witness;
  for (const Sighting& seen : keys_ | std::views::values) {
    const std::string owner = owner_in(seen.value);
    std::string key = prefix_ + seen.host.value;
    const auto is_its = [&](const auto& entry) { return owner_in(entry.second.value) == owner; };
    if (std::ranges::any_of(with_others(keys, key), is_its)) continue;
    if (seen.is_ours) {
      if (lock_here(seen.host)) continue;
    } else if (!is_for_patches() || now() - seen.first_seen > time_limit_ + kStartAllowance) {
      continue;
    } else if (seen.store == store_.store_id()) {
      if (!witness) {
        const auto read =
            store_.commit(store::Transaction().read({store::keys::kPatchWitnesses + owner_}));
        if (!read) return fail(read.error());
        witness = read->entries.empty() ? 0 : read->entries[0].written_at;
      }
      if (*witness >= seen.witnessed_at) continue;  // it was released
    }
    if (keys.contains(key)) key += " " + sha256(owner);
    const auto put = store_.commit(store::Transaction().if_written_at(key, 0).put(key, seen.value));
    if (!put) return fail(put.error());
    if (!put->succeeded) return fail("another controller wrote first");
    keys[key] = {seen.host, put->revision, now(), seen.is_ours, seen.value, store_.store_id()};
  }
  return {};
}

// A store that is full must not keep leaders from starting, so a failure only waits for next time.
void PatchLocks::witness() {
  store::Revision revision = 0;
  for (Sighting& sighting : keys_ | std::views::values) {
    if (sighting.is_ours || sighting.witnessed_at != 0) continue;
    if (revision == 0) {
      const auto put =
          store_.commit(store::Transaction().put(store::keys::kPatchWitnesses + owner_, owner_));
      if (!put) return;
      revision = put->revision;
    }
    sighting.witnessed_at = revision;
  }
}

std::vector<PatchLocks::Claim> PatchLocks::find_claims() {
  std::vector<Claim> claims;
  for (const auto& [key, sighting] : keys_) {
    const Duration age = now() - sighting.first_seen;
    if (!sighting.is_ours && age <= time_limit_ + kStartAllowance) continue;
    const HostId& host = sighting.host;
    const std::string heading = heading_in(sighting.value);
    store::Transaction unchanged = store::Transaction().if_written_at(key, sighting.written_at);
    if (!sighting.is_ours && !heading.empty()) {
      // The next turn sees both changes at once, so nobody gets the lock without the failure.
      const std::string failure = heading + " its controller never said how it ended";
      std::ignore = store_.commit(
          unchanged.erase({key}).put(store::keys::kFailedPatches + host.value, failure));
    } else if (Lock lock = lock_here(host)) {
      claims.push_back({host, key, sighting.written_at, std::move(lock)});
    } else if (!heading.empty() && age > time_limit_ / 2) {
      // The run may have waited long for its turn, and must not be taken for an abandoned one.
      std::ignore = store_.commit(unchanged.put(key, sighting.value));
    }
  }
  for (const auto& [host, waiter] : waiting_) {
    if (count_keys(host) > 0) continue;
    if (Lock lock = lock_here(host))
      claims.push_back({host, prefix_ + host.value, 0, std::move(lock)});
  }
  return claims;
}

Result<> PatchLocks::take_turn() {
  const Time start = now();
  const auto entries = store_.list(store::Keys::under(prefix_));
  if (!entries) return fail(entries.error());
  Sightings keys = sightings_of(*entries);
  if (const Result<> written = write_forgotten_keys(keys); !written) return written;
  keys_ = std::move(keys);
  if (is_for_patches()) witness();

  std::vector<Claim> claims = find_claims();
  const Result<> shared = is_for_patches() ? share_runs(*entries, claims) : Result<>();
  Hosts hosts;
  for (const auto& [key, sighting] : keys_) hosts.insert(sighting.host.value);
  for (const auto& [host, waiter] : waiting_) hosts.insert(host.value);
  publish(std::move(hosts));
  {
    const MutexLock lock(mutex_);
    looked_at_ = start;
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
  for (const auto& [key, sighting] : keys_) {
    if (!sighting.is_ours) runs->elsewhere[sighting.host] = owner_in(sighting.value);
  }
  for (const store::Entry& entry : stored) {
    if (!entry.key.starts_with(prefix)) continue;
    runs->failures[HostId(entry.key.substr(prefix.size()))] = entry.value;
    const Time since = failures_seen_at_.try_emplace(entry.written_at, now()).first->second;
    seen_at[entry.written_at] = since;
    if (now() - since > kFailureKept) old = &entry;
  }
  failures_seen_at_ = std::move(seen_at);

  std::vector<HostId> fresh;
  for (const Claim& claim : claims) {
    std::string text = read_own_file(failure_file(claim.host));
    if (text.empty()) text = read_own_file(failure_file_in_memory(claim.host));
    if (text == kUnreadable && keys_.contains(claim.key)) {
      text = heading_in(keys_.at(claim.key).value) + " " + kUnreadable;
    }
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
    for (const HostId& host : batch) {
      ::unlink(failure_file(host).c_str());
      ::unlink(failure_file_in_memory(host).c_str());
    }
    fresh.resize(fresh.size() - batch.size());
  }
  if (old != nullptr) {
    std::ignore = store_.commit(
        store::Transaction().if_written_at(old->key, old->written_at).erase({old->key}));
  }
  return {};
}

// Takes the store's key for each host that a caller here is waiting to patch, and erases our other
// keys. A caller goes on waiting while its host has a second key.
Result<> PatchLocks::claim(const std::vector<Claim>& claims) {
  const auto is_wanted = [this](const Claim& claim) {
    return waiting_.contains(claim.host) && count_keys(claim.host) <= 1 &&
           claim.key == prefix_ + claim.host.value;
  };
  store::Transaction transaction;
  for (const Claim& claim : claims) {
    transaction.if_written_at(claim.key, claim.replaces);
    is_wanted(claim) ? transaction.put(claim.key, waiting_.at(claim.host).value)
                     : transaction.erase({claim.key});
  }
  const auto committed = store_.commit(transaction);
  if (!committed) return fail(committed.error());
  if (!committed->succeeded) return fail("another controller wrote first");
  Hosts still_held = *held();
  for (const Claim& claim : claims) {
    if (is_wanted(claim)) {
      const auto waiter = waiting_.extract(claim.host);
      // The store may be replaced before the next turn has seen this key.
      keys_[claim.key] = {
          .host = claim.host, .first_seen = now(), .is_ours = true, .value = waiter.mapped().value};
      waiter.mapped().on_locked(claim.lock);
    } else if (count_keys(claim.host) <= 1 && !waiting_.contains(claim.host)) {
      still_held.erase(claim.host.value);
    }
  }
  publish(std::move(still_held));
  return {};
}

}  // namespace ferry::controller
