#pragma once

#include <algorithm>
#include <optional>

#include "core/migration/rounds.h"

namespace ferry::migration {

// The bytes that a competing migration keeps in flight, over all of its lanes. Only loss reduces
// it, and by less than in CUBIC, since each lane's own TCP backs off too. It grows as CUBIC does on
// a short path (RFC 9438, section 4.3). That growth is divided among a host's migrations, so that
// together they take one flow's share.
class LossWindow {
 public:
  explicit LossWindow(double bytes) : bytes_(bytes) {}

  // A window that is not `in_use` proves nothing about the link, and does not grow.
  void on_round(const Round& round, uint32_t senders, bool in_use, Time now);
  void raise_to(double bytes) { bytes_ = std::max(bytes_, bytes); }
  double rate(const Round& round) const { return bytes_ / to_seconds(round.quickest); }

 private:
  double bytes_;
  std::optional<Time> cut_at_;  // until the first loss, it is in slow start
};

}  // namespace ferry::migration
