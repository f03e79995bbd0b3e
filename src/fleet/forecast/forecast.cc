#include "fleet/forecast/forecast.h"

#include <numeric>

#include "fleet/forecast/cells.h"
#include "fleet/forecast/roll.h"

namespace ferry::forecast {
namespace {

double sum(const auto& values) { return std::accumulate(values.begin(), values.end(), 0.0); }

Forecast::Spread spread_of(std::vector<double> values) {
  Forecast::Spread spread;
  if (values.empty()) return spread;
  std::ranges::sort(values);
  spread.set_mean(sum(values) / values.size());
  spread.set_p99(values[values.size() * 99 / 100]);
  spread.set_max(values.back());
  return spread;
}

Result<> check(const Inventory& inventory) {
  if (inventory.host_link_mbit() == 0) return fail("host_link_mbit is needed");
  if (inventory.has_link_efficiency() &&
      !(inventory.link_efficiency() > 0 && inventory.link_efficiency() <= 1)) {
    return fail("link_efficiency is above 0 and at most 1");
  }
  for (const double value :
       {inventory.patch_s(), inventory.window_hours(), inventory.flap_s(), inventory.resume_s(),
        inventory.prepare_s_per_gib(), inventory.blocked_percent()}) {
    if (!(value >= 0)) return fail("times and percentages can't be negative");
  }
  return {};
}

Result<Forecast> simulate(const Inventory& inventory) {
  const uint32_t runs = std::max(inventory.runs(), 1u);
  Forecast forecast;
  std::vector<double> hours, moves, stall_s;
  double cross_rack_moves = 0;
  for (uint32_t run = 0; run < runs; ++run) {
    std::mt19937_64 random(inventory.seed() + run);
    Result<std::vector<fleet::Layout>> cells = lay_out_cells(inventory, random);
    if (!cells) return fail(cells.error());
    double racks = 0;
    uint32_t hosts = 0, guests = 0, in_flight = 0, hosts_down = 0;
    for (const fleet::Layout& cell : *cells) racks += cell.racks.size();

    hours.push_back(0);
    for (const fleet::Layout& cell : *cells) {
      const Tally tally = roll(cell, inventory, cell.racks.size() / racks, random);
      hosts += cell.hosts.size();
      guests += cell.guests.size();
      in_flight += tally.peak_in_flight;
      hosts_down += tally.peak_hosts_down;
      hours.back() = std::max(hours.back(), tally.seconds / 3600);
      moves.insert(moves.end(), tally.moves.begin(), tally.moves.end());
      stall_s.insert(stall_s.end(), tally.stall_s.begin(), tally.stall_s.end());
      cross_rack_moves += tally.cross_rack_moves;

      const auto mean = [&](double so_far, double more) { return so_far + more / runs; };
      forecast.set_hosts_unpatched(mean(forecast.hosts_unpatched(), tally.hosts_unpatched));
      forecast.set_split_guest_hours(mean(forecast.split_guest_hours(), tally.split_s / 3600));
      forecast.set_bytes_moved(mean(forecast.bytes_moved(), tally.bytes));
      forecast.set_switch_reboots(mean(forecast.switch_reboots(), tally.frozen.size()));
      forecast.set_frozen_by_reboots(mean(forecast.frozen_by_reboots(), sum(tally.frozen)));
      forecast.set_flaps(mean(forecast.flaps(), tally.flaps));
      for (const uint32_t frozen : tally.frozen) {
        forecast.set_most_frozen_by_one(std::max(forecast.most_frozen_by_one(), frozen));
      }
    }
    forecast.set_hosts(hosts);
    forecast.set_guests(guests);
    forecast.set_peak_in_flight(std::max(forecast.peak_in_flight(), in_flight));
    forecast.set_peak_hosts_down(std::max(forecast.peak_hosts_down(), hosts_down));
  }
  forecast.set_cross_rack_percent(100 * cross_rack_moves / std::max(sum(moves), 1.0));
  *forecast.mutable_hours() = spread_of(std::move(hours));
  *forecast.mutable_moves_per_guest() = spread_of(std::move(moves));
  *forecast.mutable_stall_s() = spread_of(std::move(stall_s));
  const double window = inventory.window_hours();
  forecast.set_fits(forecast.hosts_unpatched() == 0 &&
                    (window == 0 || forecast.hours().max() <= window));
  return forecast;
}

// Doubles the spares until it fits, and then halves the gap.
uint32_t spares_needed(Inventory inventory, uint32_t most) {
  const auto fits_with = [&](uint32_t spares) {
    inventory.set_spare_hosts(spares);
    return simulate(inventory)->fits();
  };
  uint32_t too_few = inventory.spare_hosts();
  if (too_few >= most || !fits_with(most)) return 0;
  uint32_t enough = most;
  while (enough - too_few > 1) {
    const uint32_t next = std::min(2 * too_few + 1, too_few + (enough - too_few) / 2);
    (fits_with(next) ? enough : too_few) = next;
  }
  return enough;
}

}  // namespace

Result<Forecast> predict(const Inventory& inventory) {
  if (const Result<> checked = check(inventory); !checked) return fail(checked.error());
  Result<Forecast> forecast = simulate(inventory);
  if (!forecast || forecast->fits()) return forecast;

  // More spares than a cell has hosts can't help.
  std::mt19937_64 random(inventory.seed());
  size_t largest = 0;
  for (const auto cells = lay_out_cells(inventory, random); const fleet::Layout& cell : *cells) {
    largest = std::max(largest, cell.hosts.size() - inventory.spare_hosts());
  }
  forecast->set_spare_hosts_needed(spares_needed(inventory, largest));
  return forecast;
}

}  // namespace ferry::forecast
