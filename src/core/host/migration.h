#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/log.h"
#include "core/host/handover_window.h"
#include "wire/reason.h"
#include "wire/vm.h"

namespace ferry::host {

// How long a copy of a real VM's local disks waits for that VM, or for its QEMU.
constexpr Duration kPatienceOfADiskCopy = 2min;

// The Host's handle on one side of a running migration. The migration ends by itself, and then
// calls Host::on_end() exactly once. Later calls to it do nothing.
class Migration {
 public:
  virtual ~Migration() = default;

  const wire::MigrationSpec& spec() const { return spec_; }
  wire::Role role() const { return role_; }
  HandoverWindow& handover_window() { return handover_window_; }
  // The fields that every log line about this migration carries, except for the epoch.
  LogFields log_fields() const {
    return {{"migration", spec_.id()},
            {"vm", wire::name_of(spec_.vm())},
            {"role", role_ == wire::SOURCE ? "source" : "destination"},
            {"source", spec_.source()},
            {"destination", spec_.destination()}};
  }

  // For a source: takes what its guest says now, and tells whether the move should be given up.
  // Local disks may take hours, so their copy outlasts a restart of libvirtd, or a brief backup.
  bool is_ended_by(const wire::GuestCondition& condition, Time now) {
    if (condition.unmovable().empty()) {
      unmovable_since_.reset();
      return false;
    }
    if (!unmovable_since_) unmovable_since_ = now;
    const bool copies_only_disks = spec_.has_disks() && report().data_pages() == 0;
    return !copies_only_disks || now - *unmovable_since_ >= kPatienceOfADiskCopy;
  }

  // Still valid after the end, until the outcome has been taken.
  virtual wire::MigrationReport report() = 0;
  virtual void on_verdict(const wire::Orders::Verdict& verdict) = 0;
  virtual void on_guest_died() = 0;

  // Only a source implements these.
  virtual void begin() {}
  virtual void allow_handover() {}
  // Makes a source wait again, though it was allowed to hand over.
  virtual void hold_handover(bool /*held*/) {}
  // See HandoverRule::hand_over_by().
  virtual void hand_over_by(Time /*deadline*/, bool /*is_urgent*/) {}
  virtual void set_precedence(wire::Orders::Migrate::Precedence /*precedence*/) {}
  // See Source::on_process_ended().
  virtual void on_process_ended() {}

  // Only a destination implements these. refuse() has no effect once the guest has started.
  virtual void refuse(const wire::Reason& /*reason*/) {}
  virtual void on_route(const wire::Orders::Route& /*route*/) {}
  virtual void set_bandwidth(uint32_t /*mbit*/) {}
  // Its guest's process has never answered any agent. See Destination::on_guest_awaited().
  virtual void on_guest_awaited() {}
  // Called once the Host has taken the outcome.
  virtual void retire() {}

 protected:
  Migration(wire::MigrationSpec spec, wire::Role role) : spec_(std::move(spec)), role_(role) {}

 private:
  const wire::MigrationSpec spec_;
  const wire::Role role_;
  HandoverWindow handover_window_;
  std::optional<Time> unmovable_since_;
};

using MigrationPtr = std::shared_ptr<Migration>;

}  // namespace ferry::host
