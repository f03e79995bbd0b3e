#include "programs/guest/run_gate.h"

#include <linux/futex.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>

#include <algorithm>
#include <climits>

namespace ferry::guest {

void RunGate::open() {
  open_ = 1;
  ::syscall(SYS_futex, &open_, FUTEX_WAKE_PRIVATE, INT_MAX);
}

bool RunGate::is_empty() const {
  return std::ranges::none_of(vcpus_, [](const Presence& vcpu) { return vcpu.inside.load(); });
}

void RunGate::clear_left_fd() const {
  eventfd_t count = 0;
  ::eventfd_read(left_fd(), &count);
}

bool RunGate::enter(uint32_t vcpu) {
  for (bool blocked = false;; blocked = true) {
    // A vCPU sets `inside` and then reads `open_`; the main thread clears `open_` and then reads
    // `inside`. All four are sequentially consistent, so at least one thread sees the other's
    // write.
    vcpus_[vcpu].inside = true;
    if (is_open()) return blocked;
    leave(vcpu);
    ::syscall(SYS_futex, &open_, FUTEX_WAIT_PRIVATE, 0, nullptr);
  }
}

void RunGate::leave(uint32_t vcpu) {
  vcpus_[vcpu].inside = false;
  if (!is_open()) ::eventfd_write(left_fd(), 1);
}

}  // namespace ferry::guest
