#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <set>

#include "core/host/migration.h"
#include "wire/lane.pb.h"

namespace ferry::host {

// Says what becomes of each lane that dials this host. Thread-safe, so that no lane waits while the
// Host's thread is at a slow disk.
class Switchboard {
 public:
  // With neither, the lane is closed unanswered, and its destination will dial again.
  struct Route {
    MigrationPtr source;
    bool source_gone = false;
  };

  Route route(const wire::Hello& hello) const;

  void add(const MigrationPtr& source);
  void remove(const MigrationId& id);
  // A farewell is evidence that the image is gone, and so never said about a VM whose process we
  // have yet to hear from, or to the control block that a kept image was committed to.
  void withhold_source_gone(const VmId& vm);
  void allow_source_gone(const VmId& vm);
  // `on_hello` is called, from any thread, whenever that control block dials.
  void keep_image_for(uint64_t receiver, std::function<void()> on_hello);
  void drop_image_for(uint64_t receiver);

 private:
  mutable std::mutex mutex_;
  std::map<MigrationId, MigrationPtr> sources_;
  std::multiset<VmId> withheld_;
  std::map<uint64_t, std::function<void()>> kept_for_;
};

}  // namespace ferry::host
