#pragma once

#include <atomic>
#include <string>

#include "base/clock.h"
#include "base/fd.h"
#include "base/result.h"
#include "base/units.h"
#include "wire/guest.pb.h"

namespace ferry::qemu {

class DiskRounds;

constexpr Duration kHungAfter = 2s;  // of a QEMU that owes an answer
// libvirt ends or restarts a VM that has powered off at once, unless libvirtd is down or hung.
constexpr Duration kTimeForLibvirtToEndIt = 5s;
// One reboot causes several resets, because the firmware resets the machine too. Resets within this
// time count as one.
constexpr Duration kResetsOfOneReboot = 2s;

// What the Server asks of one copy of a real VM, whoever started its QEMU.
//
// A command may take as long as QEMU is blocked. So one thread makes all the calls, and others use
// only those marked thread-safe, which never wait for QEMU.
class Driver {
 public:
  virtual ~Driver() = default;

  virtual Result<std::string> describe() = 0;
  // Stops the VM, and returns a file that holds only its saved state.
  virtual Result<Fd> stop(const wire::GuestCommand::Stop& command) = 0;
  virtual Result<> run() = 0;
  virtual void note_clock_lead(Duration lead) = 0;
  virtual Result<> load(std::string_view state) = 0;
  virtual Result<> track(const wire::GuestCommand::Track& command) = 0;
  virtual Result<> sample() = 0;
  virtual DiskRounds& disk_rounds() = 0;
  // Leaves the VM to libvirt. After that only the thread-safe calls may be made, and the VM
  // outlives this process. A failure leaves it under Ferry.
  virtual Result<> release() = 0;

  // Between commands: handles QEMU's events and does what is due. Returns when to call it again,
  // unless monitor_fd() becomes readable first. Fails once QEMU has ended.
  virtual Result<Duration> tend() = 0;
  virtual int monitor_fd() const = 0;

  // Thread-safe.
  virtual Result<> halt() = 0;
  virtual void end_halt() = 0;
  virtual bool is_halted() const = 0;
  virtual wire::GuestStatus status() const = 0;
  virtual int userfaultfd() const = 0;
  void note_answer() { answered_at_ = now(); }
  // Whether the agent would start another process if this one ended.
  void set_replaceable(bool is_so) { is_replaceable_ = is_so; }

 protected:
  // An agent asks about once a second. QEMU refuses hot-plugging and libvirt's own migration while
  // its dirty log runs, so that must not go on for nobody.
  bool is_without_agent() const { return now() > answered_at_.load() + 10s; }
  bool is_replaceable() const { return is_replaceable_; }

 private:
  std::atomic<Time> answered_at_ = now();
  std::atomic<bool> is_replaceable_ = false;
};

}  // namespace ferry::qemu
