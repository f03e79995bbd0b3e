#include "core/fleet/timing/speeds.h"

namespace ferry::fleet {
namespace {

constexpr double kClearlyQuicker = 1.5;

void add(timing::Link& link, const Host& peer, double bytes, double seconds, double carried) {
  link.set_bytes(link.bytes() + bytes);
  link.set_seconds(link.seconds() + seconds);
  link.set_best_bytes_per_s(std::max(link.best_bytes_per_s(), carried));
  if (link.first_peer().empty()) link.set_first_peer(peer.name());
  if (link.first_peer() != peer.name()) link.set_has_other_peers(true);
}

}  // namespace

// A cut is noticed late, so the time before a pause counts as copying. And a cap that only this
// guest has is no fault of its hosts.
void weigh_speed(const Job& job, const Migration& move, timing::Link& sends,
                 timing::Link& receives) {
  const api::Migration& figures = move.progress->figures;
  const double bytes = figures.bytes_sent();
  if (bytes <= 0 || figures.copying_s() <= 0 || figures.pauses() > 0 ||
      move.spec.bandwidth_mbit() != job.request().bandwidth_mbit()) {
    return;
  }
  // The source has timed the copying. The leader's coarser clock only says how it was shared.
  const MoveClock& clock = *move.clock;
  const auto own_s = [&](double share_s) {
    return figures.copying_s() * (share_s > 0 ? share_s / clock.sending_s : 1);
  };
  add(sends, *move.destination, bytes, own_s(clock.alone_s), bytes / own_s(clock.of_source_s));
  add(receives, *move.source, bytes, own_s(clock.alone_s), bytes / own_s(clock.of_destination_s));
}

double speed_of(const timing::Link& link) {
  return link.seconds() > 0 ? std::max(link.bytes() / link.seconds(), link.best_bytes_per_s()) : 0;
}

bool only_shows_its_peer(const timing::Link& link, const timing::Link& of_first_peer) {
  return !link.has_other_peers() && of_first_peer.has_other_peers() &&
         speed_of(of_first_peer) < kClearlyQuicker * speed_of(link);
}

}  // namespace ferry::fleet
