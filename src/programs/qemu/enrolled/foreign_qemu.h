#pragma once

#include "io/memory/foreign_ram.h"
#include "programs/qemu/links/libvirt.h"
#include "programs/qemu/links/qmp.h"
#include "programs/qemu/writes/migration_settings.h"

namespace ferry::qemu::enrolled {

// A QEMU that Ferry did not start. None of Ferry's code runs in it, and it is never traced. This
// object has no state, so a later process can undo whatever an earlier one has done.
class ForeignQemu {
 public:
  // Finds the process and its RAM, and leaves it the pipe for its holds. That is all that it
  // changes, and it does so last.
  static Result<memory::ForeignLayout> enrol(Qmp& monitor, uint64_t pages,
                                             const std::string& local_xml);

  // kUnknown if QEMU does not answer.
  static LogKind log_kind(Qmp& monitor, pid_t pid);

  ForeignQemu(memory::ForeignRam ram, Qmp& monitor) : ram_(std::move(ram)), monitor_(monitor) {}

  const memory::ForeignRam& ram() const { return ram_; }
  pid_t pid() const { return static_cast<pid_t>(ram_.layout().pid); }

  // Sends libvirt these events in QEMU's name, and returns once libvirt has acted on them.
  Result<> tell_libvirt(std::initializer_list<std::string_view> events);

  // While the VM runs: gives QEMU the file for save_devices().
  Result<Fd> prepare_to_save();
  // For a stopped VM that has its disks. QEMU gives those up.
  Result<std::string> save_devices(const Fd& file);

  // Promise 1: QEMU refuses `cont` from hold() until release(). See ForeignRam::is_held().
  Result<> hold();
  // If the handover's lock is lost, this takes another, which lasts as long as `long_job`.
  Result<> release(const std::function<Result<libvirt::Handle>()>& find_domain,
                   libvirt::Handle& long_job);

  // A frozen QEMU keeps libvirt's other commands waiting, and a libvirtd that has restarted.
  Result<> freeze() const;
  void thaw() const;

 private:
  const memory::ForeignRam ram_;
  Qmp& monitor_;
};

}  // namespace ferry::qemu::enrolled
