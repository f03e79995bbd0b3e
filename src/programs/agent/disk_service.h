#pragma once

#include <atomic>
#include <deque>
#include <future>

#include "io/disks/pools.h"
#include "io/net/reactor.h"
#include "programs/agent/options.h"

namespace ferry::agent {

wire::DiskMark make_mark(wire::DiskMark::State state, const wire::VmSpec& vm, uint64_t generation,
                         const std::string& arrived_by);

// The host's pools, and the threads that may wait for them. Thread-safe.
class DiskService {
 public:
  // A host with no pool starts no thread. Its jobs fail at once, on `spare`.
  DiskService(const Options& options, const HostId& name, net::Reactor& spare);

  disks::Pools& pools() { return pools_; }
  // Only on the thread for a kDigest.
  disks::BaseDigests& digests() { return digests_; }
  std::future<Result<disks::DiskFiles>> create(const wire::DiskMark& mark);
  // Does nothing while many are waiting, since the Host asks again at each tick.
  void replace_mark(const wire::DiskMark& old, wire::DiskMark::State state);

  net::Reactor& thread_for(migration::DiskJob::Kind kind);

 private:
  void refresh();

  disks::Pools pools_;
  disks::BaseDigests digests_;
  std::string last_error_;  // of a mark, on their thread
  net::Reactor& spare_;
  std::deque<net::Reactor> threads_;
  std::atomic<size_t> turn_ = 0;
  std::atomic<size_t> waiting_marks_ = 0;
};

}  // namespace ferry::agent
