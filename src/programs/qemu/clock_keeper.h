#pragma once

#include <condition_variable>
#include <thread>

#include "base/mutex.h"
#include "programs/qemu/qmp.h"

namespace ferry::qemu {

// Keeps a VM's wall clock at the host's, through qemu-guest-agent. A VM loses the time for which it
// was stopped, and one whose clock source wraps, such as the HPET, also loses time while it is
// blocked on a page. A clock that is within a tenth of a second is left to the VM's own NTP.
//
// It has a thread of its own, and lives as long as the process.
class ClockKeeper {
 public:
  explicit ClockKeeper(Fd channel);

  // The VM may have lost time. Thread-safe.
  void check_soon();

 private:
  enum class Finding { kRight, kWrong, kUnknown };

  [[noreturn]] void run();
  Finding check();

  Qmp agent_;
  Mutex mutex_;
  std::condition_variable_any asked_;
  bool due_ FERRY_GUARDED_BY(mutex_) = false;
};

}  // namespace ferry::qemu
