#pragma once

#include <array>

#include "programs/qemu/links/qmp.h"

// The settings under which QEMU's own pre-copy serves as a log of writes.
namespace ferry::qemu {

// QEMU would stop the VM as soon as few pages were left. This says what keeps it from that, or why
// its log can't be used. The numbers are stored.
enum class LogKind : uint32_t {
  kUnknown,
  // QEMU 10 waits for an acknowledgement, which we never give. It does not wait if the VM is
  // stopped, so any stop completes the log.
  kAcknowledged,
  // QEMU 7.2 gets an empty bitmap as ballast, which it counts as more than it can send within its
  // downtime limit. A larger limit has it stop the VM, and complete the log.
  kBallasted,
  kLosesWrites,     // QEMU 7.2's emulator, or QEMU 10's with several blocks of RAM
  kSkipsFreePages,  // a balloon with free page hinting
  kUntried,         // a version of QEMU that Ferry has not been tested with
  // QEMU 10 under KVM. See journal/bugs/libvirt-qemu-10-saves-a-vm-that-is-still-stopping.md.
  kRacesWithStop,
};

// The best that such a QEMU has. A VM's own shape may still rule it out.
LogKind best_log_kind(int64_t major_version, bool has_kvm);
// `arguments` is QEMU's command line.
Result<LogKind> find_log_kind(Qmp& monitor, std::string_view arguments);
// Empty if that log can be used.
std::string why_unusable(LogKind kind);

// What QEMU had before its log. It may be stored as it is, for a later process.
struct MigrationSettings {
  // Fails if the log could not work with those that it does not change.
  static Result<MigrationSettings> read(Qmp& monitor);
  // Undoes what the functions below have done, and may be repeated. A limit that somebody else has
  // set since then stays. Fails while any migration runs.
  Result<> restore(Qmp& monitor) const;

  int64_t bytes_per_s = 0;
  int64_t downtime_ms = 0;
  std::array<char, 512> capabilities{};  // those that were on, each between spaces
};

// Turns every other capability off, since some would throttle the guest or change the stream.
Result<> set_up_log(Qmp& monitor, LogKind kind);

// A QEMU that has run out of pages looks for more at once, which takes a core and protects the
// VM's pages anew each time. So it rests whenever nobody waits for its list. It heeds a new pace
// within 0.1 s.
enum class Pace { kResting, kHurrying };
Result<> set_pace(Qmp& monitor, Pace pace);

// For a ballasted log: fails if somebody has changed the downtime limit.
Result<> check_ballast_holds(Qmp& monitor);
Result<> lift_ballast(Qmp& monitor);

}  // namespace ferry::qemu
