#include "core/fleet/status/routes.h"

#include <gtest/gtest.h>

namespace ferry::fleet {
namespace {

// The first letter of a host's name is its rack.
class Routing : public ::testing::Test {
 protected:
  wire::Report& host(const std::string& name) {
    const auto [entry, added] = hosts_.try_emplace(name);
    wire::Report& report = entry->second;
    if (!added) return report;
    report.set_host(name);
    report.set_rack(name.substr(0, 1));
    report.set_address(name + ":main");
    report.set_fallback_address(name + ":fallback");
    report.set_fallback_bulk_mbit(100);
    report.set_fallback_rack_bulk_mbit(120);
    return report;
  }

  void move(const std::string& id, const std::string& from, const std::string& to, bool fallback) {
    wire::MigrationReport side;
    side.mutable_spec()->set_id(id);
    side.mutable_spec()->set_source(from);
    set_addresses(*side.mutable_spec(), host(from), host(to));
    side.set_fallback(fallback);
    *host(from).add_migrations() = side;
    side.set_role(wire::DESTINATION);
    *host(to).add_migrations() = side;
  }

  std::map<std::string, wire::Orders::Route> routes() const {
    std::vector<const wire::Report*> reports;
    for (const auto& [name, report] : hosts_) reports.push_back(&report);
    std::map<std::string, wire::Orders::Route> by_id;
    for (const auto& [name, planned] : plan_routes(reports)) {
      for (const wire::Orders::Route& route : planned) by_id[route.migration()] = route;
    }
    return by_id;
  }

  uint32_t share(const std::string& id) const { return routes().at(id).fallback_bulk_mbit(); }

 private:
  std::map<std::string, wire::Report> hosts_;
};

TEST_F(Routing, AMoveIsNotSentToAnotherBootOfItsSource) {
  move("m", "a1", "b1", false);
  host("a1").set_address("elsewhere");
  EXPECT_EQ(routes().at("m").source_address(), "elsewhere");
  host("a1").set_incarnation(2);
  EXPECT_TRUE(routes().empty());
}

TEST_F(Routing, AMoveIsToldNothingUntilItsSourcesAddressChanges) {
  move("m", "a1", "b1", false);
  EXPECT_TRUE(routes().empty());
  host("a1").set_address("elsewhere");
  EXPECT_EQ(routes().at("m").source_address(), "elsewhere");
}

TEST_F(Routing, MovesOnTheFallbackShareTheCapsOfTheirHostsAndRacks) {
  move("m1", "a1", "b1", true);
  move("on main", "a1", "b1", false);
  EXPECT_EQ(share("m1"), 100);
  move("m2", "a2", "c1", true);
  move("m3", "a3", "d1", true);
  EXPECT_EQ(share("m1"), 40);
  move("in the rack", "a4", "a5", true);
  move("the other way", "e1", "a1", true);
  EXPECT_EQ(share("m1"), 40);
  EXPECT_EQ(share("in the rack"), 100);
  EXPECT_EQ(share("the other way"), 100);
}

TEST_F(Routing, AMoveThatItsSourceDoesNotListTakesNobodysShare) {
  move("invented", "a1", "c1", true);
  host("a1").clear_migrations();
  move("m", "a1", "b1", true);
  EXPECT_EQ(share("m"), 100);
  EXPECT_EQ(share("invented"), 0);
}

TEST(Barred, OnlyTheTimeOnSmallSegmentsShowsABlackHole) {
  wire::MigrationReport report;
  report.set_small_segments(true);
  report.set_stuck_for_ms(25'000);  // since its switch began to reboot
  report.set_on_path_for_ms(700);
  EXPECT_FALSE(is_barred(report));
  report.set_on_path_for_ms(3000);
  EXPECT_TRUE(is_barred(report));
}

}  // namespace
}  // namespace ferry::fleet
