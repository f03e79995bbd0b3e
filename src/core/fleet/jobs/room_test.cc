// How jobs make room, wait for it and give up on it, on a whole Cell.
#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "core/fleet/testing/rig.h"

namespace ferry::fleet::testing::room {
namespace {

using ::testing::HasSubstr;

void set_policy(Rig& rig, const std::string& text) {
  api::Rules rules;
  ASSERT_TRUE(
      google::protobuf::TextFormat::ParseFromString("name: 'p' " + text, rules.add_policies()));
  rig.cell->set_rules(rules);
}

// The large guest of the rack's first host fits once a small one has stepped aside.
void scatter(Rig& rig, const std::string& rack = "r0") {
  const std::string here = "host_selector: 'rack=" + rack + "'";
  rig.create(rack + "-large", rack + "h0", 1536, here);
  rig.create(rack + "-small1", rack + "h1", 704, here + " labels: 'in=" + rack + "'");
  rig.create(rack + "-small2", rack + "h2", 768, here + " labels: 'in=" + rack + "'");
}

TEST(StepsAside, AGuestStepsAsideToALastResortOnlyIfNothingElseWorks) {
  Rig rig(1, 4, 2048);
  rig.hosts["r0h3"].self.set_memory_pages(1024 * kMiB / kPageBytes);
  scatter(rig);
  rig.create("victim", "r0h3", 64);
  rig.hosts.kill_guest(rig.hosts["r0h3"], "victim");
  rig.run(2s);
  rig.submit("hosts: 'r0h0'");
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
  EXPECT_TRUE(rig.hosts["r0h3"].images.empty());
}

TEST(StepsAside, GuestsThatWaitForAnIdleRollStepAsideAfterTheirNotice) {
  for (const std::string more : {"urgent: true", ""}) {
    Rig rig(1, 3, 2048);
    scatter(rig);
    set_policy(rig, "notice_s: 20");
    rig.submit("kind: rolling hosts: 'r0h1' hosts: 'r0h2' not_before: 4e9", "roll");
    EXPECT_TRUE(rig.submit("hosts: 'r0h0' dry_run: true " + more).plan().fits());
    rig.submit("hosts: 'r0h0' " + more);
    EXPECT_EQ(rig.finish().state(), api::Job::completed) << more;
  }
}

TEST(OtherJobs, ARollWaitsForTheRoomOfAHostThatAnotherRollPatches) {
  Rig rig(1, 2, 2048);
  rig.create("vm", "r0h1", 512);
  rig.submit("kind: rolling hosts: 'r0h0' patch_deadline_s: 600", "other");
  ASSERT_TRUE(rig.run_until([&] { return !rig.hosts["r0h0"].powered; }));
  rig.hosts["r0h0"].cut = true;
  rig.submit("kind: rolling hosts: 'r0h1'");
  rig.run(400s);
  rig.hosts["r0h0"].cut = false;
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST(OtherJobs, AJobWaitsForNoRollWhoseHostItsGuestMayNotUse) {
  for (const std::string form :
       {"policy", "guest", "job", "budget", "size", "hypervisor", "none"}) {
    Rig rig(2, 1, 2048);
    ModelHosts::Host& spare = rig.hosts["r0h0"];
    if (form == "size") spare.self.set_memory_pages(256 * kMiB / kPageBytes);
    if (form == "hypervisor") spare.self.set_no_model_guests("it runs only real VMs");
    rig.create("vm", "r1h0", 512, form == "guest" ? "host_selector: 'rack=r1'" : "");
    if (form == "policy") set_policy(rig, "hosts: 'rack=r1'");
    if (form == "budget") {
      api::Rules rules;
      rules.add_budgets()->set_name("closed");
      rules.mutable_budgets(0)->set_max_moving(0);
      rig.cell->set_rules(rules);
    }
    rig.reboots_safe_hosts = false;
    rig.submit("kind: rolling hosts: 'r0h0' patch_deadline_s: 600", "other");
    rig.run(5s);
    rig.submit(std::string("hosts: 'r1h0' urgent: true ") +
               (form == "job" ? "destination_selector: 'rack=r1'" : ""));
    rig.run(20s);
    EXPECT_EQ(rig.job().state(), form == "none" ? api::Job::running : api::Job::failed) << form;
  }
}

TEST(OtherJobs, AJobWaitsForARollsHostOnlyIfAnotherGuestMayStepAsideToIt) {
  for (const bool may : {true, false}) {
    Rig rig(2, 2, 2048);
    rig.command("cordon_host { host: 'r0h1' }");
    rig.create("vm", "r1h0", 1536, "host_selector: 'rack=r1'");
    rig.create("other", "r1h1", 1024, may ? "" : "host_selector: 'rack=r1'");
    rig.reboots_safe_hosts = false;
    rig.submit("kind: rolling hosts: 'r0h0' patch_deadline_s: 600", "other");
    rig.run(5s);
    rig.submit("hosts: 'r1h0'");
    rig.run(20s);
    EXPECT_EQ(rig.job().state(), may ? api::Job::running : api::Job::failed);
    rig.hosts.power_off(rig.hosts["r0h0"]);
    rig.hosts.power_on(rig.hosts["r0h0"]);
    EXPECT_EQ(rig.finish().state(), may ? api::Job::completed : api::Job::failed);
  }
}

TEST(OtherJobs, OnesSelectorFailsNoOther) {
  const std::string nowhere = " destination_selector: 'rack=none'";
  const std::string move = "kind: migrate vm: 'vm'";
  const std::vector<std::pair<std::string, std::string>> pairs{
      {move + nowhere, "hosts: 'r0h0'"},
      {move + nowhere, "kind: rolling hosts: 'r0h0'"},
      {"hosts: 'r0h0' urgent: true" + nowhere, move}};
  for (const auto& [doomed, sound] : pairs) {
    for (const std::string wanted : {"fail", "wait"}) {
      Rig rig(1, 2, 2048);
      rig.create("vm", "r0h0", 512);
      set_policy(rig, "if_unmovable: " + wanted);
      rig.submit(doomed, "doomed");
      rig.submit(sound);
      EXPECT_EQ(rig.finish().state(), api::Job::completed) << doomed << " / " << sound;
    }
  }
}

TEST(OtherJobs, ARollAndAMoveThatAvoidsItsCanaryDoNotAwaitEachOther) {
  Rig rig(1, 2, 2048);
  rig.create("gold", "r0h1", 512);
  rig.create("web", "r0h1", 512, "host_selector: 'name=r0h1'");
  set_policy(rig, "selector: 'name=gold' never_canary: true");
  rig.submit("kind: rolling hosts: 'all' patch_level: 'new' canary_hosts: 1 soak_s: 5");
  ASSERT_TRUE(rig.run_until([&] { return !rig.hosts["r0h0"].powered; }));
  rig.submit("kind: migrate vm: 'gold'", "move");
  EXPECT_TRUE(rig.run_until(
      [&] { return rig.job().ended_at() > 0 && rig.job("move").ended_at() > 0; }, 120s));
}

TEST(OtherJobs, SuchAMoveDoesNotAwaitTheRollIfAnotherHostHasRoom) {
  for (const std::string more : {"destination: 'r0h2'", ""}) {
    Rig rig(1, 3, 2048);
    rig.create("gold", "r0h1", 512);
    rig.create("web", "r0h1", 512);
    rig.command("cordon_host { host: 'r0h0' }");
    rig.submit(
        "kind: rolling hosts: 'r0h0' hosts: 'r0h1' patch_level: 'new' canary_hosts: 1 soak_s: 1 "
        "destination_selector: 'name!=r0h2'");
    api::Rules rules;
    ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(
        "policies { name: 'gold' selector: 'name=gold' never_canary: true if_unmovable: wait } "
        "policies { name: 'all' if_unmovable: wait }",
        &rules));
    rig.cell->set_rules(rules);
    rig.run(30s);
    rig.submit("kind: migrate vm: 'gold' " + more, "move");
    EXPECT_EQ(rig.finish("move").state(), api::Job::completed) << more;
  }
}

TEST(OtherJobs, ABookedMoveDoesNotStartARollsNoticeAgain) {
  Rig rig(1, 2, 2048);
  rig.create("vm", "r0h1", 512);
  set_policy(rig, "notice_s: 100");
  rig.submit("kind: migrate vm: 'vm' not_before: 4e9", "move");
  rig.submit("kind: rolling hosts: 'all' patch_level: 'new'");
  rig.run(80s);
  rig.hosts["r0h0"].cut = true;
  ASSERT_TRUE(rig.run_until([&] { return !rig.job().held().empty(); }));
  rig.hosts["r0h0"].cut = false;
  rig.run(40s);
  EXPECT_EQ(rig.vm("vm").host(), "r0h0");
}

TEST(OtherJobs, ADryRunLeavesTheRoomThatIsKeptForTheirGuests) {
  Rig rig(1, 3, 2048);
  rig.create("large", "r0h0", 1536);
  rig.create("small", "r0h1", 768);
  set_policy(rig, "selector: 'name=large' notice_s: 3600");
  rig.submit("hosts: 'r0h0'", "other");
  EXPECT_THAT(rig.submit("hosts: 'r0h1' dry_run: true").plan().DebugString(),
              HasSubstr("the room left is needed"));
}

TEST(StepsAside, APlanThatWaitsForANoticeHoldsUpNoOtherJob) {
  Rig rig(2, 3, 2048);
  scatter(rig, "r0");
  scatter(rig, "r1");
  set_policy(rig, "selector: 'in=r0' notice_s: 3600");
  rig.submit("hosts: 'r0h0'", "earlier");
  rig.submit("hosts: 'r1h0'");
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
  EXPECT_EQ(rig.job("earlier").state(), api::Job::running);
}

TEST(StepsAside, AnotherGuestStepsAsideForOneThatIsVetoed) {
  Rig rig(1, 3, 2048, {.before_move_command = true});
  scatter(rig);
  rig.after_step = [&] {
    for (const api::Migration& move : rig.cell->migrations({.active = true})) {
      rig.cell->handle_approval(MigrationId(move.id()), move.vm() == "r0-small1" ? "no" : "",
                                rig.now);
    }
  };
  rig.submit("hosts: 'r0h0'");
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST(StepsAside, ARollDoesSoWhileAnotherOfItsHostsIsUnderNotice) {
  Rig rig(2, 3, 2048);
  scatter(rig);
  rig.create("gold", "r1h0", 64);
  set_policy(rig, "selector: 'name=gold' notice_s: 3600");
  rig.submit("kind: rolling hosts: 'r0h0' hosts: 'r1h0' patch_level: 'new'");
  EXPECT_TRUE(rig.run_until([&] { return rig.host("r0h0").patched(); }, 60s));
}

TEST(KeepingRoom, NoneIsKeptWhereASpreadForbidsItsGuestToGo) {
  Rig rig(2, 2, 2048);
  rig.create("db0", "r0h0", 1536, "anti_affinity: 'db'");
  rig.create("db1", "r1h0", 1792, "anti_affinity: 'db'");
  rig.create("web", "r0h0", 512);
  rig.create("a", "r0h1", 1792);
  rig.create("b", "r1h1", 256);
  set_policy(rig, "keep_spread: true");
  rig.submit("hosts: 'r0h0'");
  EXPECT_THAT(rig.finish().reason(), HasSubstr("1 of its guests fit nowhere"));
  EXPECT_EQ(rig.vm("web").host(), "r1h1");
}

TEST(Patience, AJobWaitsForRoomThatIsOnlyAway) {
  for (const std::string form : {"silent", "fallback", "moving"}) {
    for (const Duration away : {20s, 58s}) {
      Rig rig(1, 3, 2048);
      rig.create("web", "r0h0", 1536);
      rig.create("other", "r0h1", 1536);
      ModelHosts::Host& spare = rig.hosts["r0h2"];
      spare.cut = form == "silent";
      spare.self.set_over_fallback(form == "fallback");
      spare.slowdown = 100;
      if (form == "moving") rig.submit("kind: migrate vm: 'other' destination: 'r0h2'", "move");
      rig.run(4s);
      rig.submit("kind: rolling hosts: 'r0h0' patch_level: 'new'");
      rig.run(away);
      spare.cut = false;
      spare.self.set_over_fallback(false);
      spare.slowdown = 1;
      EXPECT_EQ(rig.finish().state(), api::Job::completed) << form << ": " << rig.job().reason();
    }
  }
}

TEST(Patience, AClosedHostThatKeepsRebootingHoldsUpNoVerdict) {
  Rig rig(1, 3, 2048);
  rig.create("web", "r0h0", 1536);
  rig.create("other", "r0h1", 1536);
  rig.command("cordon_host { host: 'r0h2' }");
  rig.submit("kind: migrate vm: 'web'");
  for (int reboots = 0; reboots < 5; ++reboots) {
    rig.hosts.power_off(rig.hosts["r0h2"]);
    rig.run(2500ms);
    rig.hosts.power_on(rig.hosts["r0h2"]);
    rig.run(1s);
  }
  EXPECT_EQ(rig.job().state(), api::Job::failed);
}

TEST(Places, AHostThatIsCalledDeadAsItsTurnComesAwaitsAnother) {
  Rig rig(1, 3, 2048);
  rig.create("vm", "r0h2", 512);
  rig.submit(
      "kind: rolling hosts: 'r0h0' hosts: 'r0h1' patch_level: 'new' canary_hosts: 1 soak_s: 200");
  const auto has_its_turn = [](const auto& entry) {
    return entry.second.host().name() == "r0h0" &&
           entry.second.host().phase() == records::Host::LATCHING;
  };
  ASSERT_TRUE(rig.run_until([&] { return std::ranges::any_of(rig.store, has_its_turn); }));
  rig.hosts["r0h0"].cut = true;
  rig.run(5s);
  rig.command("declare_dead { host: 'r0h0' }");
  ASSERT_TRUE(rig.run_until([&] { return rig.hosts["r0h1"].self.patch_level() == "new"; }));
  rig.hosts["r0h0"].cut = false;
  rig.run(5s);
  rig.command("uncordon_host: 'r0h0'");
  rig.run(30s);
  EXPECT_NE(rig.hosts["r0h0"].self.patch_level(), "new");
  EXPECT_TRUE(rig.run_until([&] { return rig.hosts["r0h0"].self.patch_level() == "new"; }));
}

TEST(CrowdedHosts, OneGuestsPolicyAnswersForAll) {
  for (const std::string wanted : {"skip_host", "wait", "command"}) {
    Rig rig(1, 2, 2048, {.unmovable_command = true});
    rig.create("one", "r0h0", 700);
    rig.create("two", "r0h0", 800);
    rig.create("filler", "r0h1", 1024);
    set_policy(rig, "if_unmovable: " + wanted);
    const api::Plan plan = rig.submit("kind: rolling hosts: 'r0h0' dry_run: true").plan();
    EXPECT_EQ(plan.unplaced_size(), 2);
    EXPECT_TRUE(std::ranges::none_of(plan.unplaced(), &api::Waiting::fits_nowhere));
    rig.submit("kind: rolling hosts: 'r0h0'");
    rig.run(60s);
    EXPECT_EQ(rig.job().state(), wanted == "skip_host" ? api::Job::completed : api::Job::running);
    EXPECT_EQ(rig.unmovable_guests.size(), wanted == "command" ? 1U : 0U);
  }
}

TEST(DryRuns, OneListsAGuestThatHangsOrWhoseNoticeOutlastsTheWindow) {
  Rig rig(1, 2, 2048);
  rig.create("vm", "r0h0", 512);
  const auto objection = [&](const std::string& more) {
    const api::Plan plan = rig.submit("hosts: 'r0h0' dry_run: true " + more).plan();
    return plan.fits() ? "" : plan.unplaced(0).reason();
  };
  const std::string window = "not_after: " + std::to_string(rig.events.back().time() + 100);
  EXPECT_EQ(objection(window), "");
  set_policy(rig, "notice_s: 200");
  EXPECT_THAT(objection(window), HasSubstr("notice"));
  rig.hosts["r0h0"].images.at("vm").guest.mutable_condition()->set_trouble(
      wire::GuestCondition::UNRESPONSIVE);
  rig.run(2s);
  EXPECT_THAT(objection(""), HasSubstr("unresponsive"));
}

}  // namespace
}  // namespace ferry::fleet::testing::room
