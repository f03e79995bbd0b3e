#include "programs/agent/disk_service.h"

#include <utility>

#include "base/log.h"

namespace ferry::agent {
namespace {

using Kind = migration::DiskJob::Kind;

// The threads, in their order. Syncs have their own, so that writes go on meanwhile.
constexpr size_t kPoolsThread = 0;
constexpr size_t kMarksThread = 1;
constexpr size_t kDigestsThread = 2;
constexpr size_t kFirstSyncThread = 3;
constexpr size_t kSyncThreads = 2;
constexpr size_t kFirstBlockThread = kFirstSyncThread + kSyncThreads;
constexpr size_t kBlockThreads = 4;

constexpr Duration kRefreshInterval = 2s;
constexpr size_t kMostWaitingMarks = 16;

}  // namespace

wire::DiskMark make_mark(wire::DiskMark::State state, const wire::VmSpec& vm, uint64_t generation,
                         const std::string& arrived_by) {
  wire::DiskMark mark;
  mark.set_state(state);
  mark.set_vm(vm.vm());
  mark.set_generation(generation);
  mark.set_arrived_by(arrived_by);
  *mark.mutable_disks() = vm.disks();
  return mark;
}

DiskService::DiskService(const Options& options, const HostId& name, net::Reactor& spare)
    : pools_(name, options.pools, options.real_vms.local_devices), spare_(spare) {
  if (options.pools.empty()) return;
  threads_.emplace_back("pools");
  threads_.emplace_back("marks");
  threads_.emplace_back("digests");
  for (size_t i = 0; i < kSyncThreads; ++i) threads_.emplace_back("syncs" + std::to_string(i));
  for (size_t i = 0; i < kBlockThreads; ++i) threads_.emplace_back("blocks" + std::to_string(i));
  threads_[kPoolsThread].post([this] { refresh(); });
}

void DiskService::refresh() {
  pools_.refresh(unix_time());
  threads_[kPoolsThread].after(kRefreshInterval, [this] { refresh(); });
}

net::Reactor& DiskService::thread_for(Kind kind) {
  if (threads_.empty()) return spare_;
  if (kind == Kind::kOpen) return threads_[kPoolsThread];
  if (kind == Kind::kMark) return threads_[kMarksThread];
  if (kind == Kind::kDigest || kind == Kind::kPublish) return threads_[kDigestsThread];
  if (kind == Kind::kSync) return threads_[kFirstSyncThread + turn_++ % kSyncThreads];
  return threads_[kFirstBlockThread + turn_++ % kBlockThreads];
}

std::future<Result<disks::DiskFiles>> DiskService::create(const wire::DiskMark& mark) {
  const auto promise = std::make_shared<std::promise<Result<disks::DiskFiles>>>();
  std::future<Result<disks::DiskFiles>> files = promise->get_future();
  thread_for(Kind::kOpen).post([this, promise, mark] { promise->set_value(pools_.create(mark)); });
  return files;
}

void DiskService::replace_mark(const wire::DiskMark& old, wire::DiskMark::State state) {
  if (waiting_marks_ >= kMostWaitingMarks) return;
  ++waiting_marks_;
  thread_for(Kind::kMark).post([this, old, state] {
    const Result<> saved = pools_.replace_mark(old, state, unix_time());
    // It is tried again at every tick, and a QEMU may hold a file for days.
    const std::string error = saved ? "" : saved.error();
    if (std::exchange(last_error_, error) != error && !saved) {
      log_error("disk_error", {{"reason", error}});
    }
    if (saved && state == wire::DiskMark::KEPT) {
      log_warning("disks_kept", {{"vm", old.vm()}, {"pool", old.disks().pool()}});
    }
    --waiting_marks_;
  });
}

}  // namespace ferry::agent
