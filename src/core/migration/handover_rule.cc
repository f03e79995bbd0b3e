#include "core/migration/handover_rule.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace ferry::migration {
namespace {

// The seconds that a second of waiting must save the guest.
constexpr double kPrice = 0.05;
constexpr double kPriceWithFaults = 0.2;

constexpr Duration kWindow = 500ms;  // a shorter time shows a burst or a hiccup, and not a rate
constexpr uint64_t kLeastWindowPages = 1024;  // and so do fewer pages
constexpr double kLeastShareOfUsualRate = 0.6;
constexpr int kRoundTripsBetweenPasses = 3;
// One outage shows no habit. It may be the first of a flap, but a switch seldom reboots twice.
constexpr Duration kLongestFirstOutage = 4s;
constexpr Duration kTimeToHandOver = 5s;

double price(bool costs_faults) { return costs_faults ? kPriceWithFaults : kPrice; }

// Writes come by chance, so two rests of 100 pages may well differ by 20 with no gain at all.
bool gain_is_chance(const HandoverRule::Outcome& outcome) {
  return outcome.share_left > 1 - 2 / std::sqrt(static_cast<double>(outcome.rest));
}

bool recopies_at_most(double times_data, const HandoverRule::Outcome& outcome) {
  return static_cast<double>(outcome.recopied + outcome.rest) <=
         times_data * static_cast<double>(outcome.data);
}

}  // namespace

bool HandoverRule::gains(double share_left, bool costs_faults) {
  return share_left <= 1 - price(costs_faults);
}

void HandoverRule::observe(const Link& link) {
  if (link_.is_idle) {
    pass_.idle += link.now - link_.now;
    if (!link.is_idle) pass_.idle += kRoundTripsBetweenPasses * link.round_trip;
  }
  if (link_.is_congested) pass_.congested += link.now - link_.now;
  link_ = link;
}

bool HandoverRule::pass_was_hindered() const {
  return pass_.was_hindered || (pass_.congested > 0ns && 2 * pass_.congested >= pass_time());
}

void HandoverRule::on_sent(uint64_t pages, Time now) {
  if (!pass_.began_at) pass_.began_at = now;
  pass_.pages += pages;
  if (window_pages_ >= kLeastWindowPages && now - window_began_at_ >= kWindow) {
    const double rate = static_cast<double>(window_pages_) / to_seconds(now - window_began_at_);
    usual_pages_per_s_ = std::max(usual_pages_per_s_, rate);
    const bool is_slow = rate < kLeastShareOfUsualRate * usual_pages_per_s_;
    pass_.recoveries += std::exchange(last_window_was_slow_, is_slow) && !is_slow;
    window_pages_ = 0;
  }
  if (window_pages_ == 0) window_began_at_ = now;
  window_pages_ += pages;
}

// A short break does not make a long one forgotten, unless that is long ago.
void HandoverRule::on_outage(Time since, Time now) {
  Duration length = now - since;
  length = outage_ ? std::max(length, outage_->length - (since - outage_->ended_at))
                   : std::min(length, kLongestFirstOutage);
  outage_ = {length, now};
}

void HandoverRule::hand_over_by(Time deadline, bool is_urgent) {
  deadline_ = deadline;
  is_urgent_ = is_urgent;
}

void HandoverRule::begin_pass(Verdict why, const Outcome& outcome) {
  if (pass_.awaits_path) awaited_ += pass_time();
  last_pass_wavered_ = pass_wavered();
  const bool awaits_path = why == Verdict::kAwaitsPath;
  pass_ = {.began_at = link_.now,
           .awaits_path = awaits_path,
           .may_be_cut = why != Verdict::kHandOver && !is_brief(outcome.rest),
           .is_patient = awaits_path || !recopies_at_most(kMostRecopiedInAHurry, outcome)};
}

// A pass that has lasted for some time is taken to last as long again. The first is never cut,
// since most of its guest would then follow by post-copy, long after the deadline.
bool HandoverRule::cuts_pass_short() const {
  if (!pass_.may_be_cut) return false;
  return (is_urgent_ && pass_.is_patient) ||
         link_.now + std::min(pass_time(), kTimeToHandOver) >= deadline_;
}

double HandoverRule::seconds_to_send(uint64_t pages) const {
  return link_.pages_per_s > 0 ? static_cast<double>(pages) / link_.pages_per_s : 0;
}

uint64_t HandoverRule::idle_pages() const {
  return saturated<uint64_t>(link_.pages_per_s * to_seconds(pass_.idle));
}

// A rate that comes and goes in pass after pass, as beside other tenants' bursts, is the usual one.
bool HandoverRule::pass_was_slow() const {
  if (pass_wavered() && last_pass_wavered_) return false;
  const Duration busy = pass_time() - pass_.idle;
  return busy >= kWindow && static_cast<double>(pass_.pages) <
                                kLeastShareOfUsualRate * usual_pages_per_s_ * to_seconds(busy);
}

bool HandoverRule::path_is_poor() const {
  return pass_was_hindered() || pass_was_slow() ||
         link_.pages_per_s < kLeastShareOfUsualRate * usual_pages_per_s_;
}

// The next pass may take longer than the last.
bool HandoverRule::is_in_a_hurry() const {
  return is_urgent_ || link_.now + 2 * pass_time() + kTimeToHandOver >= deadline_;
}

bool HandoverRule::is_within_bound(const Outcome& outcome) const {
  return recopies_at_most(is_in_a_hurry() ? kMostRecopiedInAHurry : kMostRecopied, outcome) &&
         link_.now + from_seconds(seconds_to_send(outcome.rest)) < deadline_;
}

// The rate errs on the high side, and a rest may grow before the stop, so it must fit twice.
bool HandoverRule::is_brief(uint64_t rest) const {
  return 2 * rest <= link_.pages_that_fit ||
         static_cast<double>(2 * rest) <= link_.pages_per_s * to_seconds(kBriefRest);
}

bool HandoverRule::awaits_path(const Outcome& outcome) const {
  if (is_in_a_hurry() || !is_within_bound(outcome)) return false;
  // The whole move is at stake then, however little the guest would lose.
  if (outcome.rest > link_.pages_within_limit && path_is_poor()) return true;
  const bool is_brief = this->is_brief(outcome.rest);
  const double least_saved = price(is_brief || outcome.costs_faults);
  const double rest_s = seconds_to_send(outcome.rest);
  double risk_s = 0;
  bool is_unsettled = false;
  if (outage_ && !is_brief) {
    const double calm_s = to_seconds(std::max<Duration>(link_.now - outage_->ended_at, 1ms));
    risk_s = std::min(rest_s / calm_s, 1.0) * to_seconds(outage_->length);
    is_unsettled = risk_s / calm_s > least_saved;
  }
  const Duration awaited = awaited_ + (pass_.awaits_path ? pass_time() : 0ns);
  if (is_unsettled || pass_was_slow()) return rest_s + risk_s >= least_saved * to_seconds(awaited);
  // A hindrance that slows no pass below the usual rate may be the path's usual state. So it is
  // awaited for no longer than the split would last.
  return pass_was_hindered() && rest_s >= to_seconds(awaited);
}

HandoverRule::Verdict HandoverRule::judge(const Outcome& outcome) const {
  if (outcome.rest <= kFewDirtyPages || !is_within_bound(outcome)) return Verdict::kHandOver;
  const bool is_brief = this->is_brief(outcome.rest);
  if (gains(outcome.share_left, outcome.costs_faults || is_brief) &&
      (is_brief || !gain_is_chance(outcome))) {
    return Verdict::kGains;
  }
  return awaits_path(outcome) ? Verdict::kAwaitsPath : Verdict::kHandOver;
}

}  // namespace ferry::migration
