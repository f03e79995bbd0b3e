#include "core/fleet/status/forwarders.h"

#include <algorithm>

#include "core/fleet/status/routes.h"
#include "core/migration/record.h"
#include "core/transport/forwarding.h"
#include "core/transport/path.h"

namespace ferry::fleet {
namespace {

// Only so many hosts are compared, so that a choice costs the same in a cell of any size.
constexpr size_t kSampleSize = 24;
constexpr size_t kLongestAddress = 64;
// A move that is stuck tries each choice for this long.
constexpr uint64_t kTurnMs = 5000;

bool can_forward(const Host& host) {
  const wire::Report& report = *host.report;
  return report.forwarding_key().size() == transport::kForwardingKeyBytes &&
         host.status->reachable && !report.over_fallback() &&
         report.address().size() <= kLongestAddress;
}

// A host that is about to go down is the worst, and then one that may share the cut.
int drawbacks(const Host& host, const std::vector<std::string_view>& racks_in_use) {
  const wire::Report& report = *host.report;
  const auto sharers = static_cast<int>(std::ranges::count(racks_in_use, host.rack()));
  return (report.safe_to_reboot() ? 32 : 0) + (report.cordoned() ? 16 : 0) + 2 * sharers +
         (report.migrations().empty() ? 0 : 1);
}

}  // namespace

ForwarderChooser::ForwarderChooser(const Model& model) : model_(model) {
  for (const auto& [id, host] : model.hosts()) {
    if (can_forward(host)) able_.push_back(&host);
  }
}

ForwarderChooser::Forwarders ForwarderChooser::choose(const wire::MigrationSpec& spec,
                                                      const std::string& source_address,
                                                      uint64_t turn) const {
  // Hosts are in the order of their names, so even steps pass through many racks. Each move begins
  // elsewhere, which spreads the load.
  const size_t size = std::min(kSampleSize, able_.size());
  const size_t first = std::hash<std::string>{}(spec.id() + std::to_string(turn)) >> 1;
  std::vector<const Host*> sample;
  for (size_t step = 0; step < size; ++step) {
    const Host* host = able_[(first + step * able_.size() / size) % able_.size()];
    if (host->name() != spec.source() && host->name() != spec.destination()) sample.push_back(host);
  }
  std::vector<std::string_view> racks_in_use;
  for (const std::string& name : {spec.source(), spec.destination()}) {
    const Host* end = find(model_.hosts(), name);
    if (end && std::ranges::count(racks_in_use, end->rack()) == 0) {
      racks_in_use.push_back(end->rack());
    }
  }
  Forwarders chosen;
  while (!sample.empty() && std::cmp_less(chosen.size(), transport::kMostForwarders)) {
    // If the best hosts have been of no use, the others get their turns. The first is theirs alone.
    const auto best = std::ranges::min_element(sample, {}, [&](const Host* host) -> int64_t {
      if (turn == 1) {
        return std::ranges::count(spec.forwarders(), host->name(), &wire::Forwarder::host);
      }
      return turn > 0 ? 0 : drawbacks(*host, racks_in_use);
    });
    const Host& host = **best;
    sample.erase(best);
    racks_in_use.push_back(host.rack());
    wire::Forwarder& forwarder = *chosen.Add();
    forwarder.set_host(host.name());
    forwarder.set_address(host.report->address());
    forwarder.set_pass(transport::make_pass(host.report->forwarding_key(), spec.destination(),
                                            spec.source(), source_address));
  }
  return chosen;
}

void ForwarderChooser::name_in(wire::MigrationSpec& spec) const {
  *spec.mutable_forwarders() = choose(spec, spec.source_address(), 0);
  // They must never make an order too long to be recorded. A route can name them later.
  while (!spec.forwarders().empty() && spec.ByteSizeLong() > migration::kMaxSpecBytes) {
    spec.mutable_forwarders()->RemoveLast();
  }
}

void ForwarderChooser::name_in(wire::Orders::Route& route,
                               const wire::MigrationReport& report) const {
  const bool is_getting_nowhere = report.stuck_for_ms() > 0 && report.paused_for_ms() > 0;
  uint64_t turn = is_getting_nowhere ? report.stuck_for_ms() / kTurnMs : 0;
  if (only_trickles(report)) turn += report.trickles() + 2 - transport::kMostForwarders;
  if (turn == 0 && !is_getting_nowhere &&
      route.source_address() == report.spec().source_address()) {
    return;
  }
  *route.mutable_forwarders() = choose(report.spec(), route.source_address(), turn);
}

}  // namespace ferry::fleet
