#include "core/fleet/status/routes.h"

#include <algorithm>
#include <unordered_map>

#include "core/transport/path.h"

namespace ferry::fleet {
namespace {

// A destination side, with the reports of its two hosts.
struct Move {
  const wire::Report& source;
  const wire::Report& destination;
  const wire::MigrationReport& report;
};

// One direction of a host's link or a rack's uplink.
struct Link {
  bool is_uplink;
  bool outward;
  std::string_view name;

  auto operator<=>(const Link&) const = default;
};

// Each with its cap, in Mbit/s. A host speaks only for the moves that it is party to.
std::vector<std::pair<Link, uint32_t>> links_of(const Move& move) {
  std::vector<std::pair<Link, uint32_t>> links;
  for (const wire::Report* host : {&move.source, &move.destination}) {
    const bool outward = host == &move.source;
    links.push_back({{false, outward, host->host()}, host->fallback_bulk_mbit()});
    if (move.source.rack() == move.destination.rack()) continue;
    links.push_back({{true, outward, host->rack()}, host->fallback_rack_bulk_mbit()});
  }
  return links;
}

std::string fallback_address(const wire::Report& source, const wire::Report& destination) {
  return destination.fallback_address().empty() ? "" : source.fallback_address();
}

// A stuck move is sent the addresses even if they are those of its spec, since it may have been
// sent others in between.
bool needs_route(const Move& move) {
  const wire::MigrationSpec& spec = move.report.spec();
  return move.report.fallback() || move.report.stuck_for_ms() > 0 || only_trickles(move.report) ||
         move.source.address() != spec.source_address() ||
         fallback_address(move.source, move.destination) != spec.source_fallback_address();
}

// The source must list it too, or one host could invent moves to take the others' shares.
bool takes_a_share(const Move& move) {
  return move.report.fallback() && std::ranges::any_of(move.source.migrations(), [&](auto& side) {
           return side.spec().id() == move.report.spec().id();
         });
}

std::vector<Move> moves_to_route(const std::vector<const wire::Report*>& hosts) {
  std::unordered_map<std::string_view, const wire::Report*> by_name;
  for (const wire::Report* host : hosts) by_name[host->host()] = host;
  std::vector<Move> moves;
  for (const wire::Report* host : hosts) {
    const auto consider = [&](const wire::MigrationReport& side) {
      const auto source = by_name.find(side.spec().source());
      if (side.role() != wire::DESTINATION || source == by_name.end()) return;
      const Move move{*source->second, *host, side};
      // Any other boot would answer that the image is gone, even if it is only a clone of the
      // source.
      if (move.source.incarnation() != side.spec().source_incarnation()) return;
      if (!move.source.address().empty() && needs_route(move)) moves.push_back(move);
    };
    std::ranges::for_each(host->migrations(), consider);
    std::ranges::for_each(host->orphans(), consider);
  }
  return moves;
}

}  // namespace

void set_addresses(wire::MigrationSpec& spec, const wire::Report& source,
                   const wire::Report& destination) {
  spec.set_source_address(source.address());
  spec.set_source_mac_address(source.mac_address());
  spec.set_source_fallback_address(fallback_address(source, destination));
}

Routes plan_routes(const std::vector<const wire::Report*>& hosts, const AddToRoute& add_to) {
  const std::vector<Move> moves = moves_to_route(hosts);
  std::map<Link, uint32_t> sharers;
  for (const Move& move : moves) {
    if (!takes_a_share(move)) continue;
    for (const auto& [link, cap] : links_of(move)) ++sharers[link];
  }

  Routes routes;
  for (const Move& move : moves) {
    wire::Orders::Route& route = routes[move.destination.host()].emplace_back();
    route.set_migration(move.report.spec().id());
    route.set_source_address(move.source.address());
    route.set_source_fallback_address(fallback_address(move.source, move.destination));
    if (add_to) add_to(route, move.report);
    if (!takes_a_share(move)) continue;
    uint32_t share = UINT32_MAX;
    for (const auto& [link, cap] : links_of(move)) share = std::min(share, cap / sharers[link]);
    route.set_fallback_bulk_mbit(std::max(share, 1U));
  }
  return routes;
}

bool only_trickles(const wire::MigrationReport& report) {
  return report.trickles() >= transport::kMostForwarders - 1;
}

bool is_barred(const wire::MigrationReport& report) {
  if (!is_stuck(report)) return false;
  // Small segments may have won by luck, as an outage or an overload ended. Only the time since
  // then shows that full ones don't pass.
  if (report.small_segments() && report.on_path_for_ms() >= kStuckMs) return true;
  // What a hybrid move has copied is worth keeping through a switch's reboot.
  return report.fallback() && report.data_pages_arrived() == 0 &&
         !report.spec().start_over_fallback();
}

}  // namespace ferry::fleet
