#include "core/transport/patience.h"

#include <algorithm>
#include <utility>

namespace ferry::transport {
namespace {

constexpr Duration kCongestionRemembered = 5s;  // with no further news
constexpr Duration kCongestedSilenceLimit = 6s;

}  // namespace

void Patience::on_heard(bool rationed, Time now) {
  if (std::exchange(rationed_, rationed)) congested_until_ = now;
  if (rationed) expect_congestion(now);
}

void Patience::expect_congestion(Time now) { congested_until_ = now + kCongestionRemembered; }

// Under congestion TCP loses the same packet again and again, and waits twice as long each time. A
// redial would only add to the load.
Duration Patience::silence_limit(Time since) const {
  const Duration for_path = is_long_path() ? usual_limit_ + round_trip_ : 0ns;
  return std::max({usual_limit_, std::min(for_path, kCongestedSilenceLimit),
                   is_congested(since) ? kCongestedSilenceLimit : 0ns});
}

// Heartbeats are rarer under congestion, since those of hundreds of migrations can fill a thin
// link.
Duration Patience::heartbeat_interval(Time now) const {
  return usual_limit_ / (is_congested(now) ? 2 : 6);
}

}  // namespace ferry::transport
