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

void Patience::on_overworked(Time now) { overworked_until_ = now + kCongestionRemembered; }

void Patience::on_peer_overworked(Time now) {
  overworked_until_ = peer_overworked_until_ = now + kCongestionRemembered;
}

// Under congestion TCP loses the same packet again and again, and waits twice as long each time. A
// redial would only add to the load.
Duration Patience::silence_limit(Time since) const {
  const Duration for_path = is_long_path() ? usual_limit_ + round_trip_ : 0ns;
  return std::max({usual_limit_, std::min(for_path, kCongestedSilenceLimit),
                   is_congested(since) ? kCongestedSilenceLimit : 0ns});
}

// Heartbeats are rarer under congestion, since those of hundreds of migrations can fill a thin
// link. A peer that has not said that it is overworked may be of a version that can't know we are.
Duration Patience::heartbeat_interval(Time now) const {
  return usual_limit_ / (now < std::max(congested_until_, peer_overworked_until_) ? 2 : 6);
}

}  // namespace ferry::transport
