#include "core/fleet/roll_policy.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <span>

namespace ferry::fleet {
namespace {

using Canary = api::Canary;
using Request = api::JobRequest;

constexpr size_t kNamesShown = 3;
// Once the canaries have passed, each host that is patched lets this many be under way.
constexpr uint32_t kGrowth = 2;

std::string some_of(const std::vector<std::string>& names, std::string_view between) {
  const size_t shown = std::min(names.size(), kNamesShown);
  return fmt::format("{}{}", fmt::join(std::span(names).first(shown), between),
                     shown < names.size() ? fmt::format(" and {} more", names.size() - shown) : "");
}

std::string utc(double unix_s) {
  return fmt::format("{:%Y-%m-%d %H:%M:%S} UTC", fmt::gmtime(static_cast<std::time_t>(unix_s)));
}

uint32_t less(uint32_t a, uint32_t b) { return a - std::min(a, b); }

}  // namespace

void add_default_limits(Request& request) {
  if (request.kind() == Request::migrate) return;
  if (!request.has_must_fit()) request.set_must_fit(true);
  if (request.kind() != Request::rolling) return;
  if (!request.has_canary_hosts()) request.set_canary_hosts(1);
  if (!request.has_soak_s() && request.canary_hosts() > 0) request.set_soak_s(600);
  if (!request.has_patch_deadline_s()) request.set_patch_deadline_s(3600);
  if (!request.has_max_lost_guests()) request.set_max_lost_guests(0);
  if (!request.has_max_failed_patches()) request.set_max_failed_patches(0);
  if (!request.has_max_failed_moves()) request.set_max_failed_moves(20);
  if (!request.has_max_host_failures()) request.set_max_host_failures(3);
}

std::string why_too_early(const Request& request, double unix_s) {
  return unix_s < request.not_before() ? "its window opens at " + utc(request.not_before()) : "";
}

std::string why_halt(const Request& request, const Harm& harm, double unix_s) {
  if (request.has_max_lost_guests() && harm.lost_guests.size() > request.max_lost_guests()) {
    return "guests were lost: " + some_of(harm.lost_guests, ", ");
  }
  if (harm.failed_hosts.size() > request.max_failed_patches()) {
    return "hosts failed: " + some_of(harm.failed_hosts, "; ");
  }
  if (request.has_max_failed_moves() && harm.failed_moves > request.max_failed_moves()) {
    return "moves keep failing, lastly because " + harm.last_move_failure;
  }
  if (request.not_after() > 0 && unix_s >= request.not_after()) {
    return "its window closed at " + utc(request.not_after());
  }
  return "";
}

Canary::State Canaries::step(const Request& request, const RollCounts& counts, Time now) {
  const bool too_few = counts.canaries < request.canary_hosts() && counts.waiting > 0;
  if (too_few || counts.canaries == 0 || counts.canaries_healthy < counts.canaries) {
    soaking_since_.reset();
    return Canary::patching;
  }
  if (request.soak_s() > 0 && counts.canaries_loaded < counts.canaries &&
      counts.has_guests_to_try) {
    soaking_since_.reset();
    return Canary::loading;
  }
  if (!soaking_since_) soaking_since_ = now;
  return soak_left(request, now) > 0s ? Canary::soaking : Canary::passed;
}

Duration Canaries::soak_left(const Request& request, Time now) const {
  const Duration soak = std::chrono::seconds(request.soak_s());
  return std::max<Duration>(soak - (now - soaking_since_.value_or(now)), 0s);
}

Allowance allowance_for(const Request& request, Canary::State state, const RollCounts& counts) {
  if (request.canary_hosts() == 0) return {};
  switch (state) {
    case Canary::passed:
      return {.hosts_to_begin = less(std::max(1U, kGrowth * counts.patched), counts.under_way)};
    case Canary::patching:
      return {.hosts_to_begin = less(request.canary_hosts(), counts.canaries),
              .only_canaries_go_down = true};
    default:
      return {.hosts_to_begin = 0, .only_canaries_go_down = true, .feeding_canaries = true};
  }
}

double share_of_full_width(uint32_t patched, double widest) {
  return std::min(1.0, std::max(1U, kGrowth * patched) / widest);
}

double waves_lost_to_widening(uint32_t patched, double widest) {
  double lost = 0;
  for (; share_of_full_width(patched, widest) < 1; patched += std::max(1U, kGrowth * patched)) {
    lost += 1 - share_of_full_width(patched, widest);
  }
  return lost;
}

void Strikes::note_failure(const std::string& host, const std::string& cause) {
  hosts_[host].causes.insert(cause);
}

void Strikes::note_arrival(const std::string& host) {
  if (const auto found = hosts_.find(host); found != hosts_.end()) found->second.causes.clear();
}

void Strikes::note_death(const std::string& host, const std::string& vm) {
  hosts_[host].dead.insert(vm);
}

std::string Strikes::take_verdict(const std::string& host, uint32_t limit) {
  const auto found = hosts_.find(host);
  if (limit == 0 || found == hosts_.end()) return "";
  const size_t dead = found->second.dead.size();
  const size_t failed = found->second.causes.size();
  if (std::max(dead, failed) < limit) return "";
  hosts_.erase(found);
  return dead >= limit ? fmt::format("{} guests died on it", dead)
                       : fmt::format("{} moves to it failed in a row", failed);
}

}  // namespace ferry::fleet
