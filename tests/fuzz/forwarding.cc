// Requests to a third host, and the lists of forwarders that a destination is given.
#include "core/transport/forwarding.h"

#include "core/transport/path_finder.h"
#include "core/transport/pinger.h"
#include "input.h"

namespace ferry::fuzz {
namespace {

using transport::Forwarding;
using transport::PathFinder;

void fuzz_requests(Input& input) {
  const std::string key(transport::kForwardingKeyBytes, 'k');
  Forwarding forwarding(input.ConsumeIntegralInRange<uint32_t>(1, UINT32_MAX));
  std::vector<std::string> admitted;
  while (!input.done()) {
    const std::string caller = "h" + std::to_string(input.below(6));
    wire::LaneMessage::Forward good;
    good.set_source("source");
    good.set_source_address("10.0.0.1:7500");
    good.set_pass(transport::make_pass(key, caller, good.source(), good.source_address()));
    wire::LaneMessage::Forward request = good;
    input.mutate(request);
    good.set_urgent(request.urgent());  // a pass leaves these two to its holder
    good.set_only_asks(request.only_asks());
    for (size_t tries = input.below(40); tries > 0; --tries) {
      if (!forwarding.admit(key, caller, request)) break;
      FERRY_CHECK(request.SerializeAsString() == good.SerializeAsString());
      admitted.push_back(caller);
    }
    if (!admitted.empty() && input.ConsumeBool()) {
      forwarding.release(admitted.back());
      admitted.pop_back();
    }
    FERRY_CHECK(forwarding.connections() == admitted.size());
    FERRY_CHECK(admitted.size() <= Forwarding::kMostConnections);
    FERRY_CHECK(forwarding.chunk_bytes() <= Forwarding::kMostChunkBytes);
  }
}

void fuzz_routes(Input& input) {
  const std::array<std::string, 4> names{"a", "b", "c", "d"};
  PathFinder finder;
  finder.set_addresses("source", "");
  wire::Orders::Route route;
  for (const std::string& name : names) {
    route.add_forwarders()->set_host(name);
    route.mutable_forwarders()->rbegin()->set_address(name);
  }
  for (Time now{1000s}; !input.done(); now += 200ms) {
    input.mutate(route, names);
    finder.set_forwarders(route.forwarders());
    finder.on_asked(now);
    for (const PathFinder::Effect& effect : finder.poll({.has_lane = true}, now)) {
      const auto* dial = std::get_if<transport::DialProbe>(&effect);
      if (dial == nullptr || !dial->to.through) continue;
      FERRY_CHECK(!dial->to.through->address().empty());
      if (input.ConsumeBool()) continue;
      finder.on_probe_up(dial->probe, now);
      finder.on_probe_frame(dial->probe, transport::pong_for(transport::padded_ping(now)), now);
    }
    if (const auto choice = finder.choice(now)) finder.take(*choice, now);
  }
}

}  // namespace

void fuzz(Input& input) { input.ConsumeBool() ? fuzz_requests(input) : fuzz_routes(input); }

}  // namespace ferry::fuzz
