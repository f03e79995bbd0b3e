#pragma once

#include "programs/qemu/enrolled/notes.h"
#include "programs/qemu/links/keeper.h"
#include "programs/qemu/writes/tracking.h"

namespace ferry::qemu::enrolled {

// QEMU's log needs settings under which a later `virsh migrate` would never converge, and QEMU
// outlives this process. So its own are noted before any is changed. If this process ends, a keeper
// puts them back, and the next process does so again in case that keeper was killed too.
//
// Whoever changes them has a lock on the image, which this process shares with its keeper. So an
// earlier keeper never undoes the settings of a later log.
class SettingsLoan final : public Tracking::Loan {
 public:
  static constexpr const char* kKeepersCommand = "keep-settings";

  SettingsLoan(const HostSettings& host, std::string domain, Qmp& monitor, Notes& notes)
      : host_(host), domain_(std::move(domain)), monitor_(monitor), notes_(notes) {}

  bool is_out() const override { return notes_.has_loan; }
  Result<> take_out() override;
  Result<> repay() override;

  // The keeper's whole work.
  static void serve(const HostSettings& host, const std::string& domain);

 private:
  Result<> lock();

  const HostSettings& host_;
  const std::string domain_;
  Qmp& monitor_;
  Notes& notes_;
  Fd lock_;
  Keeper keeper_;
};

}  // namespace ferry::qemu::enrolled
