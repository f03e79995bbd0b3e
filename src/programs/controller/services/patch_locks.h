#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/fd.h"
#include "base/ids.h"
#include "base/mutex.h"
#include "io/net/event_loop.h"
#include "io/store/client.h"
#include "io/store/keys.h"

namespace ferry::controller {

// Keeps two runs of the patch command for one host from overlapping. A run outlives the controller
// that started it, since firmware must not be left half written. So the lock has two parts.
// On this machine it is a descriptor that the run inherits, and the kernel frees when the run ends.
// For other controllers it is a key in the store, which its owner erases once the descriptor is
// free. If the owner is down, the others wait until the run's time limit has passed, and a
// patch has then failed.
// A run that fails leaves a file on this machine. Its text goes into the store before the key is
// erased, so whoever gets the lock next knows of the failure.
//
// A store that goes back forgets keys, so every controller writes again those that it has seen. It
// tells that from a release by a witness: a key of its own, which it writes after it has seen a
// lock. If another owner's key is in the way, either may be the newer, so the host gets both.
// Thread-safe.
class PatchLocks {
 public:
  using Lock = std::shared_ptr<const Fd>;
  using OnLocked = std::function<void(Lock)>;  // runs on this object's thread

  // `owner` names this controller, and stays the same when it restarts.
  // With other `keys` than the patches', it serves another command, and another kind of subject.
  PatchLocks(store::Client& store, std::string owner, Duration time_limit,
             std::string keys = store::keys::kPatches, std::string state_folder = "");

  // Finds the runs that an earlier process began here. The store may have forgotten them.
  void look_for_runs(std::vector<HostId> hosts);
  // Locks a host that remembers a run of `owner`'s, as if that key had been seen in an earlier
  // store.
  void recall(const HostId& host, const std::string& owner);
  const std::string& owner() const { return owner_; }

  // Takes the place of an earlier call for that host which is still waiting. `heading` is what the
  // text of that run's failure would begin with.
  void lock(HostId host, OnLocked on_locked, const std::string& heading = "");
  // Whether a run may be going on, here or elsewhere. It stays true for a moment after the run.
  bool is_held(const HostId& host) const;
  using Hosts = std::set<std::string>;
  std::shared_ptr<const Hosts> held() const;  // all such hosts, at a new address after each change
  // That is only as new as the last look at the store, which may be long ago, or never.
  bool has_looked_since(Time time) const;
  void look_soon();

  // Where to write why a run has failed, while its lock is still held.
  std::string failure_file(const HostId& host) const;
  struct Runs {
    // What was last written there for each host, on any controller, within about an hour.
    std::map<HostId, std::string> failures;
    std::map<HostId, std::string> elsewhere;  // the owner of each lock that another one holds
  };
  std::shared_ptr<const Runs> runs() const;  // a new one at each look at the store

 private:
  struct Sighting {
    HostId host;
    store::Revision written_at = 0;
    Time first_seen;
    bool is_ours = false;
    std::string value;
    uint64_t store = 0;  // the id of the store that last had it
    store::Revision witnessed_at = 0;
  };
  using Sightings = std::map<std::string, Sighting>;  // by key
  struct Waiter {
    OnLocked on_locked;
    std::string value;  // for its key
  };
  struct Claim {
    HostId host;
    std::string key;
    store::Revision replaces = 0;
    Lock lock;
  };

  Result<> take_turn();
  bool is_for_patches() const { return prefix_ == store::keys::kPatches; }
  Sightings sightings_of(const std::vector<store::Entry>& stored) const;
  Result<> write_forgotten_keys(Sightings& keys);
  void witness();
  void publish(Hosts hosts);
  std::vector<Claim> find_claims();
  size_t count_keys(const HostId& host) const;
  std::string failure_file_in_memory(const HostId& host) const;
  Result<> share_runs(const std::vector<store::Entry>& stored, const std::vector<Claim>& claims);
  Result<> claim(const std::vector<Claim>& claims);
  Lock lock_here(const HostId& host) const;  // null while a run on this machine has it

  store::Client& store_;
  const std::string owner_;
  const Duration time_limit_;
  const std::string prefix_;
  const std::string state_folder_;
  net::EventLoop loop_;
  net::Timer timer_{loop_};
  net::Timer soon_{loop_};
  std::map<HostId, Waiter> waiting_;
  Sightings keys_;
  std::map<store::Revision, Time> failures_seen_at_;
  mutable Mutex mutex_;
  std::shared_ptr<const Runs> runs_ FERRY_GUARDED_BY(mutex_) = std::make_shared<Runs>();
  std::shared_ptr<const Hosts> held_ FERRY_GUARDED_BY(mutex_) = std::make_shared<Hosts>();
  Hosts recalled_ FERRY_GUARDED_BY(mutex_);  // on their way to keys_
  Time looked_at_ FERRY_GUARDED_BY(mutex_) = Time::min();
};

}  // namespace ferry::controller
