// Grey hosts, as far as model hosts can show them. Pre-copies are in tests/sim/grey_hosts.cc.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "core/fleet/testing/rig.h"

namespace ferry::fleet {
namespace {

using ::testing::HasSubstr;
using testing::Rig;

class GreyHosts : public ::testing::Test {
 protected:
  GreyHosts() {
    for (auto& [name, host] : rig.hosts.hosts) host.self.set_link_mbit(10'000);
  }

  void populate(const std::string& host, int guests, uint32_t mib = 4096) {
    for (int index = 0; index < guests; ++index)
      rig.create(fmt::format("{}-{}", host, index), host, mib);
  }

  size_t moves_to(const std::string& host) const {
    return std::ranges::count(rig.cell->migrations(), host, &api::Migration::destination);
  }

  std::string slow_hosts() const {
    const api::CellStatus status = rig.cell->status();
    for (const api::Concern& concern : status.concerns()) {
      if (concern.kind() == api::Concern::hosts_slow)
        return fmt::format("{}", fmt::join(concern.subjects(), " "));
    }
    return "";
  }

  Rig rig{1, 6, 4 << 20};
};

TEST_F(GreyHosts, GiantsLeaveADeadPathAsSoonAsSmallGuestsWould) {
  populate("r0h0", 2, 512 << 10);
  rig.hosts["r0h1"].cut_from = "r0h0";
  const Time began = rig.now;
  rig.after_step = [&] {
    for (auto& [vm, image] : rig.hosts["r0h1"].images) {
      image.inbound->set_epoch(1);
      image.inbound->set_hindrance(wire::RESERVATION_SLOW);
      image.inbound->set_stuck_for_ms((rig.now - began) / 1ms);
    }
  };
  rig.submit("hosts: 'r0h0'");
  rig.run(14s);
  EXPECT_EQ(rig.cell->migrations({.states = {"aborted"}}).size(), moves_to("r0h1"));
  EXPECT_EQ(rig.cell->migrations({.states = {"postcopy"}}).size(), 1U);
  EXPECT_EQ(rig.cell->migrations({.active = true}).size(), 2U);
}

TEST_F(GreyHosts, AGiantGetsTheTimeToReserveItsMemory) {
  populate("r0h0", 1, 512 << 10);
  rig.hosts.lanes_are_cut = true;
  rig.after_step = [&] {
    for (auto& [vm, image] : rig.hosts["r0h1"].images)
      image.inbound->set_hindrance(wire::RESERVATION_SLOW);
  };
  rig.submit("hosts: 'r0h0'");
  rig.run(10min);
  EXPECT_EQ(rig.cell->migrations().size(), 1U);
}

TEST_F(GreyHosts, ADestinationAtAHundredthOfItsSpeedIsNamedAndDelaysNoOtherMove) {
  populate("r0h0", 6);
  rig.hosts["r0h1"].slowdown = 100;
  rig.submit("hosts: 'r0h0'");
  // On sound links five guests take 16 s.
  EXPECT_TRUE(rig.run_until([&] { return rig.job().vms().moved() == 5; }, 25s));
  EXPECT_EQ(slow_hosts(), "r0h1");
  EXPECT_EQ(rig.cell->migrations({.active = true}).at(0).destination(), "r0h1");
}

TEST_F(GreyHosts, EveryHostIsTriedAndLastingRefusalsAreRemembered) {
  populate("r0h0", 8);
  for (const char* host : {"r0h1", "r0h2", "r0h3", "r0h4"}) rig.hosts[host].refuses = true;
  rig.submit("hosts: 'r0h0'");
  ASSERT_EQ(rig.finish().state(), api::Job::completed);
  for (const char* host : {"r0h1", "r0h2", "r0h3", "r0h4"}) EXPECT_LE(moves_to(host), 4U) << host;
}

TEST_F(GreyHosts, ADryRunKnowsOfASlowHostAndANewLeaderDoesNot) {
  populate("r0h0", 4);
  rig.hosts["r0h1"].slowdown = 20;
  rig.submit("hosts: 'r0h0'");
  ASSERT_EQ(rig.finish().state(), api::Job::completed);
  EXPECT_EQ(rig.host("r0h1").vms(), 1U);
  EXPECT_EQ(slow_hosts(), "r0h1");

  const auto is_planned_onto_it = [&] {
    const api::Plan plan =
        rig.submit("hosts: ['r0h2', 'r0h3', 'r0h4'] dry_run: true", "dry").plan();
    EXPECT_GT(plan.moves_size(), 1);
    return std::ranges::count(plan.moves(), "r0h1", &api::Plan::Move::destination) > 0;
  };
  EXPECT_FALSE(is_planned_onto_it());
  rig.elect();
  rig.run(3s);
  EXPECT_EQ(slow_hosts(), "");
  EXPECT_TRUE(is_planned_onto_it());
}

TEST_F(GreyHosts, AHostThatIsQuickAgainIsNoLongerNamed) {
  populate("r0h0", 4);
  rig.hosts["r0h1"].slowdown = 20;
  rig.submit("hosts: 'r0h0'");
  rig.finish();
  rig.run(1min);
  ASSERT_EQ(slow_hosts(), "r0h1");
  rig.hosts["r0h1"].slowdown = 1;
  rig.submit("kind: migrate vm: 'r0h0-3' destination: 'r0h1'", "try");
  rig.finish("try");
  EXPECT_EQ(slow_hosts(), "");
}

TEST_F(GreyHosts, AMoveThatIsTooShortForAReadingClearsAMendedHost) {
  populate("r0h0", 4);
  rig.hosts["r0h1"].slowdown = 50;
  rig.submit("hosts: 'r0h0'");
  rig.finish();
  rig.run(1min);
  ASSERT_EQ(slow_hosts(), "r0h1");
  rig.hosts["r0h1"].slowdown = 1;
  rig.create("small", "r0h2", 448);
  rig.submit("kind: migrate vm: 'small' destination: 'r0h1'", "try");
  rig.finish("try");
  rig.run(1s);
  EXPECT_EQ(slow_hosts(), "");
}

TEST_F(GreyHosts, AFleetThatIsSlowEverywhereHasNoSlowHost) {
  populate("r0h0", 3);
  populate("r0h1", 3);
  rig.hosts.pages_per_step /= 10;
  rig.submit("hosts: ['r0h0', 'r0h1']");
  rig.after_step = [&] {
    ASSERT_EQ(slow_hosts(), "");
    ASSERT_LE(rig.cell->migrations({.states = {"postcopy"}}).size(), 3U);
  };
  ASSERT_EQ(rig.finish().state(), api::Job::completed);
  EXPECT_EQ(rig.cell->migrations().size(), 6U);
}

// It is quick at first, and then slow with just one source.
TEST_F(GreyHosts, AHostThatIsAvoidedAsSlowAfterItsPatchHoldsTheRoll) {
  populate("r0h1", 2);
  rig.submit("kind: rolling hosts: 'r0h1' hosts: 'r0h5' soak_s: 600 canary_hosts: 0");
  rig.create("early", "r0h0", 4096);
  ASSERT_TRUE(rig.run_until([&] { return rig.host("r0h1").patched(); }));
  rig.submit("kind: migrate vm: 'early' destination: 'r0h1'", "quick");
  rig.finish("quick");
  ASSERT_EQ(rig.job().held(), "");

  rig.hosts["r0h1"].slowdown = 50;
  rig.create("late", "r0h0", 4096);
  rig.create("later", "r0h0", 4096);
  rig.submit("kind: migrate vm: 'late' destination: 'r0h1'", "slow");
  rig.submit("kind: migrate vm: 'later' destination: 'r0h2'", "witness");
  rig.finish("witness");
  EXPECT_THAT(rig.job().held(), HasSubstr("r0h1 is much slower"));
}

// The source sends two guests, too small to get it called slow. Its third crawls to a slow host.
size_t restarts_with_source_slowed_by(uint64_t slowdown) {
  Rig rig(1, 4, 4 << 20);
  rig.hosts.precopies = true;
  for (auto& [name, host] : rig.hosts.hosts) host.self.set_link_mbit(10'000);
  const auto move = [&](const std::string& vm, const std::string& from, const std::string& to) {
    rig.create(vm, from, from == "r0h0" ? 1024 : 4096);
    rig.submit(fmt::format("kind: migrate vm: '{}' destination: '{}' mode: hybrid", vm, to), vm);
    rig.finish(vm);
  };
  rig.hosts["r0h1"].slowdown = 6;
  move("quick", "r0h2", "r0h3");
  move("slow", "r0h2", "r0h1");
  move("quick-again", "r0h2", "r0h3");
  rig.hosts["r0h0"].slowdown = slowdown;
  move("first", "r0h0", "r0h2");
  move("second", "r0h0", "r0h3");
  rig.create("third", "r0h0", 64 << 10);
  for (const char* host : {"r0h2", "r0h3"}) rig.hosts[host].cut = true;
  rig.run(4s);
  rig.submit("hosts: 'r0h0' mode: hybrid");
  EXPECT_TRUE(rig.run_until([&] { return !rig.cell->migrations({.active = true}).empty(); }));
  rig.run(2s);
  for (const char* host : {"r0h2", "r0h3"}) rig.hosts[host].cut = false;
  rig.run(1min);
  return rig.cell->migrations({.states = {"aborted"}}).size();
}

TEST(Restarts, APrecopyLeavesASlowHostOnlyIfItsSourceCouldDoBetter) {
  EXPECT_EQ(restarts_with_source_slowed_by(1), 1U);
  EXPECT_EQ(restarts_with_source_slowed_by(3), 0U);
}

class StarvedUplinks : public ::testing::Test {
 protected:
  StarvedUplinks() {
    rig.hosts.precopies = true;
    for (auto& [name, host] : rig.hosts.hosts) {
      host.self.set_link_mbit(10'000);
      host.self.set_rack_uplink_mbit(20'000);
    }
  }

  size_t restarts_in_emptying(const std::string& hosts) {
    rig.submit(fmt::format("hosts: '{}' mode: hybrid", hosts), hosts);
    EXPECT_EQ(rig.finish(hosts).state(), api::Job::completed);
    return rig.cell->migrations({.states = {"aborted"}}).size();
  }

  Rig rig{3, 4, 16384};
};

TEST_F(StarvedUplinks, NoPrecopyIsRestartedOverTheSameOne) {
  rig.create("quick", "r1h0", 4096);
  restarts_in_emptying("r1h0");
  rig.hosts.uplink_slowdowns["r0"] = 30;
  for (const char* host : {"r0h0", "r0h1", "r0h2", "r0h3"}) rig.create(host, host, 4096);
  EXPECT_EQ(restarts_in_emptying("r0"), 0U);
}

TEST_F(StarvedUplinks, APrecopyLeavesTheRackBehindOneAndNotJustItsHost) {
  rig.hosts.uplink_slowdowns["r1"] = 100;
  for (const char* host : {"r0h1", "r0h2", "r0h3"}) rig.create(host, host, 16384);
  for (const char* host : {"r2h0", "r2h1", "r2h2", "r2h3"}) rig.create(host, host, 12288);
  for (const char* vm : {"a", "b", "c", "d"}) rig.create(vm, "r0h0", 4096);
  EXPECT_LE(restarts_in_emptying("r0h0"), 2U);
}

}  // namespace
}  // namespace ferry::fleet
