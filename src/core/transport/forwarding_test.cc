#include "core/transport/forwarding.h"

#include <gtest/gtest.h>

#include <array>

namespace ferry::transport {
namespace {

using Request = wire::LaneMessage::Forward;

std::string key_of(char letter) { return std::string(kForwardingKeyBytes, letter); }

Request request_of(const std::string& caller, bool is_urgent = true) {
  Request request;
  request.set_source("source");
  request.set_source_address("10.0.0.1:7500");
  request.set_pass(make_pass(key_of('k'), caller, "source", "10.0.0.1:7500"));
  request.set_urgent(is_urgent);
  return request;
}

size_t admit_all(Forwarding& forwarding, const std::string& caller, bool is_urgent) {
  size_t count = 0;
  while (forwarding.admit(key_of('k'), caller, request_of(caller, is_urgent))) ++count;
  return count;
}

// In Mbit/s, over ten seconds: what an urgent stream that sends a page at that interval gets, and
// each of two bulk streams that always have more.
std::array<double, 3> rates(Forwarding& forwarding, Duration between_faults) {
  const Time start{1000s};
  std::array<Time, 3> next{start, start, start};
  std::array<double, 3> mbit{};
  while (true) {
    const size_t stream = std::ranges::min_element(next) - next.begin();
    const Time now = next[stream];
    if (now >= start + 10s) return mbit;
    const size_t bytes = stream == 0 ? kPageBytes : forwarding.chunk_bytes();
    const Time rested = forwarding.charge(bytes, stream == 0, now);
    next[stream] = std::max(rested, now + (stream == 0 ? between_faults : 1us));
    mbit[stream] += static_cast<double>(bytes) * 8 / 1e7;
  }
}

TEST(Forwarding, APassHoldsForOneForwarderCallerSourceAndAddress) {
  Forwarding forwarding(100);
  const Request good = request_of("caller");
  EXPECT_FALSE(forwarding.admit(key_of('x'), "caller", good));
  EXPECT_FALSE(forwarding.admit(key_of('k'), "another", good));
  std::array<Request, 5> bad{good, good, good, good, good};
  bad[0].set_source("another");
  bad[1].set_source_address("10.0.0.1:22");
  bad[2].clear_pass();
  bad[3].mutable_pass()->pop_back();
  bad[4].set_source("source1");  // the same bytes, divided otherwise
  bad[4].set_source_address("0.0.0.1:7500");
  for (const Request& request : bad) EXPECT_FALSE(forwarding.admit(key_of('k'), "caller", request));
  EXPECT_EQ(forwarding.connections(), 0U);
  EXPECT_TRUE(forwarding.admit(key_of('k'), "caller", good));
}

TEST(Forwarding, AHostWithNoKeyTakesNoPassThatWasMadeWithNone) {
  Request request = request_of("caller");
  request.set_pass(make_pass("", "caller", request.source(), request.source_address()));
  EXPECT_FALSE(Forwarding(100).admit("", "caller", request));
}

TEST(Forwarding, AMoveThatOnlyAsksGivesWayWhenThereIsNoOtherRoom) {
  Forwarding forwarding(100);
  const Request split = request_of("caller");
  Request asks = split;
  asks.set_only_asks(true);
  EXPECT_FALSE(forwarding.must_give_way({"caller", asks, 60s}, "caller", split));
  admit_all(forwarding, "caller", true);
  EXPECT_TRUE(forwarding.must_give_way({"caller", asks, 0s}, "caller", split));
  EXPECT_FALSE(forwarding.must_give_way({"another", asks, 60s}, "caller", split));
  EXPECT_FALSE(forwarding.must_give_way({"caller", split, 60s}, "caller", split));
  EXPECT_FALSE(forwarding.must_give_way({"caller", asks, 1s}, "caller", asks));
  EXPECT_TRUE(forwarding.must_give_way({"caller", asks, 60s}, "caller", asks));
  for (const char* other : {"a", "b", "c"}) admit_all(forwarding, other, true);
  EXPECT_TRUE(forwarding.must_give_way({"caller", asks, 0s}, "newcomer", split));
}

TEST(Forwarding, EveryUrgentLaneThatIsAdmittedLeavesRoomForItsBulkLane) {
  Forwarding forwarding(100);
  std::map<std::string, size_t> urgent;
  for (const char* caller : {"a", "b", "c", "d", "e"}) {
    urgent[caller] = admit_all(forwarding, caller, true);
  }
  EXPECT_EQ(urgent["a"], Forwarding::kMostConnectionsForEachHost / 2);
  EXPECT_EQ(urgent["e"], 0U);
  for (const auto& [caller, count] : urgent) EXPECT_EQ(admit_all(forwarding, caller, false), count);
  EXPECT_EQ(forwarding.connections(), Forwarding::kMostConnections);
  forwarding.release("a");
  EXPECT_EQ(admit_all(forwarding, "e", false), 1U);
}

TEST(Forwarding, FaultsGoFirstAndBulkLanesShareTheRest) {
  Forwarding forwarding(100);
  const auto [urgent, one, other] = rates(forwarding, 1ms);
  EXPECT_NEAR(urgent, 32.8, 0.1);
  EXPECT_NEAR(urgent + one + other, 100, 1);
  EXPECT_NEAR(one, other, 1);
}

TEST(Forwarding, CallingALaneUrgentGetsItNoMoreThanTheRate) {
  Forwarding forwarding(100);
  const auto [urgent, one, other] = rates(forwarding, 1us);
  EXPECT_LE(urgent + one + other, 105);
}

TEST(Forwarding, BulkLanesYieldToTheHostsOwnMoves) {
  Forwarding forwarding(100);
  forwarding.set_busy(true);
  const auto [urgent, one, other] = rates(forwarding, 1s);
  EXPECT_NEAR(one + other, 25, 1);
}

}  // namespace
}  // namespace ferry::transport
