#include "core/forecast/forecast.h"

#include <fmt/format.h>

#include <numeric>

#include "core/fleet/jobs/shares.h"
#include "core/fleet/model/rules.h"
#include "core/fleet/settings.h"
#include "core/forecast/cells.h"
#include "core/forecast/fleet_roll.h"
#include "core/forecast/immovable.h"
#include "core/forecast/listed_fleet.h"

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
  if (!api::Mode_IsValid(inventory.mode()) || !api::Mode_IsValid(inventory.default_mode())) {
    return fail("a mode is hybrid or postcopy");
  }
  if (auto valid = fleet::check_rules(inventory.rules()); !valid) return valid;
  if (auto valid = fleet::check_whole_handover(inventory.whole_handover_ms()); !valid) return valid;
  if (inventory.runs() > 10'000 || inventory.spare_hosts() > 10'000) {
    return fail("runs and spare_hosts are at most 10,000");
  }
  std::vector values{static_cast<double>(inventory.soak_s()), inventory.patch_s(),
                     inventory.window_hours(), inventory.flap_s(),
                     inventory.flap_percent_per_hour()};
  for (const auto& reboots : inventory.switch_reboots()) {
    values.insert(values.end(), {reboots.per_hour(), reboots.for_s()});
  }
  for (const auto& fault : inventory.aimed_faults()) values.push_back(fault.for_s());
  if (std::ranges::all_of(values, [](double value) { return value >= 0 && value <= 1e6; })) {
    return {};
  }
  return fail("times and rates are from 0 to 1,000,000");
}

std::string find_obstacle(const Inventory& inventory) {
  if (std::string stuck = describe_immovable(inventory); !stuck.empty()) return stuck;
  std::vector<std::string> limits;
  const auto check_limit = [&](uint32_t limit_s, std::string_view name) {
    if (limit_s > 0 && inventory.patch_s() >= limit_s) {
      limits.push_back(fmt::format("{} of {}", name, limit_s));
    }
  };
  check_limit(inventory.patch_deadline_s(), "the roll's patch_deadline_s");
  check_limit(inventory.patch_time_limit_s(), "the controllers' patch_time_limit_s");
  if (limits.empty() || !inventory.evacuate().empty()) return "";
  return fmt::format(
      "The roll would halt at its first host, since a patch of {:g} s reaches {}. Raise {}, for "
      "the real roll and in the inventory.",
      inventory.patch_s(), fmt::join(limits, " and "), limits.size() > 1 ? "both" : "it");
}

void add_fleet_ceiling(Inventory& inventory) {
  // A job's ceiling above the controllers' default is taken to mean that theirs is raised too.
  if (inventory.fleet_max_in_flight() == 0) {
    inventory.set_fleet_max_in_flight(
        std::max(inventory.max_in_flight(), fleet::kDefaultMaxInFlight));
  }
  std::set<std::string> listed_cells;
  for (const api::Host& host : inventory.hosts()) listed_cells.insert(host.cell());
  const uint32_t ceiling = inventory.fleet_max_in_flight();
  if (fleet::is_too_low_to_share(ceiling, listed_cells.size() + inventory.sketch().cells())) {
    *inventory.mutable_rules()->add_budgets() = fleet::as_a_budget(ceiling);
  }
}

uint32_t peak_of(const std::vector<Tally>& tallies, Changes Tally::* count) {
  Changes all;
  for (const Tally& tally : tallies) {
    for (const auto& [time, change] : tally.*count) all[time] += change;
  }
  int level = 0, peak = 0;
  for (const auto& [time, change] : all) peak = std::max(peak, level += change);
  return peak;
}

// Summarises the tallies, of which there is one for each cell in each run.
void describe(const std::vector<Tally>& tallies, uint32_t runs, Forecast& forecast) {
  const auto all = [&]<typename Value>(std::vector<Value> Tally::* list) {
    std::vector<double> values;
    for (const Tally& tally : tallies) std::ranges::copy(tally.*list, std::back_inserter(values));
    return values;
  };
  const auto for_each_run = [&](auto Tally::* figure) {
    double total = 0;
    for (const Tally& tally : tallies) total += tally.*figure;
    return total / runs;
  };
  const std::vector<double> moves = all(&Tally::moves), frozen = all(&Tally::frozen);
  forecast.set_hosts_unpatched(for_each_run(&Tally::hosts_unpatched));
  *forecast.mutable_moves_per_guest() = spread_of(moves);
  *forecast.mutable_stall_s() = spread_of(all(&Tally::stall_s));
  *forecast.mutable_calm_stall_s() = spread_of(all(&Tally::calm_stall_s));
  *forecast.mutable_split_s() = spread_of(all(&Tally::split_s));
  forecast.set_split_guest_hours(sum(all(&Tally::split_s)) / 3600 / runs);
  forecast.set_bytes_moved(for_each_run(&Tally::bytes));
  const auto percent_of_moves = [&](uint32_t Tally::* count) {
    return 100 * for_each_run(count) * runs / std::max(sum(moves), 1.0);
  };
  forecast.set_cross_rack_percent(percent_of_moves(&Tally::cross_rack_moves));
  forecast.set_whole_percent(percent_of_moves(&Tally::whole_moves));
  forecast.set_switch_reboots(static_cast<double>(frozen.size()) / runs);
  forecast.set_frozen_by_reboots(sum(frozen) / runs);
  forecast.set_most_frozen_by_one(spread_of(frozen).max());
  forecast.set_flaps(for_each_run(&Tally::flaps));
  forecast.set_pauses(for_each_run(&Tally::pauses));
}

Result<Forecast> simulate(const Inventory& inventory, const OnProgress& on_progress) {
  const Result<Figures> figures = Figures::of(inventory);
  if (!figures) return fail(figures.error());
  const uint32_t runs = std::max(inventory.runs(), 1u);
  Forecast forecast;
  std::vector<Tally> tallies;
  std::vector<double> hours(runs);
  for (uint32_t run = 0; run < runs; ++run) {
    std::mt19937_64 random(inventory.seed() + run);
    const Result<std::vector<CellLayout>> cells = lay_out_cells(inventory, random);
    if (!cells) return fail(cells.error());
    uint32_t hosts = 0, guests = 0;
    for (const CellLayout& cell : *cells) hosts += cell.hosts.size();
    const auto on_share_done = [&](double share) {
      on_progress({inventory.spare_hosts(), (run + share) / runs});
    };
    std::vector<Tally> of_run = roll_fleet(*cells, inventory, *figures, random(), on_share_done);
    const uint32_t in_flight = peak_of(of_run, &Tally::in_flight);
    const uint32_t hosts_down = peak_of(of_run, &Tally::hosts_down);
    for (Tally& tally : of_run) {
      guests += tally.moves.size();
      hours[run] = std::max(hours[run], to_seconds(tally.length) / 3600);
      tallies.push_back(std::move(tally));
    }
    forecast.set_hosts(hosts);
    forecast.set_guests(guests);
    forecast.set_peak_in_flight(std::max(forecast.peak_in_flight(), in_flight));
    forecast.set_peak_hosts_down(std::max(forecast.peak_hosts_down(), hosts_down));
  }
  describe(tallies, runs, forecast);
  *forecast.mutable_hours() = spread_of(std::move(hours));
  const double window = inventory.window_hours();
  forecast.set_fits(forecast.hosts_unpatched() == 0 &&
                    (window == 0 || forecast.hours().max() <= window));
  return forecast;
}

// Finds the fewest spare hosts with which the job fits, by doubling and then by bisection.
uint32_t spares_needed(Inventory inventory, uint32_t most, const OnProgress& on_progress) {
  const auto fits_with = [&](uint32_t spares) {
    inventory.set_spare_hosts(spares);
    return simulate(inventory, on_progress)->fits();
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

Result<Forecast> predict(Inventory inventory, const OnProgress& on_progress) {
  if (!inventory.has_canary_hosts()) inventory.set_canary_hosts(fleet::kDefaultCanaryHosts);
  if (!inventory.has_soak_s() && inventory.canary_hosts() > 0)
    inventory.set_soak_s(fleet::kDefaultSoakS);
  if (!inventory.has_patch_deadline_s()) {
    inventory.set_patch_deadline_s(fleet::kDefaultPatchDeadlineS);
  }
  if (!inventory.has_patch_time_limit_s()) {
    inventory.set_patch_time_limit_s(fleet::kDefaultPatchTimeLimitS);
  }
  if (!inventory.has_whole_handover_ms()) {
    inventory.set_whole_handover_ms(fleet::kDefaultWholeHandoverMs);
  }
  if (const Result<> checked = check(inventory); !checked) return fail(checked.error());
  if (const Result<> read = read_listed_fleet(inventory); !read) return fail(read.error());
  add_fleet_ceiling(inventory);
  Result<Forecast> forecast = simulate(inventory, on_progress);
  if (!forecast) return forecast;
  forecast->set_obstacle(find_obstacle(inventory));
  if (std::ranges::any_of(inventory.vms(), &api::Vm::has_machine)) {
    forecast->set_caveat(
        "This counts no room on NUMA nodes or in pools of huge pages. A dry run does.");
  }
  if (forecast->fits()) {
    forecast->set_fits(forecast->obstacle().empty());
    return forecast;
  }

  // More spares than a cell has hosts can't help.
  std::mt19937_64 random(inventory.seed());
  size_t largest = 0;
  for (const auto cells = lay_out_cells(inventory, random); const CellLayout& cell : *cells) {
    largest = std::max(largest, cell.hosts.size() - inventory.spare_hosts());
  }
  forecast->set_spare_hosts_needed(spares_needed(inventory, largest, on_progress));
  return forecast;
}

}  // namespace ferry::forecast
