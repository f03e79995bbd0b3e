// How many pre-copies a link is given (journal/width-of-a-link.md).
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "core/fleet/testing/shared_links.h"

namespace ferry::fleet::testing::link_widths {
namespace {

Settings without_look_ahead() {
  Settings settings;
  settings.most_to_look_ahead = 0;
  return settings;
}

// Rack r0 is emptied onto r1. A move inside it has been far quicker than any that leaves it.
class SlowWayOut : public ::testing::Test {
 protected:
  void SetUp() override {
    for (auto& [name, host] : rig.hosts.hosts) {
      if (host.self.rack() != "r0") continue;
      for (int guest = 0; guest < 3; ++guest)
        rig.create(fmt::format("{}-{}", name, guest), name, 32);
    }
    links.most_mbit = [this](const wire::MigrationReport& move) {
      return move.spec().destination().starts_with("r0") ? 500 : mbit_of_a_move;
    };
    rig.after_step = [this] {
      links.step();
      const auto leaving = links.moves().find("from r0");
      if (leaving != links.moves().end()) crowds.push_back(leaving->second);
    };
    rig.submit("kind: migrate vm: 'r0h0-0' destination: 'r0h1' mode: hybrid", "inside");
    ASSERT_EQ(rig.finish("inside").state(), api::Job::completed);
  }

  void evacuate(const std::string& more = "") {
    rig.submit("hosts: 'r0' mode: hybrid " + more);
    EXPECT_EQ(rig.finish().state(), api::Job::completed);
  }
  int most_at_once() const { return std::ranges::max(crowds); }

  Rig rig{2, 12, 1024, without_look_ahead()};
  SharedLinks links{rig};
  double mbit_of_a_move = 50;
  std::vector<int> crowds;  // how many moves left r0, in each step that had any
};

TEST_F(SlowWayOut, MovesThatAreEachSlowAllLeaveAtOnce) {
  evacuate();
  EXPECT_GE(most_at_once(), 12);
}

TEST_F(SlowWayOut, AFullUplinkIsTriedLessAndLessOften) {
  links.mbit["r0"] = mbit_of_a_move;
  evacuate();
  EXPECT_EQ(most_at_once(), 4);
  const auto crowded = std::ranges::count_if(crowds, [](int moves) { return moves > 2; });
  EXPECT_LT(crowded, std::ssize(crowds) * 6 / 10);
}

TEST_F(SlowWayOut, BusyGuestsAreNotMadeToShareItFurther) {
  links.written_mbit = [this](const wire::VmSpec&) { return 0.4 * mbit_of_a_move; };
  evacuate();
  EXPECT_EQ(most_at_once(), 2);
}

TEST_F(SlowWayOut, TheJobsCeilingStillHolds) {
  evacuate("max_per_rack: 5");
  EXPECT_LE(most_at_once(), 5);
  EXPECT_GT(most_at_once(), 2);
}

// The share of a roll's moves that leave their rack, if those have that rate.
double share_that_crosses(double mbit) {
  Rig rig(3, 8, 64, without_look_ahead());
  SharedLinks links(rig);
  const auto rack_of = [&](const std::string& host) { return rig.hosts[host].self.rack(); };
  links.most_mbit = [&](const wire::MigrationReport& move) {
    return rack_of(move.spec().source()) == rack_of(move.spec().destination()) ? 400 : mbit;
  };
  for (auto& [name, host] : rig.hosts.hosts) {
    for (int guest = 0; guest < 5; ++guest) rig.create(fmt::format("{}-{}", name, guest), name, 8);
  }
  rig.after_step = [&] { links.step(); };
  rig.submit(
      "kind: rolling hosts: 'all' patch_level: 'new' mode: hybrid canary_hosts: 0 "
      "max_hosts_down: 6");
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
  const std::vector<api::Migration> moves = rig.cell->migrations();
  const auto crosses = [&](const api::Migration& move) {
    return rack_of(move.source()) != rack_of(move.destination());
  };
  return static_cast<double>(std::ranges::count_if(moves, crosses)) /
         static_cast<double>(moves.size());
}

TEST(Crossings, ARollKeepsToItsRacksOnceThoseProveSlow) {
  EXPECT_LT(share_that_crosses(40), share_that_crosses(400));
}

}  // namespace
}  // namespace ferry::fleet::testing::link_widths
