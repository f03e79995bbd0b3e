#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <thread>

#include "base/mutex.h"
#include "base/units.h"
#include "programs/cli/child.h"
#include "programs/store_member/etcd.h"
#include "programs/store_member/memory_folder.h"

namespace ferry::store_member {

// One run of a member's etcd, in a folder in memory. It begins from the disk's checkpoint, and
// saves a new one as the database changes, and when it ends. See checkpoint.h.
class RunningEtcd {
 public:
  // `command` is the program, and any flags that say how it joins. `disk` is its folder there.
  // If its records are `in_doubt`, it does not call itself checked.
  static Result<std::unique_ptr<RunningEtcd>> start(const StoreSettings& settings,
                                                    std::vector<std::string> command,
                                                    const std::filesystem::path& disk,
                                                    bool in_doubt);

  RunningEtcd(Etcd etcd, std::vector<std::string> command, MemoryFolder memory,
              std::filesystem::path disk);
  ~RunningEtcd();

  bool running() { return process_->running(); }
  // Fails once a copy of the database has been found damaged. No such copy is saved.
  Result<> check_database() const;
  // Whether etcd has replaced its database since the last call, as it does when it is sent another
  // member's, and when it frees space.
  bool has_new_database() { return has_new_database_.exchange(false); }

 private:
  void keep_saving(const std::stop_token& stop);
  Result<std::string> copy_of_one_database() const;
  // Returns how long to rest. `before` is etcd's status just before the copy, if it runs.
  Result<Duration> save(std::string copy, const std::optional<EtcdStatus>& before);

  const Etcd etcd_;
  const MemoryFolder memory_;
  const std::filesystem::path disk_;
  std::optional<Child> process_;
  const pid_t pid_ = process_->pid();
  std::atomic<bool> has_new_database_ = false;
  mutable Mutex mutex_;
  std::string damage_ FERRY_GUARDED_BY(mutex_);
  std::jthread saver_;
};

}  // namespace ferry::store_member
