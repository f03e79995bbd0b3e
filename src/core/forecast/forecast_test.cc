#include "core/forecast/forecast.h"

#include <fmt/format.h>
#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

namespace ferry::forecast {
namespace {

Result<Forecast> predict_text(const std::string& text) {
  Inventory inventory;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &inventory));
  return predict(inventory);
}

TEST(Forecast, SaysThatItCountsNoNumaNodesIfThereAreRealVms) {
  Inventory inventory;
  inventory.set_host_link_mbit(1000);
  for (const char* name : {"a", "b"}) {
    api::Host& host = *inventory.add_hosts();
    host.set_id(name);
    host.set_rack("r");
    host.set_memory_mib(1024);
  }
  api::Vm& vm = *inventory.add_vms();
  vm.set_id("vm");
  vm.set_host("a");
  vm.set_memory_mib(64);
  EXPECT_EQ(predict(inventory)->caveat(), "");
  vm.mutable_machine();
  EXPECT_NE(predict(inventory)->caveat().find("NUMA"), std::string::npos);
}

const std::string kOneGuest = R"(
    hosts { id: "a" memory_mib: 100 } hosts { id: "b" memory_mib: 100 rack: "default" cell: "default" }
    vms { id: "vm" host: "a" memory_mib: 80 } host_link_mbit: 800 patch_s: 1000 )";

TEST(Forecast, RefusesWhatNoFleetCouldHave) {
  const auto host = [](const std::string& slip) { return "hosts { id: 'c' " + slip + " }"; };
  const auto guest = [](const std::string& slip) {
    return "vms { id: 'x' host: 'a' memory_mib: 1 " + slip + " }";
  };
  for (const auto& [entry, named] : std::map<std::string, std::string>{
           {guest("labels: 'tier=db,cluster=a'"), "tier=db,cluster=a"},
           {guest("labels: 'tier = db'"), "tier = db"},
           {guest("host_selector: 'gpu, ssd'"), "gpu, ssd"},
           {host("labels: 'gpu'"), "gpu"},
           {host("cell: 'east '"), "\"east \""},
           {host("rack: 'r 1'"), "r 1"}}) {
    const Result<Forecast> forecast = predict_text(kOneGuest + entry);
    ASSERT_FALSE(forecast) << entry;
    EXPECT_NE(forecast.error().find(named), std::string::npos) << forecast.error();
  }
}

TEST(Forecast, CountsNothingThatIsGone) {
  const Forecast plain = predict_text(kOneGuest).value();
  ASSERT_TRUE(plain.fits());
  std::string gone = R"(hosts { id: "c" memory_mib: 100 state: dead }
                        vms { id: "x" host: "c" memory_mib: 80 state: presumed_lost })";
  for (const char* state : {"lost", "failed", "shut_down", "deleting"}) {
    gone += fmt::format("vms {{ id: '{0}' host: 'a' memory_mib: 80 state: {0} unmovable: 'no' }}",
                        state);
  }
  EXPECT_EQ(predict_text(kOneGuest + gone).value().DebugString(), plain.DebugString());
  EXPECT_FALSE(
      predict_text(kOneGuest + "vms { id: 'y' host: 'a' memory_mib: 1 state: conflict }")->fits());
}

TEST(Forecast, AgreesWithArithmeticOnTwoHosts) {
  // Patch the empty host, move 10^10 bytes at 10^8 a second, patch the other.
  const Forecast forecast = predict_text(R"(
      hosts { id: "a" memory_mib: 10000 } hosts { id: "b" memory_mib: 10000 }
      vms { id: "vm" host: "a" memory_mib: 9537 }
      host_link_mbit: 800 link_efficiency: 1 prepare_s_per_gib: 0 patch_s: 1000 canary_hosts: 0)")
                                .value();
  EXPECT_TRUE(forecast.fits());
  EXPECT_NEAR(forecast.hours().mean() * 3600, 2100, 1);
  EXPECT_EQ(forecast.moves_per_guest().mean(), 1);
  EXPECT_NEAR(forecast.split_guest_hours() * 3600, 100, 0.1);
}

TEST(Forecast, CountsARealVmsLocalDisksAndTheRoomThatTheyNeed) {
  const auto with_room = [](int free_mib) {
    return predict_text(fmt::format(R"(
        hosts {{ id: "a" memory_mib: 10000 pools {{ name: "local" }} }}
        hosts {{ id: "b" memory_mib: 10000 pools {{ name: "local" free_mib: {} }} }}
        vms {{ id: "vm" host: "a" memory_mib: 9537 disk_mib: 95370 machine {{}} }} canary_hosts: 0
        host_link_mbit: 800 link_efficiency: 1 prepare_s_per_gib: 0 patch_s: 1000 mode: postcopy)",
                                    free_mib))
        .value();
  };
  const Forecast forecast = with_room(100'000);
  EXPECT_TRUE(forecast.fits());
  EXPECT_NEAR(forecast.hours().mean() * 3600, 3100, 2);
  EXPECT_NEAR(forecast.split_guest_hours() * 3600, 100, 0.1);
  EXPECT_FALSE(with_room(90'000).fits());
}

TEST(Forecast, SaysHowManySparesAFullFleetNeeds) {
  const std::string fleet = R"(
      sketch { racks_per_cell: 2 hosts_per_rack: 4 host_memory_mib: 2048
               guests { count: 16 memory_mib: 1024 } }
      host_link_mbit: 10000 patch_s: 3600 canary_hosts: 0 max_hosts_down: 8
      patch_deadline_s: 0 patch_time_limit_s: 0 )";
  EXPECT_EQ(predict_text(fleet)->hosts_unpatched(), 8);
  EXPECT_EQ(predict_text(fleet)->spare_hosts_needed(), 1u);
  EXPECT_EQ(predict_text(fleet + "window_hours: 2.5")->spare_hosts_needed(), 4u);
}

TEST(Forecast, DoesNotFitWhileAVmCannotLeave) {
  const auto plan = [](const std::string& of_b, const std::string& of_vm, const std::string& more) {
    return predict_text(R"(hosts { id: "a" memory_mib: 100 hypervisor_kind: "new" } )"
                        R"(hosts { id: "b" memory_mib: 100 )" +
                        of_b + "} " + R"(vms { id: "web" host: "a" memory_mib: 40 )" + of_vm +
                        "} " + "host_link_mbit: 800 " + more)
        .value();
  };
  const std::string small = "unknown_domains { name: 'legacy' memory_mib: 10 }";
  EXPECT_TRUE(plan("", "", "").fits());
  EXPECT_FALSE(plan("", "unmovable: 'it is enrolled'", "").fits());
  EXPECT_FALSE(plan("blocker: 'b may run domains'", "", "").fits());
  EXPECT_NE(plan(small, "", "").obstacle().find("legacy"), std::string::npos);
  EXPECT_TRUE(plan(small, "", "evacuate: 'a'").fits());
  EXPECT_FALSE(plan("unknown_domains { memory_mib: 70 }", "", "evacuate: 'a'").fits());

  const std::string kinds = R"(hypervisors { key: "new" value { qemu_version: "9" offers: "x" } }
                               hypervisors { key: "old" value { qemu_version: "7" } })";
  EXPECT_TRUE(plan("hypervisor_kind: 'new'", "machine { needs: 'x' }", kinds).fits());
  EXPECT_FALSE(plan("hypervisor_kind: 'old'", "machine { needs: 'x' }", kinds).fits());
  EXPECT_EQ(plan("", "machine {}", kinds).spare_hosts_needed(), 1u);
}

TEST(Forecast, MovesAVmInAModeThatItsHostCanDo) {
  const std::string fleet = R"(
      hosts { id: "a" memory_mib: 9000 hypervisor_kind: "kvm" }
      hosts { id: "b" memory_mib: 9000 hypervisor_kind: "kvm" }
      hypervisors { key: "kvm" value { qemu_version: "9" no_hybrid: "it is not qualified" } }
      vms { id: "web" host: "a" memory_mib: 8000 machine {} } host_link_mbit: 800 )";
  EXPECT_FALSE(predict_text(fleet + "mode: hybrid")->fits());
  const Forecast by_default = predict_text(fleet + "default_mode: hybrid").value();
  EXPECT_TRUE(by_default.fits());
  EXPECT_EQ(by_default.split_s().mean(), predict_text(fleet + "mode: postcopy")->split_s().mean());
  EXPECT_FALSE(predict_text(fleet + "mode: 9"));
}

TEST(Forecast, GivesEachRealVmTheModeThatItWillGet) {
  const auto split_s = [](const std::string& host, const std::string& vm, const std::string& mode) {
    const std::string kvm = R"("the domain type 'kvm'")";
    return predict_text(R"(
        hosts { id: "a" memory_mib: 8000 hypervisor_kind: "kvm" } evacuate: "a" host_link_mbit: 800
        hosts { id: "b" memory_mib: 8000 hypervisor_kind: "kvm" }
        hypervisors { key: "kvm" value { qemu_version: "9" offers: )" +
                        kvm + host + R"( } }
        vms { id: "web" host: "a" memory_mib: 8000 machine { needs: )" +
                        kvm + " } " + vm + " } " + mode)
        .value()
        .split_s()
        .mean();
  };
  const std::string unqualified = " no_hybrid: 'it is not qualified'";
  const std::string by_default = "default_mode: hybrid";
  const double postcopy = split_s("", "", "mode: postcopy");
  const double hybrid = split_s("", "", by_default);
  EXPECT_LT(hybrid, postcopy);
  EXPECT_EQ(split_s("", "no_hybrid: 'its CPU has vmx'", by_default), postcopy);
  EXPECT_EQ(split_s("", "foreign_qemu: true", by_default), postcopy);
  EXPECT_EQ(split_s(unqualified, "", by_default), postcopy);
  EXPECT_EQ(split_s(unqualified, "foreign_qemu: true no_hybrid: ''", by_default), hybrid);
}

TEST(Forecast, GivesASecondMoveHybridModeOnHostsThatHaveQemusLog) {
  // In a roll of two hosts, one of their two guests has to move twice.
  const auto split_s = [](const std::string& host) {
    return predict_text(R"(
        hosts { id: "a" memory_mib: 16000 hypervisor_kind: "kvm" }
        hosts { id: "b" memory_mib: 16000 hypervisor_kind: "kvm" }
        vms { id: "web" host: "a" memory_mib: 8000 machine {} no_hybrid: "" }
        vms { id: "db" host: "b" memory_mib: 8000 machine {} no_hybrid: "" }
        host_link_mbit: 800 patch_s: 100 default_mode: hybrid
        hypervisors { key: "kvm" value { qemu_version: "9" )" +
                        host + " } }")
        .value()
        .split_s()
        .mean();
  };
  const std::string unqualified = "no_hybrid: 'it is not qualified'";
  EXPECT_GT(split_s(unqualified), split_s(""));
  EXPECT_EQ(split_s(unqualified + R"( offers: "QEMU's dirty log")"), split_s(""));
}

TEST(Forecast, CountsOnNoRoomInAClosedHost) {
  const std::string fleet = R"(
      hosts { id: "a" memory_mib: 100 } vms { id: "vm" host: "a" memory_mib: 80 }
      host_link_mbit: 800 patch_s: 1000 )";
  const std::string open = "hosts { id: 'c' memory_mib: 100 }";
  for (const std::string state : {"cordoned", "safe_to_reboot", "unreachable", "quarantined"}) {
    const std::string closed = "hosts { id: 'b' memory_mib: 100 state: " + state + " }";
    EXPECT_FALSE(predict_text(fleet + closed)->fits());
    EXPECT_EQ(predict_text(fleet + closed)->spare_hosts_needed(), 1u);
    const Forecast with_room = predict_text(fleet + closed + open).value();
    EXPECT_EQ(with_room.hosts_unpatched(), 0);
    // A real roll would not patch such a host.
    EXPECT_EQ(with_room.fits(), state != "unreachable" && state != "quarantined");
  }
  const std::string guest = "vms { id: 'x' host: 'b' memory_mib: 10 }";
  EXPECT_TRUE(
      predict_text(fleet + open + guest + "hosts { id: 'b' memory_mib: 100 state: cordoned }")
          ->fits());
  EXPECT_FALSE(
      predict_text(fleet + open + guest + "hosts { id: 'b' memory_mib: 100 state: unreachable }"));
}

const std::string kTwoRacks = R"(
    hosts { id: "a1" rack: "a" memory_mib: 10000 } hosts { id: "a2" rack: "a" memory_mib: 10000 }
    hosts { id: "b1" rack: "b" memory_mib: 10000 } hosts { id: "b2" rack: "b" memory_mib: 10001 }
    vms { id: "x" host: "a1" memory_mib: 9537 } vms { id: "y" host: "a2" memory_mib: 9537 }
    vms { id: "stays" host: "b2" memory_mib: 1 }
    host_link_mbit: 800 link_efficiency: 1 prepare_s_per_gib: 0 evacuate: "a" )";

TEST(Forecast, KeepsToTheRules) {
  const double free_hours = predict_text(kTwoRacks)->hours().mean();
  const std::string budget = "rules { budgets { name: 'one' max_moving: 1 } }";
  EXPECT_NEAR(predict_text(kTwoRacks + budget)->hours().mean() / free_hours, 2, 0.1);
  const std::string policy = "rules { policies { name: 'p' selector: 'name=x' never_move: true } }";
  EXPECT_FALSE(predict_text(kTwoRacks + policy)->fits());
}

// Three cells, in each of which a guest takes 100 s to leave the rack "old".
std::string three_cells() {
  std::string fleet = "host_link_mbit: 800 link_efficiency: 1 prepare_s_per_gib: 0 ";
  for (const std::string cell : {"a", "b", "c"}) {
    fleet += fmt::format(R"(hosts {{ id: "{0}1" cell: "{0}" rack: "old" memory_mib: 10000 }}
        hosts {{ id: "{0}2" cell: "{0}" rack: "new" memory_mib: 10000 }}
        vms {{ id: "{0}" host: "{0}1" memory_mib: 9537 }} )",
                         cell);
  }
  return fleet;
}

double seconds_of(const std::string& text) {
  const Forecast forecast = predict_text(text).value();
  EXPECT_TRUE(forecast.fits());
  return forecast.hours().mean() * 3600;
}

TEST(Forecast, CellsShareABudget) {
  const std::string fleet = three_cells() + "evacuate: 'old' ";
  EXPECT_NEAR(seconds_of(fleet + "rules { budgets { name: 'b' max_moving: 3 } }"), 100, 2);
  EXPECT_NEAR(seconds_of(fleet + "rules { budgets { name: 'b' max_moving: 2 } }"), 200, 2);
  EXPECT_NEAR(seconds_of(fleet + "rules { budgets { name: 'b' max_moving: 1 } }"), 300, 3);
  EXPECT_EQ(predict_text(fleet + "rules { budgets { name: 'b' max_moving: 1 } }")->peak_in_flight(),
            1u);
}

TEST(Forecast, CellsThatShareABudgetStillWaitForTheCanary) {
  const std::string roll = three_cells() + "patch_s: 1000 max_hosts_down: 3 canary_hosts: 3 ";
  const double with_budget = seconds_of(roll + "rules { budgets { name: 'b' max_moving: 1 } }");
  EXPECT_NEAR(with_budget, seconds_of(roll) + 100, 35);
}

// Cells of this size are given shares of a budget.
TEST(Forecast, LargeCellsKeepToABudgetAndLoseLittleToOneThatIsLoose) {
  const std::string roll = R"(host_link_mbit: 800 patch_s: 1000
      sketch { cells: 2 racks_per_cell: 5 hosts_per_rack: 20 host_memory_mib: 4096
               empty_percent: 10 guests { count: 200 memory_mib: 1024 } } )";
  const Forecast tight =
      predict_text(roll + "rules { budgets { name: 'b' max_moving: 1 } }").value();
  EXPECT_TRUE(tight.fits());
  EXPECT_EQ(tight.peak_in_flight(), 1u);
  const double loose_s = seconds_of(roll + "rules { budgets { name: 'b' max_moving: 150 } }");
  EXPECT_NEAR(loose_s / seconds_of(roll), 1, 0.1);
}

// The third cell begins a round later, of a patch, a move and a soak, so no two moves meet.
TEST(Forecast, OneCanaryOpensOnlyOneMoreCell) {
  const std::string roll = three_cells() + "patch_s: 1000 max_hosts_down: 3 ";
  EXPECT_NEAR(seconds_of(roll), 3 * (1000 + 100 + 600) + 1000 + 600, 35);
  EXPECT_NEAR(seconds_of(roll + "rules { budgets { name: 'b' max_moving: 1 } }"), seconds_of(roll),
              35);
}

TEST(Forecast, CellsTakeTurnsAtACeilingThatIsTooLowToShare) {
  EXPECT_NEAR(seconds_of(three_cells() + "evacuate: 'old' max_in_flight: 1"), 300, 2);
  EXPECT_NEAR(seconds_of(three_cells() + "evacuate: 'old' fleet_max_in_flight: 1"), 300, 3);
  EXPECT_NEAR(seconds_of(kTwoRacks + "fleet_max_in_flight: 1"), 200, 2);
  const std::string roll = three_cells() + "patch_s: 1000 canary_hosts: 0 ";
  EXPECT_NEAR(seconds_of(roll + "max_hosts_down: 3"), 2100, 2);
  EXPECT_NEAR(seconds_of(roll + "max_hosts_down: 1"), 6300, 3);
  EXPECT_EQ(predict_text(roll + "max_hosts_down: 1")->peak_hosts_down(), 1u);
}

TEST(Forecast, APatchMustKeepWithinBothOfItsLimits) {
  const std::string roll = three_cells() + "patch_s: 4500 ";
  for (const std::string raised : {"", "patch_deadline_s: 5000", "patch_time_limit_s: 5000"}) {
    const Forecast forecast = predict_text(roll + raised).value();
    EXPECT_FALSE(forecast.fits());
    EXPECT_NE(forecast.obstacle().find("_s of 3600"), std::string::npos);
  }
  EXPECT_TRUE(predict_text(roll + "patch_deadline_s: 5000 patch_time_limit_s: 0")->fits());
  EXPECT_FALSE(predict_text(three_cells() + "patch_s: 3600")->fits());
}

TEST(Forecast, APolicySetsAGuestsModeAndBandwidth) {
  const std::string capped = "rules { policies { name: 'p' bandwidth_mbit: 200 } }";
  EXPECT_NEAR(predict_text(kTwoRacks + capped)->hours().mean() * 3600, 400, 4);
  const std::string hybrid = "rules { policies { name: 'p' mode: hybrid } }";
  EXPECT_EQ(predict_text(kTwoRacks + hybrid)->split_s().mean(),
            predict_text(kTwoRacks + "mode: hybrid")->split_s().mean());
}

TEST(Forecast, HandsAGuestOverWholeUnlessItIsTooBusyOrThatIsForbidden) {
  const std::string hybrid = kTwoRacks + "mode: hybrid ";
  EXPECT_EQ(predict_text(hybrid)->whole_percent(), 100);
  EXPECT_EQ(predict_text(hybrid)->split_guest_hours(), 0);
  EXPECT_EQ(predict_text(hybrid + "rewritten_mib_per_s: 200")->whole_percent(), 0);
  EXPECT_EQ(predict_text(hybrid + "whole_handover_ms: 0")->whole_percent(), 0);
  const std::string policy = "policies { name: 'p' selector: 'name=x' whole_handover_ms: 0 }";
  EXPECT_EQ(predict_text(hybrid + "rules {" + policy + "}")->whole_percent(), 50);
  EXPECT_FALSE(predict_text(hybrid + "whole_handover_ms: 5001"));
}

TEST(Forecast, EveryCellWaitsForTheCanarysSoak) {
  // The second cell needs three patches in a row. The first cell's canary adds a patch and a soak,
  // and has no guest. So the second cell soaks a canary too, and then its last host.
  const std::string fleet = R"(
      hosts { id: "a" cell: "first" memory_mib: 1 }
      hosts { id: "b" cell: "second" memory_mib: 1 } hosts { id: "c" cell: "second" memory_mib: 1 }
      hosts { id: "d" cell: "second" memory_mib: 1 }
      host_link_mbit: 800 patch_s: 1000 max_hosts_down: 2 )";
  EXPECT_NEAR(predict_text(fleet + "canary_hosts: 0")->hours().mean() * 3600, 3000, 1);
  EXPECT_NEAR(predict_text(fleet + "canary_hosts: 1 soak_s: 600")->hours().mean() * 3600, 5800, 35);
}

TEST(Forecast, ARollHasItsUsualCanaryAndIsNoWiderThanItsWindowNeeds) {
  const std::string fleet = R"(
      sketch { racks_per_cell: 10 hosts_per_rack: 20 host_memory_mib: 4096
               guests { count: 200 memory_mib: 1024 } }
      host_link_mbit: 10000 patch_s: 3600 patch_deadline_s: 0 patch_time_limit_s: 0 )";
  const Forecast unhurried = predict_text(fleet + "window_hours: 100").value();
  EXPECT_TRUE(unhurried.fits());
  EXPECT_EQ(unhurried.peak_hosts_down(), 3u);
  // It is never wider than 5%, and the forecast goes on past a window that is too short.
  const Forecast hurried = predict_text(fleet + "window_hours: 10").value();
  EXPECT_FALSE(hurried.fits());
  EXPECT_EQ(hurried.hosts_unpatched(), 0);
  EXPECT_EQ(hurried.peak_hosts_down(), 10u);
  EXPECT_GT(hurried.hours().mean(), predict_text(fleet + "canary_hosts: 0")->hours().mean() + 1);
}

TEST(Forecast, StreamsShareAnUplink) {
  EXPECT_NEAR(predict_text(kTwoRacks)->hours().mean() * 3600, 100, 1);
  const Forecast shared = predict_text(kTwoRacks + "rack_uplink_mbit: 800 fill: true").value();
  EXPECT_EQ(shared.guests(), 2u);
  EXPECT_NEAR(shared.hours().mean() * 3600, 200, 1);
  EXPECT_NEAR(shared.split_s().mean(), 200, 1);
}

TEST(Forecast, ASwitchRebootFreezesEveryGuestThatIsSplitAcrossIt) {
  const std::string reboot = "aimed_faults { progress_percent: 50 for_s: 25 whole_rack: true } ";
  const Forecast forecast = predict_text(kTwoRacks + reboot).value();
  EXPECT_EQ(forecast.most_frozen_by_one(), 2u);
  EXPECT_EQ(forecast.pauses(), 2);
  EXPECT_NEAR(forecast.stall_s().mean() - forecast.calm_stall_s().mean(), 25, 0.3);
  EXPECT_EQ(predict_text(kTwoRacks + reboot + "mode: hybrid")->most_frozen_by_one(), 0u);
}

TEST(Forecast, GivesTheSameAnswerHoweverItsThreadsRun) {
  const std::string fleet = R"(
      sketch { cells: 4 racks_per_cell: 2 hosts_per_rack: 4 host_memory_mib: 4096
               guests { count: 64 memory_mib: 1024 } }
      host_link_mbit: 1000 patch_s: 10 flap_percent_per_hour: 10000 flap_s: 3
      switch_reboots { per_hour: 200 for_s: 5 } )";
  const Forecast forecast = predict_text(fleet).value();
  EXPECT_TRUE(forecast.fits());
  EXPECT_GT(forecast.pauses(), 10);
  EXPECT_EQ(forecast.DebugString(), predict_text(fleet)->DebugString());
}

TEST(Forecast, ReportsItsProgress) {
  Inventory inventory;
  ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(kTwoRacks + "runs: 2", &inventory));
  std::vector<double> shares;
  ASSERT_TRUE(predict(inventory, [&](Progress now) { shares.push_back(now.share_done); }));
  EXPECT_EQ(shares, (std::vector{0.25, 0.5, 0.75, 1.0}));
}

TEST(Forecast, RefusesAnInventoryThatCannotBe) {
  EXPECT_FALSE(predict_text("host_link_mbit: 1"));
  EXPECT_FALSE(predict_text(kTwoRacks + "evacuate: 'c'"));
  EXPECT_FALSE(predict_text(kTwoRacks + R"(
      vms { id: "p" host: "a1" memory_mib: 1 anti_affinity: "db" }
      vms { id: "q" host: "a2" memory_mib: 1 anti_affinity: " DB" })"));
  EXPECT_FALSE(predict_text(kTwoRacks + "cold_percent: 101"));
  EXPECT_FALSE(predict_text(kTwoRacks + "switch_reboots { for_s: -1 }"));
  EXPECT_FALSE(predict_text("hosts { id: 'a' } vms { host: 'b' memory_mib: 1 } host_link_mbit: 1"));
}

}  // namespace
}  // namespace ferry::forecast
