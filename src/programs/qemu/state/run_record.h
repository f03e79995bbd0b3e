#pragma once

#include <atomic>
#include <thread>
#include <vector>

#include "base/units.h"
#include "programs/guest/record.h"

namespace ferry::qemu {

// A real VM's record of when it ran and waited, in the model's format (docs/reference/guest.md).
// The stall that Ferry reports comes from it too. Runs begin and end by QEMU's own timestamps. To
// find waits, a thread samples where in the kernel each vCPU thread sleeps, and how many
// faults wait at the userfaultfd.
class RunRecord {
 public:
  RunRecord(guest::Record record, uint32_t vcpus) : record_(std::move(record)), vcpus_(vcpus) {}

  void on_run(Duration unix_time);
  void on_stop(Duration unix_time);
  // The VM is stopped at its operator's wish, so from now on that is no stall.
  void on_suspended(Duration unix_time) const { record_.stalls().on_run(unix_time); }
  // Called now and then, so that the record of a VM that is killed shows how long it ran.
  void on_alive(Duration unix_time) const;

  void start_sampling(pid_t qemu, const std::vector<pid_t>& vcpu_threads, int userfaultfd);
  void stop_sampling() { sampler_ = {}; }

 private:
  void append_for_each_vcpu(guest::Event::Kind kind, uint64_t time_ns, uint64_t a) const;
  void sample(const std::stop_token& token, pid_t qemu, const std::vector<pid_t>& vcpu_threads,
              int userfaultfd);
  void end_wait(uint32_t vcpu, uint64_t time_ns) const;

  const guest::Record record_;
  const uint32_t vcpus_;
  std::atomic<bool> running_ = record_.ends_in_a_run();
  std::jthread sampler_;
};

}  // namespace ferry::qemu
