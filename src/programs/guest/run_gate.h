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
  RunGate(uint32_t vcpus, Fd eventfd) : vcpus_(vcpus), eventfd_(std::move(eventfd)) {}

  // For the main thread. Once closed and empty, the gate lets nobody in until it is opened.
  void open();
  void close() { open_ = 0; }
  bool is_empty() const;
  // Readable after a vCPU has left a closed gate, until clear_left_fd.
  int left_fd() const { return eventfd_.get(); }
  void clear_left_fd() const;

  // Called by the vCPUs. enter() blocks while the gate is closed, and returns true if it blocked.
  bool enter(uint32_t vcpu);
  void leave(uint32_t vcpu);
  bool is_open() const { return open_ != 0; }

 private:
  struct alignas(64) Presence {
    std::atomic<bool> inside = false;
  };

  std::atomic<uint32_t> open_ = 0;  // a futex
  std::vector<Presence> vcpus_;
  Fd eventfd_;
};

}  // namespace ferry::guest
