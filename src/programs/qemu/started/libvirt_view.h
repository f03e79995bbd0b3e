#pragma once

#include "programs/qemu/domain/domain.h"
#include "programs/qemu/links/qmp.h"
#include "programs/qemu/started/process.h"

namespace ferry::qemu {

// Ferry stops, loads and runs a VM behind libvirt's back. This keeps what libvirt believes, allows
// and holds for that VM right all the same, by three rules:
//
// 1. A stopped VM that Ferry means to run is `pmsuspended`, never `paused`. libvirt confirms a
//    suspend of a paused domain without a word to QEMU, so Ferry would undo it. Where
//    libvirt needs a pause, that begins and ends within one of its jobs, which a suspend waits for.
// 2. From a source's last look at its domain, libvirt confirms no change to it: see ChangeGuard.
// Nor
//    does it ever to a destination's waiting copy: see ArrivalJob.
// 3. libvirt does its own part of a stop and of a resume: it gives up and takes the domain's
//    leases, and brings up its macvtap cards. Only the `cont` that follows is kept from QEMU.
//
// QEMU must not be frozen during any of these calls. They are for the VM's thread, unless marked.
class LibvirtView {
 public:
  LibvirtView(const Process& qemu, Qmp& monitor, Domain& domain)
      : qemu_(qemu), qmp_(monitor), domain_(domain) {}

  // For a domain that libvirt has as running, and back. Both are thread-safe.
  void show_asleep();
  void show_running();

  // For a source that has given the domain up. Fails unless that is still as it was offered. Until
  // unlock(), libvirt changes nothing, and QEMU reads none of its commands.
  Result<> lock(const std::function<bool()>& is_suspended);
  void unlock();
  // For a source that is shown asleep, and has stopped the VM.
  Result<> release_leases();
  bool has_released_leases() const { return has_released_leases_; }
  // This unlocks the domain, so QEMU must have its disks back.
  Result<> take_leases_back();

  // For a destination, as soon as its QEMU has started.
  Result<> show_waiting();
  // For a destination's Load, before QEMU announces the VM to the network.
  Result<> take_over(bool is_suspended);

  // For either host, once a handover has left the VM there.
  void end_sleep(bool is_suspended);
  // Whenever Ferry has let the VM go on. Thread-safe.
  void on_run();
  // About once a second, while the VM is this host's to run.
  void tend(bool is_suspended, bool has_all_pages);
  // libvirt and QEMU then work together as if Ferry were not there.
  bool is_settled() const;

 private:
  Result<> claim();
  bool needs_leases() const;
  Result<> resume_in_job(ArrivalJob::Leases leases, Time give_up_at);
  bool ask_until_done(preload::Request::Kind kind, Duration patience) const;
  void finish_arrival(bool is_suspended);
  void shut_libvirt_out();
  void show_as_it_is(bool is_suspended);
  void end_stale_sleep(bool is_suspended);
  void doubt();
  std::vector<std::string> describe_devices();
  void tell_of_devices();

  const Process& qemu_;
  Qmp& qmp_;
  Domain& domain_;
  bool sleeps_for_handover_ = false;
  bool has_released_leases_ = false;
  bool devices_are_untold_ = false;
  bool is_arriving_ = false;
  bool owes_suspend_ = false;
  Time claim_at_ = Time::max();  // for a VM that had to start without its leases
  std::atomic<bool> doubts_ = false;
};

}  // namespace ferry::qemu
