#include "core/forecast/ramp.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "core/migration/pacer.h"

namespace ferry::forecast {
namespace {

constexpr int kLeastPower = 20;
constexpr int kMostPower = 33;
constexpr Duration kRoundTrip = 100us;
constexpr Duration kStep = 500us;
constexpr Duration kTimeToSettle = 200ms;

Duration run_pacer(double link_rate) {
  migration::Budget budget;
  migration::Pacer pacer(budget, "destination");
  Time now{};
  pacer.start(now);
  double queued = 0;
  double delivered = 0;
  for (; now < Time{} + kTimeToSettle; now += kStep) {
    queued += static_cast<double>(pacer.lane_rate(1)) * to_seconds(kStep);
    const double carried = std::min(queued, link_rate * to_seconds(kStep));
    queued -= carried;
    delivered += carried;
    const Duration round_trip = kRoundTrip + from_seconds(queued / link_rate);
    pacer.on_sample(1,
                    {.delivered_bytes = static_cast<uint64_t>(carried),
                     .round_trips = 1,
                     .quickest = round_trip,
                     .average = round_trip,
                     .quickest_ever = kRoundTrip},
                    now);
  }
  return kTimeToSettle - from_seconds(delivered / link_rate);
}

}  // namespace

Duration ramp_time(double link_rate) {
  static const auto times = [] {
    std::array<Duration, kMostPower + 1> by_power{};
    for (int power = kLeastPower; power <= kMostPower; ++power) {
      by_power.at(power) = run_pacer(std::exp2(power));
    }
    return by_power;
  }();
  return times.at(std::clamp(std::ilogb(link_rate), kLeastPower, kMostPower));
}

}  // namespace ferry::forecast
