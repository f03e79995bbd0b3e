// The destination's paths: noticing that the channel is stuck, and moving it to a path that works.
#include "core/migration/destination.h"
#include "core/transport/forwarding.h"

namespace ferry::migration {
namespace {

using transport::PathFinder;
using transport::Pinger;

// What a move on the fallback network may use until the leader has given it a share of the caps.
constexpr uint32_t kUngrantedFallbackMbit = 1;

Effect to_effect(const auto& effect) { return effect; }

Effect to_effect(const PathFinder::PingProbe& wanted) {
  Send send{.lane = wanted.probe};
  *send.message.mutable_ping() = wanted.ping;
  return send;
}

}  // namespace

bool Destination::wants(LaneId lane) const {
  return !ended() && (is_current(lane) || finder_.wants(lane));
}

wire::Orders::Route Destination::route() const {
  wire::Orders::Route route = finder_.route();
  route.set_migration(spec().id());
  return route;
}

void Destination::recall_route(const wire::Orders::Route& route) {
  finder_.set_addresses(route.source_address(), route.source_fallback_address());
  finder_.set_forwarders(route.forwarders());
}

void Destination::on_route(const wire::Orders::Route& route, Time now) {
  const std::string dialled = finder_.endpoint(finder_.path()).address;
  recall_route(route);
  if (finder_.endpoint(finder_.path()).address != dialled) {
    note("source_moved", {{"address", printable(finder_.endpoint(finder_.path()).address)}});
    if (!has_lane(kUrgentLane)) close_channel("the source's address changed", now);
  }
  if (path().fallback && route.fallback_bulk_mbit() != 0) {
    puller_.window().limit(route.fallback_bulk_mbit(), now);
  }
}

void Destination::on_bytes(LaneId lane, Time now) {
  Side::on_bytes(lane, now);
  if (is_current(lane)) finder_.on_heard(lane.index, now);
}

void Destination::on_lane_failed(LaneId lane, std::string_view reason, Time now) {
  if (lane.is_probe()) return finder_.on_probe_failed(lane, now);
  if (is_current(lane) && !has_lane(kUrgentLane)) finder_.on_dial_failed();
  Side::on_lane_failed(lane, reason, now);
}

Pinger::Awaited Destination::awaited(Time now) const {
  const auto* agreed = std::get_if<Agreed>(&channel_);
  if (puller_.pages_in_flight(kUrgentLane) > 0) return Pinger::Awaited::kFault;
  if (awaits_bulk()) return Pinger::Awaited::kBulk;
  // Promise 4: after the whole of an overworked host's patience, a handshake would come too late.
  if (patience().is_only_overworked(now) && misses_heartbeats(now)) {
    return Pinger::Awaited::kMessage;
  }
  // Before the source says to proceed, it may be waiting for its turn, and owes us nothing.
  const bool owed =
      agreed == nullptr || map_ || !has_all_lanes() || !pinger_.proved() ||
      (disks_ && disks_->awaits_storage()) ||
      (phase() == DestinationPhase::kPrepared ? agreed->said_ready && !loading()
                                              : phase() != DestinationPhase::kStarted);
  return owed ? Pinger::Awaited::kMessage : Pinger::Awaited::kNothing;
}

bool Destination::has_all_lanes() const {
  for (uint32_t lane = 0; lane < lanes_; ++lane) {
    if (!has_lane(lane)) return false;
  }
  return true;
}

// A probe has done better than the channel, which is fenced. The next epoch starts on the probe.
void Destination::give_way(Time now) {
  const PathFinder::Channel channel{
      has_lane(kUrgentLane),
      is_congested(now),
      phase() != DestinationPhase::kPrepared || record_.may_be_committed,
      pinger_.round_trip(),
      is_barred(),
      puller_.window().is_starved(),
      patience().is_overworked(now),
      patience().is_only_overworked(now),
      pulls_final_pages() ? gate_.held().missing() : 0,
      std::holds_alternative<Down>(channel_)};
  for (const PathFinder::Effect& effect : finder_.poll(channel, now)) {
    emit(std::visit([](const auto& wanted) { return to_effect(wanted); }, effect));
  }
  const std::optional<PathFinder::Choice> choice = finder_.choice(now);
  if (!choice || (choice->planned && !gate_.idle())) return;
  choice->planned ? retire_channel(now) : close_channel("a new connection answered first", now);
  channel_ = Down{now};
}

void Destination::take_probe(const PathFinder::Choice& choice, Time now) {
  wire::Hello origin;
  origin.set_planned(choice.planned);
  origin.set_rerouted(choice.path == path() && !is_congested(now));
  finder_.take(choice, now);
  pinger_.set_padding(choice.padding);
  if (choice.path != path()) {
    if (choice.path.fallback != path().fallback) {
      puller_.window().limit(choice.path.fallback ? kUngrantedFallbackMbit : 0, now);
    }
    set_path(choice.path, finder_.endpoint(choice.path).forwarder());
    path_taken_at_ = now;
    lanes_ = choice.path.is_forwarded() ? transport::kForwardedLanes : direct_lanes_;
  }
  emit(PromoteProbe{choice.probe, {epoch(), kUrgentLane}});
  say_hello(kUrgentLane, std::move(origin), now);
}

void Destination::watch_progress(Time now) {
  const Pinger::Awaited owed = awaited(now);
  pinger_.set_congested(is_congested(now));
  pinger_.set_starved(puller_.window().is_starved() && installed_at_);  // a first page comes soon
  if (has_lane(kUrgentLane) && !puller_.installs_urgent_answer()) {
    if (auto ping = pinger_.poll(owed, finder_.unanswered(), now)) {
      *send(kUrgentLane, now).message.mutable_ping() = std::move(*ping);
      finder_.on_asked(now);
    }
  }
  if (epoch() == Epoch(0) || (owed == Pinger::Awaited::kNothing && !is_barred())) {
    stuck_since_.reset();
    if (install_failure_.empty()) interrupted_at_.reset();
  } else if (!stuck_since_) {
    stuck_since_ = now;
  }
}

// The source won't hand the guest over on this path.
bool Destination::is_barred() const {
  return phase() == DestinationPhase::kPrepared && !pulls_final_pages() && !may_hand_over();
}

// The likely cause of a lack of progress, for an operator.
std::string Destination::obstacle(Time now) const {
  const transport::Endpoint to = finder_.endpoint(path());
  if (is_barred() && to.through) {
    return "the path between the two hosts is cut, and no move may start through a third";
  }
  if (is_barred()) {
    return path().small_segments
               ? "small packets cross the path and large ones vanish, which suggests a wrong MTU"
               : "the main network is down, and no move may start over the fallback network";
  }
  if (disks_ && disks_->awaits_storage()) return "the destination's pool of disks is slow or hung";
  if (finder_.stalls(now)) return "connections to the source open, and then nothing comes back";
  if (has_lane(kUrgentLane) && !finder_.unanswered() && last_failure().empty()) {
    return puller_.window().is_rationed()
               ? "the source's network is overloaded, so this move waits for its turn"
               : "the source answers pings, but does not send what it was asked for";
  }
  return printable("the connection to the source at " + to.address +
                   (to.through ? ", through " + to.forwarder() + "," : "") +
                   " failed: " + (last_failure().empty() ? "no answer" : last_failure()));
}

void Destination::report_delay(wire::MigrationReport& report, Time now) const {
  const bool copies_disks_first = disks_ && disks_->keeps_guest_waiting();
  if (phase() == DestinationPhase::kPrepared && !has_memory() && !copies_disks_first) {
    report.set_hindrance(reserving_ || prepared_ ? wire::RESERVATION_SLOW : wire::START_SLOW);
  }
  // A guest whose pages can't be written stands still, however many redials succeed.
  const bool cannot_install =
      phase() == DestinationPhase::kStarted && !install_failure_.empty() && interrupted_at_;
  if (cannot_install) {
    report.set_state(wire::PAUSED);
    report.set_hindrance(install_failure_.cause);
  }
  if (interrupted_at_ && (cannot_install || report.paused_for_ms() > 0)) {
    report.set_paused_for_ms(
        std::max<uint64_t>(report.paused_for_ms(), (now - *interrupted_at_) / 1ms));
  }
  const std::optional<Time> since = cannot_install ? interrupted_at_ : stuck_since_;
  if (!since || now - *since < 1s) return;
  report.set_stuck_for_ms((now - *since) / 1ms);
  report.set_on_path_for_ms((now - path_taken_at_) / 1ms);
  const bool is_cut = path().is_forwarded() && is_barred();
  report.set_connects(cannot_install || (has_lane(kUrgentLane) && !is_cut) || finder_.stalls(now));
  report.set_obstacle(cannot_install ? install_failure_.text : obstacle(now));
}

}  // namespace ferry::migration
