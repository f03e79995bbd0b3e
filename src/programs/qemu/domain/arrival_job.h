#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <string>

#include "base/clock.h"
#include "base/fd.h"
#include "programs/qemu/links/libvirt.h"

namespace ferry::qemu {

// The one job that libvirt holds for a destination's copy, from before it lists that copy until the
// VM is this host's. Every change waits for it, so none is confirmed to a copy that may yet be
// discarded. Two jobs would not do, since any command that waits may get in between them.
//
// It is the job of an incoming post-copy, whose stream the library in QEMU fakes:
//
//   begin()            attend()             resume()              end()
//   ------> prepared - - - - - -> attended ----------> broken ------------> no job
//
// libvirt takes the VM's leases and connects its cards in resume(), and only once. It keeps the job
// of a broken post-copy for ever, without a worker, and through its own restarts. A restart ends a
// prepared copy, and an attended one too unless libvirt has that as running.
//
// Calls go on in the background, so the object must last as long as the process.
class ArrivalJob {
 public:
  enum class Leases { kNeeded, kIfFree };

  ArrivalJob(std::string uri, std::string name) : uri_(std::move(uri)), name_(std::move(name)) {}

  // Has libvirt start the copy's QEMU.
  Result<libvirt::Handle> begin(const std::string& uuid, const std::string& xml);
  // Lets the copy outlast a restart of libvirtd, at the price of a worker. Only a few copies of a
  // host get one, and the others stay as they are. Only QEMU can tell when libvirt `has_begun`.
  void attend(const std::function<bool()>& has_begun);
  // Whether the libvirtd that attended has ended, and its job with it.
  bool was_interrupted() const;
  // The library must have told libvirt that post-copy has begun. libvirt ends the copy if it can't
  // have what is needed.
  Result<> resume(Leases leases, Time give_up_at);
  // Does not wait, and tries for as long as libvirtd is down. It may be repeated.
  void end();
  bool is_ending() const { return is_ending_; }
  // Thread-safe.
  bool has_ended() const { return has_ended_; }

 private:
  std::future<Result<>> finish_in_background(Leases leases) const;
  Result<> try_to_end() const;

  const std::string uri_;
  const std::string name_;
  libvirt::Migration migration_;
  libvirt::Connection connection_;  // libvirt ends the copy if this closes before resume()
  Fd place_;                        // among the copies that have a worker
  std::future<Result<>> finish_;
  unsigned id_ = 0;  // libvirt's
  bool is_ending_ = false;
  std::atomic<bool> has_ended_ = false;
};

}  // namespace ferry::qemu
