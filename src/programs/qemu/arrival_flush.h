#pragma once

#include <filesystem>
#include <future>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/mutex.h"
#include "base/result.h"
#include "base/units.h"
#include "wire/guest.pb.h"

namespace ferry::qemu {

// Puts on disk what an arriving VM's state has left in this host's files: its TPM's state and its
// UEFI variables. Neither swtpm nor QEMU does so, and the source erases its TPM's once the move has
// completed. So the move waits for this, though the VM does not. Thread-safe.
class ArrivalFlush {
 public:
  // Before the stop. It fails if their disks do.
  Result<> expect(const std::string& domain_xml);
  // Once QEMU has written them, which it does as the VM first runs. It may be repeated.
  void begin();
  void await(Duration patience) const;
  void tell(wire::GuestStatus& status) const;

 private:
  mutable Mutex mutex_;
  std::vector<std::filesystem::path> paths_ FERRY_GUARDED_BY(mutex_);
  std::shared_future<Result<>> flushed_ FERRY_GUARDED_BY(mutex_);
  Time overdue_at_ FERRY_GUARDED_BY(mutex_) = Time::max();
};

}  // namespace ferry::qemu
