#include "io/net/loss_count.h"

#include <algorithm>
#include <utility>

namespace ferry::net {

LossCount::News LossCount::update(const Totals& totals) {
  const Totals before = std::exchange(totals_, totals);
  const uint64_t missing =
      totals.resent_packets - std::min(totals.duplicate_packets, totals.resent_packets);
  if (missing > told_packets_ && totals.resent_packets > before.resent_packets) {
    packet_bytes_ = (totals.resent_bytes - before.resent_bytes) /
                    (totals.resent_packets - before.resent_packets);
    found_packets_ = 0;
    return {.lost_bytes = (missing - std::exchange(told_packets_, missing)) * packet_bytes_};
  }
  const uint64_t found = std::max(found_packets_, told_packets_ - std::min(missing, told_packets_));
  return {.found_bytes = (found - std::exchange(found_packets_, found)) * packet_bytes_};
}

}  // namespace ferry::net
