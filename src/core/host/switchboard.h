#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/mutex.h"
#include "core/host/migration.h"
#include "wire/lane.pb.h"

namespace ferry::host {

// Routes each lane (a connection that a destination opens to this host) to its migration. It is
// thread-safe, so that a lane never waits while the Host's thread is blocked on a slow disk.
class Switchboard {
 public:
  // If neither of the first two fields is set, the lane is closed without an answer, and the
  // destination retries.
  struct Route {
    MigrationPtr source;
    bool source_gone = false;
    bool for_another_boot = false;
  };

  explicit Switchboard(uint64_t incarnation) : incarnation_(incarnation) {}

  Route route(const wire::Hello& hello) const;

  void add(const MigrationPtr& source);
  void remove(const MigrationId& id);
  // A destination takes SourceGone as proof that the source's memory image no longer exists. So it
  // is withheld for a VM whose process was adopted and has not answered yet.
  void withhold_source_gone(const VmId& vm);
  void allow_source_gone(const VmId& vm);
  // SourceGone is also withheld from the destination (`receiver`) that a kept image was committed
  // to. `on_hello` is called, from any thread, whenever that destination connects.
  void keep_image_for(uint64_t receiver, std::function<void()> on_hello);
  void drop_image_for(uint64_t receiver);

 private:
  const uint64_t incarnation_;
  mutable Mutex mutex_;
  std::map<MigrationId, MigrationPtr> sources_ FERRY_GUARDED_BY(mutex_);
  std::multiset<VmId> withheld_ FERRY_GUARDED_BY(mutex_);
  std::map<uint64_t, std::function<void()>> kept_for_ FERRY_GUARDED_BY(mutex_);
};

}  // namespace ferry::host
