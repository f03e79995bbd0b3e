#pragma once

#include <optional>

#include "programs/qemu/writes/tracking.h"

namespace ferry::qemu {

// For a QEMU that dies with this process, so that nobody else need know its own settings.
class LoanInMemory final : public Tracking::Loan {
 public:
  explicit LoanInMemory(Qmp& monitor) : monitor_(monitor) {}

  bool is_out() const override { return own_.has_value(); }

  Result<> take_out() override {
    if (Result<> repaid = repay(); !repaid) return repaid;
    const Result<MigrationSettings> own = MigrationSettings::read(monitor_);
    if (!own) return fail(own.error());
    own_ = *own;
    return {};
  }

  Result<> repay() override {
    Result<> restored = own_ ? own_->restore(monitor_) : Result<>();
    if (restored) own_.reset();
    return restored;
  }

 private:
  Qmp& monitor_;
  std::optional<MigrationSettings> own_;
};

}  // namespace ferry::qemu
