#include "core/migration/move_meter.h"

#include <algorithm>
#include <utility>

namespace ferry::migration {
namespace {

// Each copy that was ever made is still clean, or has been spoiled.
double spoiled_pages(const PageServer::Copies& copies) {
  return static_cast<double>(copies.made) - static_cast<double>(copies.clean);
}

// A guest that spoils nearly every copy at once would otherwise seem to write without bound.
double watched_pages(const PageServer::Copies& copies) {
  constexpr double kLeastShareOfCopies = 0.125;
  return std::max(static_cast<double>(copies.clean),
                  kLeastShareOfCopies * static_cast<double>(copies.copied));
}

}  // namespace

void MoveMeter::set_copying(bool is_copying, Time now) {
  if (copying_since_) copied_for_ += now - *copying_since_;
  copying_since_ = is_copying ? std::optional(now) : std::nullopt;
  has_stood_ |= !is_copying;
}

void MoveMeter::on_counted(const PageServer::Copies& copies, Time now) {
  if (!latest_) latest_ = Count{copies, now};
  if (copies.made == latest_->copies.made && copies.clean == latest_->copies.clean) return;
  const Count before = std::exchange(*latest_, Count{copies, now});
  const double watched = (watched_pages(before.copies) + watched_pages(copies)) / 2;
  const auto add_to = [&](Writes& writes) {
    writes.spoiled_pages += spoiled_pages(copies) - spoiled_pages(before.copies);
    writes.watched_s += to_seconds(now - before.at) * watched / static_cast<double>(image_pages_);
  };
  add_to(all_writes_);
  if (!std::exchange(has_stood_, !copying_since_)) add_to(writes_while_copying_);
}

void MoveMeter::add_to(wire::MigrationReport& report, Time now) const {
  report.set_pages_sent(pages_sent_);
  const Duration copied_for = copied_for_ + (now - copying_since_.value_or(now));
  report.set_copying_ms(std::max(copied_for, 0ns) / 1ms);
  if (!latest_) return;
  report.set_passes(1 + later_passes_);
  if (all_writes_.watched_s <= 0) return;
  report.set_written_pages_per_s(saturated<uint64_t>(
      std::max(all_writes_.pages_per_s(), writes_while_copying_.pages_per_s())));
}

}  // namespace ferry::migration
