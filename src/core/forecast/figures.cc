#include "core/forecast/figures.h"

#include <cmath>

#include "core/migration/handover_rule.h"

namespace ferry::forecast {
namespace {

// Preparing a move takes two orders, their two reports, and the start of the empty guest.
constexpr Duration kLeastPrepareTime = 100ms;
constexpr uint32_t kUsualLinkMbit = 10'000;
constexpr double kBlackoutS = 0.001;
constexpr double kDirtySyncSPerGib = 0.001;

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

double Figures::blackout_s(double bytes, api::Mode mode) {
  return kBlackoutS + (mode == api::hybrid ? kDirtySyncSPerGib * bytes / kGiB : 0);
}

// At the handover a vCPU waits `load` seconds for each second that it runs. That ratio x falls
// evenly to 0 as the pages arrive, so the blocked share is the mean of x / (1 + x) from 0 to
// `load`. Post-copy fetches the working set first, so only accesses outside it fault. After
// pre-copy, though, the working set is exactly what is stale.
double Figures::blocked_share(api::Mode mode) const {
  const double faulting = mode == api::hybrid ? 1 : cold_percent / 100;
  const double load = accesses_per_s * faulting * fault_us / 1e6;
  return load > 0 ? 1 - std::log1p(load) / load : 0;
}

// Writes hit random pages. A page goes stale if it is written between its copy and the pass's end.
double Figures::stale_share(double bytes, Duration pass) const {
  const double writes_a_page = rewritten_mib_per_s * kMiB * to_seconds(pass) / bytes;
  return writes_a_page > 0 ? 1 + std::expm1(-writes_a_page) / writes_a_page : 0;
}

Figures::LaterPasses Figures::later_passes(double bytes, Duration pass) const {
  const double writes_a_page = rewritten_mib_per_s * kMiB * to_seconds(pass) / bytes;
  LaterPasses passes{.left = stale_share(bytes, pass)};
  using Rule = migration::HandoverRule;
  for (double before = Rule::kLevelOfFirstPass;
       passes.left * bytes > migration::kFewDirtyPages * kPageBytes &&
       passes.recopied + passes.left <= Rule::kMostRecopied &&
       Rule::gains(passes.left / before, passes.left * pass <= Rule::kBriefRest);) {
    before = passes.left;
    // A sweep copies what it finds at once, so it never leaves more than there was.
    passes = {passes.recopied + before, std::min(-std::expm1(-writes_a_page * before), before)};
  }
  return passes;
}

bool Figures::goes_whole(double left_bytes, double bytes_per_s, Duration whole_handover) {
  return whole_handover > 0s && left_bytes <= bytes_per_s * to_seconds(whole_handover);
}

api::Plan::Forecast Figures::forecast(const api::Plan& plan, api::Mode mode,
                                      Duration whole_handover) const {
  api::Plan::Forecast sum;
  sum.set_mode(mode);
  const double moves = plan.moves_size();
  for (const api::Plan::Move& move : plan.moves()) {
    const api::Mode its_mode = move.why_not_hybrid().empty() ? mode : api::postcopy;
    const bool hybrid = its_mode == api::hybrid;
    const double bytes = std::max<double>(move.memory_mib(), 1) * kMiB;
    const double speed = bytes_per_s(move.mbit() ? move.mbit() : kUsualLinkMbit);
    const double pass_s = bytes / speed;
    const LaterPasses later = later_passes(bytes, from_seconds(pass_s));
    const double passes = hybrid ? 1 + later.recopied + later.left : 1;
    const double blackout_s = Figures::blackout_s(bytes, its_mode);
    const double rest_s = pass_s * (hybrid ? later.left : 1);
    const bool is_whole = hybrid && goes_whole(later.left * bytes, speed, whole_handover);
    const double split_s = is_whole ? 0 : blackout_s + rest_s;
    const double stall_s = blackout_s + rest_s * (is_whole ? 1 : blocked_share(its_mode));
    const double disk_bytes = static_cast<double>(move.disk_mib()) * kMiB;
    const double move_s = disk_bytes / speed + pass_s * passes + blackout_s;
    sum.set_bytes_sent(sum.bytes_sent() + std::round(bytes * passes) + disk_bytes);
    sum.set_mean_move_s(sum.mean_move_s() + move_s / moves);
    sum.set_mean_split_s(sum.mean_split_s() + split_s / moves);
    sum.set_mean_stall_s(sum.mean_stall_s() + stall_s / moves);
  }
  return sum;
}

}  // namespace ferry::forecast
