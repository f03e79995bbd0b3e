#pragma once

#include <atomic>
#include <cstdint>
#include <vector>

#include "base/fd.h"

namespace ferry::guest {

// vCPUs touch memory and their own state only inside the gate. They sleep outside it, so stopping
// a guest wakes nobody, and waits only for accesses in progress. It is closed at first.
class RunGate {
 public:
  // A process may have only one, because it installs a signal handler.
  RunGate(uint32_t vcpus, Fd eventfd);

  // For the main thread. Once closed and empty, the gate lets nobody in until it is opened.
  void open();
  void close() { open_ = 0; }
  bool is_empty() const;
  // Interrupts the vCPUs inside a closed gate, even those blocked on a page, and parks them where
  // they are until the gate is opened. A hypervisor kicks its vCPUs with a signal in the same way.
  void park();
  bool is_empty_or_parked() const;
  // Readable after a vCPU has left a closed gate or has been parked, until clear_left_fd.
  int left_fd() const { return eventfd_.get(); }
  void clear_left_fd() const;

  // Called by the vCPUs, join() first. enter() blocks while the gate is closed, and returns true if
  // it blocked.
  void join(uint32_t vcpu);
  bool enter(uint32_t vcpu);
  void leave(uint32_t vcpu);
  bool is_open() const { return open_ != 0; }

 private:
  struct alignas(64) Presence {
    std::atomic<bool> inside = false;
    std::atomic<uint32_t> parked_in = 0;  // the value of `parking_` for which it waits
    pid_t thread = 0;
  };

  static void on_signal(int);

  std::atomic<uint32_t> open_ = 0;     // a futex
  std::atomic<uint32_t> parking_ = 0;  // a futex: the number of the park() in force, or 0
  uint32_t parks_ = 0;
  std::vector<Presence> vcpus_;
  Fd eventfd_;
};

}  // namespace ferry::guest
