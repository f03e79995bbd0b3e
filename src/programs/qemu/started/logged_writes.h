#pragma once

#include "programs/qemu/domain/domain.h"
#include "programs/qemu/started/survival.h"
#include "programs/qemu/state/blocks.h"
#include "programs/qemu/writes/loan_in_memory.h"

namespace ferry::qemu {

// QEMU's own dirty log, for a Vm whose writes the kernel can't be trusted to track. It belongs to
// one QEMU, and asks that nothing unless it is chosen.
//
// The log's migration carries all of the RAM, so its stream is no state that a destination could
// load. That is made of its devices and ROMs, and of the other blocks as they are at the stop.
class LoggedWrites {
 public:
  struct Qemu {
    pid_t pid;
    std::string arguments;
    uint64_t image_address;
    uint64_t pages;
  };

  LoggedWrites(Qmp& monitor, Domain& domain, Survival& survival, Qemu qemu);
  LoggedWrites(const LoggedWrites&) = delete;

  // The log is chosen unless the kernel `can_track`. Not while either of them is tracking.
  void choose(const Result<>& can_track);
  bool is_chosen() const { return !why_not_kernel_.empty(); }
  // Says nothing unless it is chosen.
  void tell(wire::GuestStatus& status) const;

  Result<> obey(const wire::GuestCommand::Track& command, std::function<Result<>()> check_fit);
  // Stops the VM, and gives what QEMU's migration would have written without the image. After a
  // failure that migration is over too, and its events have been handled.
  Result<std::string> finish(const std::string& domain_xml);

  Tracking& tracking() { return tracking_; }
  // Their files are no disks of the VM's.
  bool may_have_covers() const { return covers_.may_exist(); }

 private:
  Result<BlockPlaces> find_places();
  Result<> resume();

  Qmp& monitor_;
  Domain& domain_;
  const Qemu qemu_;
  std::string why_not_kernel_;
  LogKind kind_ = LogKind::kUnknown;
  DiskCovers covers_;
  LoanInMemory loan_;
  Tracking tracking_;
  std::optional<Blocks> blocks_;  // as the latest log began. QEMU changes none while that runs
};

}  // namespace ferry::qemu
