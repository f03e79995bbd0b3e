#pragma once

#include <optional>

#include "programs/qemu/writes/tracking.h"

namespace ferry::qemu {

// This process keeps QEMU's own settings. `note` may pass them on to its successor.
class LoanInMemory final : public Tracking::Loan {
 public:
  using Own = std::optional<MigrationSettings>;

  explicit LoanInMemory(Qmp& monitor, const Own& own = std::nullopt,
                        std::function<void(const Own&)> note = nullptr)
      : monitor_(monitor), own_(own), note_(std::move(note)) {}

  bool is_out() const override { return own_.has_value(); }

  Result<> take_out() override {
    if (Result<> repaid = repay(); !repaid) return repaid;
    const Result<MigrationSettings> own = MigrationSettings::read(monitor_);
    if (!own) return fail(own.error());
    own_ = *own;
    if (note_) note_(own_);
    return {};
  }

  Result<> repay() override {
    Result<> restored = own_ ? own_->restore(monitor_) : Result<>();
    if (restored) own_.reset();
    if (note_) note_(own_);
    return restored;
  }

 private:
  Qmp& monitor_;
  Own own_;
  const std::function<void(const Own&)> note_;
};

}  // namespace ferry::qemu
