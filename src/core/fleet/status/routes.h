// Which way a migration's pages go: the source's addresses, and shares of the fallback network.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "wire/control.pb.h"

namespace ferry::fleet {

// By its destination's report, a move has made no progress for long enough to tell an operator.
constexpr uint64_t kStuckMs = 3000;
inline bool is_stuck(const wire::MigrationReport& report) {
  return report.stuck_for_ms() >= kStuckMs;
}

// Writes into a new migration's spec where its destination can dial.
void set_addresses(wire::MigrationSpec& spec, const wire::Report& source,
                   const wire::Report& destination);

// What each destination host should be told, given the latest report of every host. It goes by the
// reports alone, since a side that is refusing or finishing must find its source even after the
// leader has ended the migration. The moves on the fallback network get equal shares of each cap
// that they fall under: those of their two hosts and, if they leave their rack, those of both
// racks. `add_to` is given each route, with the destination's report of that move.
using Routes = std::map<std::string, std::vector<wire::Orders::Route>, std::less<>>;
using AddToRoute = std::function<void(wire::Orders::Route&, const wire::MigrationReport&)>;
Routes plan_routes(const std::vector<const wire::Report*>& hosts, const AddToRoute& add_to = {});

// Whether a move that has not committed is better tried elsewhere than waited for, by its
// destination's report. A cut may heal at any moment, but these are known obstacles.
bool is_barred(const wire::MigrationReport& report);

// The destination is at the last of its order's forwarders, or beyond, since the others were slow.
bool only_trickles(const wire::MigrationReport& report);

}  // namespace ferry::fleet
