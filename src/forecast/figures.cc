#include "forecast/figures.h"

#include <cmath>

namespace ferry::forecast {
namespace {

// Two orders and their reports, and starting the empty guest.
constexpr Duration kLeastPrepareTime = 100ms;

}  // namespace

Result<Figures> Figures::of(const Inventory& given) {
  Figures figures;
  if (given.has_link_efficiency()) figures.link_efficiency = given.link_efficiency();
  if (given.has_prepare_s_per_gib()) figures.prepare_s_per_gib = given.prepare_s_per_gib();
  if (given.has_fault_us()) figures.fault_us = given.fault_us();
  if (given.has_accesses_per_s()) figures.accesses_per_s = given.accesses_per_s();
  if (given.has_cold_percent()) figures.cold_percent = given.cold_percent();
  if (given.has_rewritten_mib_per_s()) figures.rewritten_mib_per_s = given.rewritten_mib_per_s();

  if (!(figures.link_efficiency >= 0.01 && figures.link_efficiency <= 1)) {
    return fail("link_efficiency is from 0.01 to 1");
  }
  if (!(figures.cold_percent >= 0 && figures.cold_percent <= 100)) {
    return fail("cold_percent is from 0 to 100");
  }
  if (!(figures.prepare_s_per_gib >= 0 && figures.prepare_s_per_gib <= 100)) {
    return fail("prepare_s_per_gib is from 0 to 100");
  }
  for (const double value :
       {figures.fault_us, figures.accesses_per_s, figures.rewritten_mib_per_s}) {
    if (!(value >= 0 && std::isfinite(value))) return fail("times and rates can't be negative");
  }
  return figures;
}

Duration Figures::prepare_time(double bytes) const {
  return kLeastPrepareTime + from_seconds(bytes / kGiB * prepare_s_per_gib);
}

// At first a vCPU waits `load` seconds for each that it runs, and that falls evenly to nothing as
// the pages arrive. This is the mean of x / (1 + x) from 0 to `load`. Post-copy fetches the busy
// pages first, so only the cold accesses fault; after a warm pass the busy pages are the stale
// ones.
double Figures::blocked_share(api::Mode mode) const {
  const double faulting = mode == api::warm ? 1 : cold_percent / 100;
  const double load = accesses_per_s * faulting * fault_us / 1e6;
  return load > 0 ? 1 - std::log1p(load) / load : 0;
}

// Writes fall at random, and a page is exposed to them for the rest of the pass after its copy.
double Figures::stale_share(double bytes, Duration pass) const {
  const double writes_a_page = rewritten_mib_per_s * kMiB * to_seconds(pass) / bytes;
  return writes_a_page > 0 ? 1 + std::expm1(-writes_a_page) / writes_a_page : 0;
}

}  // namespace ferry::forecast
