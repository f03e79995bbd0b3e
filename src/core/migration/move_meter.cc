#include "core/migration/move_meter.h"

#include <utility>

namespace ferry::migration {
namespace {

// Each copy that was ever made is still clean, or has been spoiled.
double spoiled_pages(const PageServer::Copies& copies) {
  return static_cast<double>(copies.made) - static_cast<double>(copies.clean);
}

}  // namespace

void MoveMeter::set_copying(bool is_copying, Time now) {
  if (copying_since_) copied_for_ += now - *copying_since_;
  copying_since_ = is_copying ? std::optional(now) : std::nullopt;
}

void MoveMeter::on_counted(const PageServer::Copies& copies, Time now) {
  if (!first_) {
    first_ = latest_ = Count{copies, now};
    return;
  }
  if (copies.made == latest_.copies.made && copies.clean == latest_.copies.clean) return;
  const Count before = std::exchange(latest_, Count{copies, now});
  const double mean_copied = static_cast<double>(before.copies.copied + copies.copied) / 2;
  watched_s_ += to_seconds(now - before.at) * mean_copied / static_cast<double>(image_pages_);
}

void MoveMeter::add_to(wire::MigrationReport& report, Time now) const {
  report.set_pages_sent(pages_sent_);
  const Duration copied_for = copied_for_ + (now - copying_since_.value_or(now));
  report.set_copying_ms(std::max(copied_for, 0ns) / 1ms);
  if (!first_) return;
  report.set_passes(1 + later_passes_);
  if (watched_s_ <= 0) return;
  const double written = spoiled_pages(latest_.copies) - spoiled_pages(first_->copies);
  report.set_written_pages_per_s(saturated<uint64_t>(written / watched_s_));
}

}  // namespace ferry::migration
