// What a roll goes on past, and what still stops it, on a whole Cell.
#include <gmock/gmock.h>

#include "core/fleet/testing/rig.h"

namespace ferry::fleet::testing::put_off {
namespace {

using ::testing::HasSubstr;

constexpr char kRollAll[] = "kind: rolling hosts: 'all' patch_level: 'new' canary_hosts: 1 ";

void give_each_a_guest(Rig& rig) {
  for (const auto& [name, host] : rig.hosts.hosts) rig.create(name, name, 512);
}

ModelHosts::Host& begin_soak(Rig& rig) {
  give_each_a_guest(rig);
  rig.submit(kRollAll + std::string("soak_s: 60 patch_deadline_s: 100"));
  EXPECT_TRUE(rig.run_until([&] { return rig.job().canary().state() == api::Canary::soaking; }));
  return rig.hosts[rig.job().canary().hosts(0)];
}

void cut_rack(Rig& rig, const std::string& rack, bool is_cut) {
  for (auto& [name, host] : rig.hosts.hosts) {
    if (host.self.rack() == rack) host.cut = is_cut;
  }
}

size_t count_patched(const Rig& rig) {
  return std::ranges::count_if(
      rig.hosts.hosts, [](const auto& entry) { return entry.second.self.patch_level() == "new"; });
}

// Returns the rack of the first. The second is in another, and can prove the patch.
std::string begin_two_soaks(Rig& rig) {
  give_each_a_guest(rig);
  rig.submit(
      "kind: rolling hosts: 'all' patch_level: 'new' canary_hosts: 2 soak_s: 60 patch_deadline_s: "
      "100");
  EXPECT_TRUE(rig.run_until([&] { return rig.job().hosts().done() == 2; }));
  rig.run(5s);
  return rig.host(rig.job().canary().hosts(0)).rack();
}

TEST(SilentRacks, TheRestOfTheFleetIsPatchedWhileOneCanarysRackFlapsOrIsAway) {
  for (const Duration calm : {0s, 20s}) {
    Rig rig(3, 3, 4096);
    const std::string rack = begin_two_soaks(rig);
    for (int turn = 0; turn < 200 && count_patched(rig) < 7; ++turn) {
      cut_rack(rig, rack, true);
      rig.run(5s);
      EXPECT_TRUE(turn < 3 || rig.job().held().empty()) << rig.job().held();
      cut_rack(rig, rack, false);
      rig.run(calm);
    }
    for (const auto& [name, host] : rig.hosts.hosts) {
      if (host.self.rack() == rack) continue;
      EXPECT_EQ(host.self.patch_level(), "new") << name;
    }
    EXPECT_THAT(rig.job().reason(), HasSubstr("it waits out an outage of rack " + rack));
    rig.run(200s);
    EXPECT_EQ(rig.finish().state(), api::Job::completed) << rig.job().reason();
    EXPECT_EQ(count_patched(rig), 9U);
  }
}

// The canary's rack has an outage of that form once the canary has passed.
api::Job::State roll_past_canarys_rack(const std::string& form) {
  Rig rig(3, 3, 4096);
  const std::string rack = begin_soak(rig).self.rack();
  EXPECT_TRUE(rig.run_until([&] { return rig.job().canary().state() == api::Canary::passed; }));
  const auto is_rest_patched = [&] {
    return std::ranges::all_of(rig.hosts.hosts, [&](const auto& entry) {
      return entry.second.self.rack() == rack || entry.second.self.patch_level() == "new";
    });
  };
  for (int turn = 0; turn < 200 && !is_rest_patched(); ++turn) {
    cut_rack(rig, rack, form != "flaps" || turn % 5 == 0);
    if (form == "election" && turn == 1) rig.elect();
    rig.run(5s);
  }
  if (!is_rest_patched()) return rig.job().state();
  cut_rack(rig, rack, false);
  rig.run(200s);
  return rig.finish().state();
}

TEST(SilentRacks, TheRestOfTheFleetIsPatchedOnceTheOnlyCanaryHasPassed) {
  EXPECT_EQ(roll_past_canarys_rack("away"), api::Job::completed);
  EXPECT_EQ(roll_past_canarys_rack("election"), api::Job::completed);
}

TEST(SilentRacks, OneThatFlapsKeepsAHostThatShowsThePatchIsNotToBlame) {
  EXPECT_EQ(roll_past_canarys_rack("flaps"), api::Job::completed);
}

TEST(HungGuests, OneOnAnUnpatchedHostKeepsNoOtherHostFromItsPatch) {
  Rig rig(2, 3, 4096);
  give_each_a_guest(rig);
  rig.submit(kRollAll + std::string("soak_s: 5 max_hosts_down: 1"));
  ModelHosts::Image& hung = rig.hosts["r0h1"].images.at("r0h1");
  hung.guest.mutable_condition()->set_trouble(wire::GuestCondition::UNRESPONSIVE);
  hung.ignores_stop = true;
  EXPECT_TRUE(rig.run_until([&] { return count_patched(rig) == 5; }, 900s));
  rig.run(100s);
  EXPECT_THAT(rig.job().reason(), HasSubstr("it has put off r0h1"));
  hung.guest.clear_condition();
  hung.ignores_stop = false;
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST(SilentRacks, OneRebootOfASwitchGivesTheRollNoSecondCanary) {
  Rig rig(3, 3, 4096);
  const std::string rack = begin_soak(rig).self.rack();
  cut_rack(rig, rack, true);
  rig.run(40s);
  cut_rack(rig, rack, false);
  rig.run(55s);
  EXPECT_EQ(count_patched(rig), 1U);
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST(SilentRacks, OneWithNoUnpatchedHostMayBeTheFirmware) {
  Rig rig(4, 1, 4096);
  begin_soak(rig).cut = true;
  rig.run(5s);
  EXPECT_THAT(rig.job().held(), HasSubstr("is silent after its patch"));
  EXPECT_TRUE(rig.run_until([&] { return rig.job().halted(); }, 100s));
  EXPECT_EQ(count_patched(rig), 1U);
}

TEST(SilentRacks, ANeighbourThatFallsSilentWhileTheRackIsHeardExcusesNothing) {
  Rig rig(1, 4, 4096);
  ModelHosts::Host& canary = begin_soak(rig);
  canary.cut = rig.hosts[canary.self.host() == "r0h3" ? "r0h2" : "r0h3"].cut = true;
  rig.run(5s);
  EXPECT_THAT(rig.job().held(), HasSubstr("is silent"));
  EXPECT_TRUE(rig.run_until([&] { return rig.job().halted(); }, 100s));
}

TEST(SilentRacks, AnOutageDoesNotHideAGuestThatHadHung) {
  Rig rig(3, 3, 4096);
  ModelHosts::Host& canary = begin_soak(rig);
  canary.images.begin()->second.guest.mutable_condition()->set_trouble(
      wire::GuestCondition::UNRESPONSIVE);
  rig.run(2s);
  cut_rack(rig, canary.self.rack(), true);
  rig.run(10s);
  EXPECT_THAT(rig.job().held(), HasSubstr("stopped or unresponsive"));
  EXPECT_TRUE(rig.run_until([&] { return rig.job().halted(); }, 100s));
  EXPECT_EQ(count_patched(rig), 1U);
}

TEST(SilentRacks, ARollDoesNotEndWhileAPatchedHostIsAwayWithItsRack) {
  Rig rig(2, 2, 4096);
  rig.submit("kind: rolling hosts: 'r0h0' patch_level: 'new' soak_s: 20");
  ASSERT_TRUE(rig.run_until([&] { return rig.host("r0h0").patched(); }));
  cut_rack(rig, "r0", true);
  rig.run(400s);
  EXPECT_EQ(rig.job().state(), api::Job::running);
  cut_rack(rig, "r0", false);
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

// A network card with bad firmware can flood its switch, and so silence unpatched hosts too.
TEST(SilentRacks, APatchThatSilencesEachRackThatItReachesGetsNoSecondCanaryUntilTheFirstIsSkipped) {
  for (const Duration calm : {0s, 20s}) {
    Rig rig(5, 2, 4096);
    const std::string canary = begin_soak(rig).self.host();
    for (int turn = 0; turn < 25; ++turn) {
      for (const bool is_cut : {true, false}) {
        for (const api::Host& host : rig.cell->hosts({})) {
          if (host.patched()) cut_rack(rig, host.rack(), is_cut);
        }
        rig.run(is_cut ? 20s : calm);
      }
    }
    EXPECT_EQ(count_patched(rig), 1U);
    rig.command("skip_host: '" + canary + "'");
    EXPECT_TRUE(rig.run_until([&] { return count_patched(rig) == 2; }, 20s));
  }
}

TEST(SilentRacks, ACanaryThatDiesInAnOutageHaltsTheRollOnceItsRackIsBack) {
  for (const Duration calm : {20s, 400s}) {
    Rig rig(3, 3, 4096);
    ModelHosts::Host& canary = begin_soak(rig);
    for (int turn = 0; turn < 10 && !rig.job().halted(); ++turn) {
      cut_rack(rig, canary.self.rack(), true);
      rig.run(20s);
      cut_rack(rig, canary.self.rack(), false);
      canary.cut = true;
      rig.run(calm);
    }
    EXPECT_THAT(rig.job().reason(), HasSubstr("is silent after its patch"));
    EXPECT_TRUE(rig.job().halted());
    EXPECT_EQ(count_patched(rig), 1U);
  }
}

TEST(SilentRacks, AHoldBecomesAHaltIfTheRackIsBackButForTheCanaryAndANeighbour) {
  Rig rig(3, 3, 4096);
  ModelHosts::Host& canary = begin_soak(rig);
  const std::string rack = canary.self.rack();
  cut_rack(rig, rack, true);
  rig.run(20s);
  rig.hosts[rack + (canary.self.host() == rack + "h2" ? "h1" : "h2")].cut = false;
  EXPECT_TRUE(rig.run_until([&] { return rig.job().halted(); }, 100s)) << rig.job().held();
  EXPECT_EQ(count_patched(rig), 1U);
}

TEST(SilentRacks, ElectionsWhileOneFlapsFailNoHost) {
  for (const bool in_silence : {false, true}) {
    Rig rig(3, 3, 4096);
    const std::string rack = begin_soak(rig).self.rack();
    for (int turn = 0; turn < 20; ++turn) {
      for (const bool is_cut : {true, false}) {
        cut_rack(rig, rack, is_cut);
        rig.run(5s);
        if (turn % 2 == 0 && turn < 8 && is_cut == in_silence) rig.elect();
        rig.run(5s);
      }
    }
    rig.run(200s);
    EXPECT_EQ(rig.finish().state(), api::Job::completed) << rig.job().reason();
  }
}

TEST(SilentRacks, OneThatFellSilentBeforeAnElectionHoldsNothingUp) {
  for (const Duration before : {0s, 60s}) {
    Rig rig(3, 3, 4096);
    const std::string rack = begin_two_soaks(rig);
    cut_rack(rig, rack, true);
    rig.run(before);
    rig.elect();
    EXPECT_TRUE(rig.run_until([&] { return count_patched(rig) == 7; }, 900s)) << rig.job().reason();
    cut_rack(rig, rack, false);
    rig.run(200s);
    EXPECT_EQ(rig.finish().state(), api::Job::completed) << rig.job().reason();
  }
}

TEST(SilentRacks, AnElectionDoesNotExcuseACanaryThatFellSilentBeforeOrAfterItsRack) {
  for (const bool is_first : {true, false}) {
    Rig rig(3, 3, 4096);
    ModelHosts::Host& canary = begin_soak(rig);
    cut_rack(rig, canary.self.rack(), !is_first);
    canary.cut = is_first;
    rig.run(15s);
    cut_rack(rig, canary.self.rack(), true);
    rig.run(5s);
    rig.elect();
    EXPECT_TRUE(rig.run_until([&] { return rig.job().halted(); }, 110s));
    EXPECT_EQ(count_patched(rig), 1U);
  }
}

TEST(SilentRacks, NeighboursThatHaveLongBeenSilentExcuseNoCanaryThatFallsSilentInAnElection) {
  for (const Duration before : {15s, 100s}) {
    Rig rig(3, 3, 4096);
    ModelHosts::Host& canary = begin_soak(rig);
    cut_rack(rig, canary.self.rack(), true);
    canary.cut = false;
    rig.run(before);
    const size_t patched = count_patched(rig);
    canary.cut = true;
    rig.elect();
    EXPECT_TRUE(rig.run_until([&] { return rig.job().halted(); }, 110s));
    EXPECT_EQ(count_patched(rig), patched);
  }
}

// r0 has the patch, and the roll waits for r1h0.
void patch_a_whole_rack(Rig& rig) {
  rig.hosts["r1h0"].cut = true;
  rig.run(5s);
  rig.submit(kRollAll + std::string("patch_deadline_s: 900"));
  ASSERT_TRUE(rig.run_until([&] { return rig.job().hosts().done() == 5; }));
}

TEST(SilentRacks, OneWhoseHostsAllHaveThePatchHoldsTheRollUntilItIsBackOrOverdue) {
  for (const bool returns : {true, false}) {
    Rig rig(2, 3, 4096);
    patch_a_whole_rack(rig);
    cut_rack(rig, "r0", true);
    rig.run(5s);
    rig.hosts["r1h0"].cut = false;
    if (returns) rig.elect();
    rig.run(returns ? 600s : 900s);
    EXPECT_EQ(count_patched(rig), 5U);
    EXPECT_EQ(rig.job().halted(), !returns);
    cut_rack(rig, "r0", false);
    EXPECT_EQ(rig.finish().state(), returns ? api::Job::completed : api::Job::paused);
  }
}

TEST(SilentRacks, OneWhoseHostsAllHaveThePatchHaltsTheRollIfItKeepsFlapping) {
  Rig rig(2, 3, 4096);
  patch_a_whole_rack(rig);
  for (int turn = 0; turn < 17; ++turn) {
    cut_rack(rig, "r0", turn % 2 == 0);
    rig.run(20s);
  }
  EXPECT_TRUE(rig.job().halted());
}

TEST(Losses, OneStopsNothingIfTheRollHasTouchedNeitherTheGuestNorItsHost) {
  Rig rig(2, 3, 4096);
  begin_soak(rig);
  const std::vector<api::Migration> moves = rig.cell->migrations({});
  auto& [name, host] = *std::ranges::find_if(rig.hosts.hosts, [&](const auto& entry) {
    return std::ranges::count(moves, entry.first, &api::Migration::vm) == 0;
  });
  rig.hosts.kill_guest(host, name);
  rig.run(2s);
  rig.elect();
  EXPECT_FALSE(rig.run_until([&] { return rig.job().halted(); }, 600s));
  EXPECT_EQ(count_patched(rig), 6U);
  EXPECT_EQ(rig.job().state(), api::Job::failed);
  EXPECT_EQ(rig.job().vms().lost(), 1U);
  EXPECT_EQ(rig.job().reason(),
            "1 guest lost; guests that it had not moved died meanwhile: " + name);
  EXPECT_EQ(rig.vm(name).state(), api::Vm::lost);
}

TEST(Losses, OneHaltsTheRollIfItHadMovedTheGuestThoughItsHostIsUnpatched) {
  Rig rig(2, 3, 4096);
  rig.reboots_safe_hosts = false;
  give_each_a_guest(rig);
  rig.submit(kRollAll);
  ASSERT_TRUE(rig.run_until([&] { return rig.job().vms().moved() == 1; }));
  const std::string guest = rig.cell->migrations({}).at(0).vm();
  rig.hosts.kill_guest(rig.hosts[rig.vm(guest).host()], guest);
  rig.run(2s);
  EXPECT_TRUE(rig.job().halted());
  EXPECT_THAT(rig.job().reason(), HasSubstr("was lost on it before its patch had begun"));
}

TEST(Losses, AGuestThatWasWronglyPresumedLostHaltsTheRollWhenItDiesOnThePatch) {
  Rig rig(1, 2, 4096);
  rig.create("vm", "r0h0", 512);
  rig.hosts["r0h0"].cut = true;
  ASSERT_TRUE(rig.run_until([&] { return rig.vm("vm").state() == api::Vm::presumed_lost; }, 400s));
  rig.submit(kRollAll + std::string("soak_s: 60 must_fit: false"));
  rig.hosts["r0h0"].cut = false;
  ASSERT_TRUE(rig.run_until([&] { return rig.job().vms().moved() == 1; }));
  rig.hosts.kill_guest(rig.hosts["r0h1"], "vm");
  EXPECT_TRUE(rig.run_until([&] { return rig.job().halted(); }, 5s));
  EXPECT_EQ(rig.job().vms().lost(), 1U);
}

TEST(Losses, AHostThatFailsForOneStaysClosedThoughTheRollToleratesIt) {
  Rig rig(2, 3, 4096);
  give_each_a_guest(rig);
  rig.submit(kRollAll + std::string("soak_s: 10 max_failed_hosts: 1"));
  ASSERT_TRUE(rig.run_until([&] { return rig.job().canary().state() == api::Canary::soaking; }));
  ModelHosts::Host& canary = rig.hosts[rig.job().canary().hosts(0)];
  const std::string name = canary.self.host();
  // A source that has yet to learn that its move is complete would keep the lost guest's image.
  rig.run(1s);
  rig.hosts.kill_guest(canary, std::string(canary.images.begin()->first));
  ASSERT_TRUE(rig.run_until([&] { return rig.job().failures_size() == 1; }));
  EXPECT_THAT(rig.job().failures(0).reason(), HasSubstr("was lost on it"));
  EXPECT_EQ(rig.finish().state(), api::Job::failed);
  EXPECT_EQ(count_patched(rig), 6U);
  EXPECT_NE(rig.host(name).state(), api::in_service);
  rig.command("uncordon_host: '" + name + "'");
  EXPECT_TRUE(rig.run_until([&] { return rig.host(name).state() == api::in_service; }));
}

TEST(Losses, AHostThatLostPowerWithItsRackIsTakenBackByAnUncordon) {
  Rig rig(3, 3, 4096, {.power_probe = true});
  ModelHosts::Host& canary = begin_soak(rig);
  cut_rack(rig, canary.self.rack(), true);
  rig.run(5s);
  rig.hosts.power_off(canary);
  ASSERT_TRUE(rig.run_until([&] { return rig.job().halted(); }));
  EXPECT_THAT(rig.job().reason(), HasSubstr("in an outage of rack"));
  rig.hosts.power_on(canary);
  cut_rack(rig, canary.self.rack(), false);
  rig.run(10s);
  rig.command("uncordon_host: '" + canary.self.host() + "'");
  EXPECT_EQ(rig.command("resume_job: 'job'").job().state(), api::Job::running);
  EXPECT_FALSE(rig.run_until([&] { return rig.job().halted(); }, 30s));
}

// Answers the before-move command, which fails for the guests that `refuses` picks.
void answer_moves(Rig& rig, const std::function<bool(const std::string&)>& refuses) {
  rig.after_step = [&rig, refuses, answered = std::set<std::string>()]() mutable {
    for (const api::Migration& move : rig.cell->migrations({.active = true})) {
      if (!answered.insert(move.id()).second) continue;
      rig.cell->handle_approval(MigrationId(move.id()), refuses(move.vm()) ? "not yet" : "",
                                rig.now);
    }
  };
}

TEST(Vetoes, OneHoldsUpOnlyItsOwnHost) {
  Rig rig(2, 3, 4096, {.before_move_command = true});
  give_each_a_guest(rig);
  std::string vetoed;
  answer_moves(rig, [&](const std::string& guest) {
    if (vetoed.empty()) vetoed = guest;  // the first canary's
    return guest == vetoed;
  });
  rig.submit(kRollAll + std::string("soak_s: 5 max_hosts_down: 1"));
  ASSERT_TRUE(rig.run_until([&] { return count_patched(rig) == 5; }));
  rig.run(600s);
  EXPECT_EQ(rig.job().state(), api::Job::running);
  EXPECT_EQ(rig.vm(vetoed).host(), vetoed);
  EXPECT_THAT(rig.job().reason(), HasSubstr("it has put off " + vetoed));
  EXPECT_EQ(rig.host(vetoed).state(), api::in_service);
  vetoed = "no guest";
  rig.run(300s);
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
  EXPECT_EQ(count_patched(rig), 6U);
}

TEST(Vetoes, ACommandThatRefusesEveryGuestClosesNoMoreHostsThanTheRollMayHaveDown) {
  Rig rig(2, 3, 4096, {.before_move_command = true});
  give_each_a_guest(rig);
  answer_moves(rig, [](const std::string&) { return true; });
  rig.submit(kRollAll + std::string("max_hosts_down: 1"));
  const auto closes_too_many = [&] {
    return std::ranges::count(rig.cell->hosts({}), api::in_service, &api::Host::state) < 5;
  };
  EXPECT_FALSE(rig.run_until(closes_too_many, 400s));
  EXPECT_EQ(rig.job().state(), api::Job::running);
  EXPECT_TRUE(rig.job().stuck());
}

using Policy = api::Rules::Policy;

// The guest `gpu` may never move, and shares r0h0 with one that may.
void pin_a_guest(Rig& rig, Policy::IfUnmovable if_unmovable) {
  give_each_a_guest(rig);
  rig.create("gpu", "r0h0", 512);
  api::Rules rules;
  Policy& policy = *rules.add_policies();
  policy.set_name("pinned");
  policy.set_selector("name=gpu");
  policy.set_never_move(true);
  policy.set_if_unmovable(if_unmovable);
  rig.cell->set_rules(rules);
}

bool is_refused(Rig& rig, const std::string& request) {
  const api::Plan plan = rig.submit(request + " dry_run: true").plan();
  return std::ranges::any_of(plan.unplaced(), &api::Waiting::fits_nowhere);
}

TEST(UnmovableGuests, AJobFailsForOneWhosePolicyCannotBeFollowed) {
  for (const auto policy : {Policy::fail, Policy::skip_host, Policy::command}) {
    Rig rig(2, 2, 4096);
    pin_a_guest(rig, policy);
    EXPECT_TRUE(is_refused(rig, "kind: evacuate hosts: 'r0h0'"));
    rig.submit("kind: evacuate hosts: 'r0h0'");
    EXPECT_EQ(rig.finish().state(), api::Job::failed);
  }
}

TEST(UnmovableGuests, ARollSkipsTheHostAndLeavesItInService) {
  Rig rig(2, 2, 4096);
  pin_a_guest(rig, Policy::skip_host);
  EXPECT_FALSE(is_refused(rig, kRollAll));
  rig.submit(kRollAll);
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
  EXPECT_THAT(rig.job().reason(), HasSubstr("such as r0h0 for gpu, by the policy pinned"));
  EXPECT_EQ(count_patched(rig), 3U);
  EXPECT_EQ(rig.host("r0h0").state(), api::in_service);
}

TEST(UnmovableGuests, AJobWaitsUntilTheGuestHasGoneAndRunsTheCommandOnlyIfAsked) {
  for (const std::string request : {kRollAll, "kind: evacuate hosts: 'r0h0'"}) {
    for (const auto policy : {Policy::wait, Policy::command}) {
      Rig rig(2, 2, 4096, {.unmovable_command = true});
      pin_a_guest(rig, policy);
      EXPECT_FALSE(is_refused(rig, request));
      rig.submit(request);
      rig.run(400s);
      EXPECT_THAT(rig.job().reason(), HasSubstr("wait for guests that can't move: gpu"));
      ASSERT_EQ(rig.unmovable_guests.size(), policy == Policy::command ? 2U : 0U);
      for (const UnmovableGuest& guest : rig.unmovable_guests) {
        EXPECT_EQ(guest.name, "gpu");
        EXPECT_TRUE(rig.cell->is_still_unmovable(guest));
        rig.command("pause_job: 'job'");
        EXPECT_FALSE(rig.cell->is_still_unmovable(guest));
        rig.command("resume_job: 'job'");
      }
      rig.command("delete_vm: 'gpu'");
      EXPECT_EQ(rig.finish().state(), api::Job::completed) << rig.job().reason();
    }
  }
}

void set_policy_of_all(Rig& rig, Policy::IfUnmovable if_unmovable) {
  api::Rules rules;
  Policy& policy = *rules.add_policies();
  policy.set_name("all");
  policy.set_selector("name");
  policy.set_if_unmovable(if_unmovable);
  rig.cell->set_rules(rules);
}

TEST(UnmovableGuests, NoneIsGivenUpOnWhileItsRoomIsInARackThatTheRollWaitsOut) {
  for (const auto policy : {Policy::skip_host, Policy::command}) {
    Rig rig(2, 2, 4096, {.unmovable_command = true});
    set_policy_of_all(rig, policy);
    for (const char* host : {"r0h1", "r1h0", "r1h1"}) rig.create(host, host, 3072);
    rig.submit("kind: rolling hosts: ['r0h0', 'r1h0'] patch_level: 'new' max_hosts_down: 1");
    ASSERT_TRUE(rig.run_until([&] { return rig.hosts["r0h0"].self.patch_level() == "new"; }));
    rig.command("pause_job: 'job'");
    rig.run(5s);
    cut_rack(rig, "r0", true);
    rig.run(5s);
    rig.command("resume_job: 'job'");
    rig.run(120s);
    ASSERT_EQ(rig.vm("r1h0").host(), "r1h0");
    EXPECT_TRUE(rig.unmovable_guests.empty());
    cut_rack(rig, "r0", false);
    EXPECT_EQ(rig.finish().state(), api::Job::completed) << rig.job().reason();
    EXPECT_EQ(count_patched(rig), 2U) << rig.job().reason();
  }
}

TEST(UnmovableGuests, AHostThatIsSkippedWhileItIsEmptiedReturnsToService) {
  Rig rig(1, 2, 4096, {.before_move_command = true});
  set_policy_of_all(rig, Policy::skip_host);
  rig.create("big", "r0h0", 3072);
  rig.submit("kind: rolling hosts: 'r0h0' patch_level: 'new'");
  ASSERT_TRUE(rig.run_until([&] { return !rig.cell->migrations({.active = true}).empty(); }));
  rig.command("cordon_host { host: 'r0h1' }");
  answer_moves(rig, [](const std::string&) { return true; });
  EXPECT_EQ(rig.finish().state(), api::Job::completed) << rig.job().reason();
  rig.run(5s);
  EXPECT_EQ(rig.host("r0h0").state(), api::in_service);
}

TEST(UnmovableGuests, AQueuedCommandDoesNotBeginOnceItsGuestHasRoom) {
  Rig rig(1, 2, 4096, {.unmovable_command = true});
  set_policy_of_all(rig, Policy::command);
  for (const char* guest : {"a", "b"}) rig.create(guest, "r0h0", 1536);
  rig.create("other", "r0h1", 3072);
  rig.submit("kind: evacuate hosts: 'r0h0' max_in_flight: 1");
  ASSERT_TRUE(rig.run_until([&] { return rig.unmovable_guests.size() == 2; }));
  rig.command("delete_vm: 'other'");
  ASSERT_TRUE(rig.run_until([&] { return !rig.cell->migrations({}).empty(); }));
  rig.step();
  for (const UnmovableGuest& guest : rig.unmovable_guests) {
    EXPECT_FALSE(rig.cell->is_still_unmovable(guest)) << guest.name;
  }
}

}  // namespace
}  // namespace ferry::fleet::testing::put_off
