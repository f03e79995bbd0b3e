// Making room, keeping groups spread, and giving notice, under a leader.
#include <gmock/gmock.h>

#include <set>

#include "core/fleet/model/hosts_down.h"
#include "core/fleet/testing/rig.h"

namespace ferry::fleet::testing {
namespace {

using ::testing::HasSubstr;

constexpr const char* kRollAll = R"(kind: rolling hosts: "all" patch_level: "new" soak_s: 1 )";

api::Plan rehearse(Rig& rig, const std::string& request) {
  rig.run(1s);
  return rig.submit(request + " dry_run: true", "rehearsal").plan();
}

void set_policy(Rig& rig, const std::function<void(api::Rules::Policy&)>& edit) {
  api::Rules rules;
  api::Rules::Policy& policy = *rules.add_policies();
  policy.set_name("policy");
  edit(policy);
  rig.cell->set_rules(rules);
}

bool has_spread_concern(const Rig& rig) {
  return std::ranges::count(rig.cell->status().concerns(), api::Concern::spread_narrowed,
                            &api::Concern::kind) > 0;
}

// Each host has 1024 MiB free, and a guest of 2048.
class MakingRoom : public ::testing::Test {
 protected:
  MakingRoom() {
    for (const std::string host : {"r0h0", "r0h1", "r0h2", "r0h3"}) {
      rig.create("big-" + host, host, 2048);
      for (const std::string name : {"a-", "b-"}) rig.create(name + host, host, 512);
    }
  }

  Rig rig{1, 4, 4096};
};

TEST_F(MakingRoom, AnEvacuationMovesTheFewestBystandersAndItsDryRunSaysSo) {
  const std::string request = R"(kind: evacuate hosts: "r0h0")";
  const api::Plan plan = rehearse(rig, request);
  EXPECT_TRUE(plan.fits());
  rig.submit(request);
  const api::Job job = rig.finish();
  EXPECT_EQ(job.state(), api::Job::completed);
  EXPECT_EQ(rig.cell->migrations().size(), 5);
  EXPECT_EQ(plan.moves_size(), 5);
}

TEST_F(MakingRoom, ARollBegins) {
  EXPECT_TRUE(rehearse(rig, kRollAll).fits());
  rig.submit(kRollAll);
  const api::Job job = rig.finish();
  EXPECT_EQ(job.state(), api::Job::completed) << job.reason();
  EXPECT_EQ(job.hosts().done(), 4);
}

TEST_F(MakingRoom, TheReportOfEachGuestAddsUpToTheJobs) {
  rig.run(1s);
  rig.submit(kRollAll);
  const api::Job job = rig.finish();
  rig.run(5s);
  rig.elect();
  rig.run(3s);
  size_t moves = 0;
  for (const api::Vm& vm : rig.cell->vms({.job = "job"})) {
    moves += vm.in_job().moves();
    EXPECT_EQ(vm.in_job().to(), vm.host());
  }
  EXPECT_EQ(moves, rig.cell->migrations({.states = {"completed"}}).size());
  EXPECT_GT(moves, job.vms().moved());
  EXPECT_TRUE(rig.cell->vms({.job = "another"}).empty());
  for (const api::Host& host : rig.cell->hosts({.job = "job"})) {
    EXPECT_EQ(host.in_job().result(), "patched");
  }
}

TEST_F(MakingRoom, ANewLeaderFinishesIt) {
  rig.run(1s);
  rig.submit(kRollAll);
  ASSERT_TRUE(rig.run_until([&] { return !rig.cell->migrations().empty(); }));
  rig.elect();
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST_F(MakingRoom, NoGuestStepsAsideAgainstItsPolicy) {
  set_policy(rig, [](auto& policy) {
    policy.set_selector("name!=big-r0h0,name!=a-r0h0,name!=b-r0h0");
    policy.set_never_move(true);
  });
  const std::string request = R"(kind: evacuate hosts: "r0h0")";
  EXPECT_FALSE(rehearse(rig, request).fits());
  rig.submit(request);
  EXPECT_EQ(rig.finish().state(), api::Job::failed);
  for (const api::Migration& move : rig.cell->migrations()) EXPECT_EQ(move.source(), "r0h0");
}

TEST_F(MakingRoom, NoGuestStepsAsideInVain) {
  rig.create("more", "r0h3", 512);
  EXPECT_FALSE(rehearse(rig, kRollAll).fits());
  rig.submit(kRollAll);
  EXPECT_EQ(rig.finish().state(), api::Job::failed);
  EXPECT_TRUE(rig.cell->migrations().empty());
}

// The bystander can step aside only onto a host of the roll, and only one host can be emptied.
TEST(MakingRoomInPart, ADryRunExplainsABystanderThatIsLeftOnAHostOfTheRoll) {
  Rig rig(1, 3, 4096);
  rig.create("big", "r0h0", 2048, "host_selector: 'name!=r0h1'");
  rig.create("fixed", "r0h1", 2048, "host_selector: 'name=r0h1'");
  rig.create("bystander", "r0h2", 1024, "host_selector: 'name!=r0h0'");
  rig.create("other", "r0h2", 2048, "host_selector: 'name=r0h2'");
  const api::Plan plan =
      rehearse(rig, R"(kind: rolling hosts: "r0h0" hosts: "r0h1" patch_level: "new")");
  ASSERT_EQ(plan.unplaced_size(), 2);
  for (const api::Waiting& left : plan.unplaced()) {
    EXPECT_THAT(left.reason(), HasSubstr(left.vm() == "fixed" ? "name=r0h1" : "name!=r0h0"));
  }
}

TEST(MakingRoomInPart, AGuestThatSuitsOneHostGetsItsRoomBeforeItsEquals) {
  for (const std::string picky : {"a", "b", "c"}) {
    Rig rig(1, 3, 2048);
    rig.create("kin", "r0h1", 1024, "anti_affinity: 'db' host_selector: 'name=r0h1'");
    rig.create("filler", "r0h2", 1536, "host_selector: 'name=r0h2'");
    for (const std::string name : {"a", "b", "c"}) {
      rig.create(name, "r0h0", 512, name == picky ? "anti_affinity: 'db'" : "");
    }
    EXPECT_TRUE(rehearse(rig, R"(kind: rolling hosts: "r0h0" patch_level: "new")").fits()) << picky;
  }
}

// In each scene, no fresh plan can empty r0h0 once a certain one of the steps has been taken.
using Scene = std::vector<std::vector<uint32_t>>;
const std::vector<Scene> kScenes = {{{6, 5}, {7, 3, 2}, {9, 4}, {9, 3}},
                                    {{6, 5}, {9, 4}, {7, 3, 2}, {9, 3}},
                                    {{8, 5}, {8, 1, 1, 2}, {8, 3, 1, 2}, {8, 5}, {9, 2, 1}}};

void populate(Rig& rig, const Scene& scene) {
  for (size_t index = 0, guests = 0; index < scene.size(); ++index) {
    const std::string host = "r0h" + std::to_string(index);
    for (const uint32_t size : scene[index]) {
      rig.create("g" + std::to_string(guests++), host, size * 256, "labels: 'at=" + host + "'");
    }
  }
}

TEST(MakingRoomInPart, APlanIsFinishedThoughANoticeOrACeilingHoldsUpSomeOfItsSteps) {
  for (const Scene& scene : kScenes) {
    for (const bool has_notice : {true, false}) {
      Rig rig(1, static_cast<int>(scene.size()), 16 * 256);
      populate(rig, scene);
      set_policy(rig, [&](auto& policy) {
        policy.set_selector("at=r0h1");
        policy.set_notice_s(has_notice ? 20 : 0);
      });
      std::string request = "kind: evacuate hosts: 'r0h0'";
      if (!has_notice) request += " max_in_flight: 1";
      const api::Plan plan = rehearse(rig, request);
      ASSERT_TRUE(plan.fits());
      rig.submit(request);
      EXPECT_EQ(rig.finish().state(), api::Job::completed) << rig.job().reason();
      EXPECT_EQ(rig.cell->migrations().size(), plan.moves_size());
    }
  }
}

// The same scenes, with an election at each moment of the plan's first two steps.
TEST(MakingRoomInPart, APlanIsFinishedByTheNextLeader) {
  for (const Scene& scene : {kScenes.front(), kScenes.back()}) {
    for (Duration delay = 0s; delay < 1500ms; delay += Rig::kStep) {
      Rig rig(1, static_cast<int>(scene.size()), 16 * 256);
      populate(rig, scene);
      rig.run(1s);
      rig.submit("kind: evacuate hosts: 'r0h0' max_in_flight: 1");
      rig.run(delay);
      rig.elect();
      EXPECT_EQ(rig.finish().state(), api::Job::completed) << to_seconds(delay);
    }
  }
}

TEST(MakingRoomAtRandom, ADryRunThatFitsIsARollThatEnds) {
  int made_room = 0;
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    constexpr int kHosts = 8;
    constexpr uint32_t kHostMib = 8192;
    Rig rig(1, kHosts, kHostMib, {}, seed);
    for (int host = 0, guests = 0; host < kHosts; ++host) {
      uint32_t left = kHostMib * 82 / 100;
      for (uint32_t mib = 2048; mib >= 256; mib = 256 << rig.random() % 4) {
        if (mib > left && left < 256) break;
        if (mib > left) continue;
        rig.create("g" + std::to_string(guests++), "r0h" + std::to_string(host), mib);
        left -= mib;
      }
    }
    const bool fits = rehearse(rig, kRollAll).fits();
    made_room += fits;
    rig.submit(kRollAll);
    ASSERT_TRUE(rig.run_until([&] { return rig.job().ended_at() > 0; }, 3000s)) << seed;
    EXPECT_EQ(rig.job().state() == api::Job::completed, fits) << seed << rig.job().reason();
  }
  EXPECT_EQ(made_room, 12);
}

class Spreading : public ::testing::Test {
 protected:
  Spreading() {
    for (const std::string rack : {"r0", "r1", "r2"}) {
      rig.create("db-" + rack, rack + "h2", 512, "anti_affinity: 'db'");
    }
    rig.run(1s);
  }

  size_t racks_of_the_group() const {
    std::set<std::string> racks;
    for (const char* name : {"db-r0", "db-r1", "db-r2"}) {
      racks.insert(rig.host(rig.vm(name).host()).rack());
    }
    return racks.size();
  }

  Rig rig{3, 3, 2048};
};

TEST_F(Spreading, ARollNeverNarrowsItWhileAnythingElseFits) {
  for (const std::string host : {"r1h0", "r1h1", "r2h0", "r2h1"}) {
    for (const std::string name : {"a-", "b-", "c-"}) rig.create(name + host, host, 512);
  }
  rig.run(1s);
  rig.after_step = [&] { ASSERT_EQ(racks_of_the_group(), 3); };
  rig.submit(std::string(kRollAll) + "max_hosts_down: 3");
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
  EXPECT_FALSE(has_spread_concern(rig));
}

TEST_F(Spreading, ItNarrowsIfNothingElseFitsAndAConcernLastsUntilThatIsMended) {
  rig.submit(R"(kind: evacuate hosts: "r0")");
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
  EXPECT_EQ(racks_of_the_group(), 2);
  rig.elect();
  rig.run(3s);
  EXPECT_TRUE(has_spread_concern(rig));
  rig.command("uncordon_host: 'r0h0'");
  rig.run(1s);
  rig.submit("kind: migrate vm: 'db-r0' destination: 'r0h0'", "back");
  EXPECT_EQ(rig.finish("back").state(), api::Job::completed);
  EXPECT_EQ(racks_of_the_group(), 3);
  EXPECT_FALSE(has_spread_concern(rig));
}

TEST_F(Spreading, APolicyForbidsIt) {
  set_policy(rig, [](auto& policy) { policy.set_keep_spread(true); });
  const std::string request = R"(kind: evacuate hosts: "r0")";
  EXPECT_THAT(rehearse(rig, request).DebugString(), HasSubstr("gather its group"));
  rig.submit(request);
  EXPECT_EQ(rig.finish().state(), api::Job::failed);
  EXPECT_EQ(racks_of_the_group(), 3);
}

TEST_F(Spreading, ARollKeepsToItsLimitInEachRack) {
  int most_in_all = 0;
  rig.after_step = [&] {
    std::map<std::string, int> down;
    int all = 0;
    for (const api::Host& host : rig.cell->hosts()) {
      if (!host.safe_to_reboot() && host.state() != api::patching) continue;
      ASSERT_LE(++down[host.rack()], 1);
      most_in_all = std::max(most_in_all, ++all);
    }
  };
  rig.submit(std::string(kRollAll) +
             "canary_hosts: 0 max_hosts_down: 9 max_hosts_down_per_rack: 1");
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
  EXPECT_GT(most_in_all, 1);
}

TEST(HostsDownInARack, TheShareIsReadAlsoInTheFormThatRelease4Stores) {
  Rig rig(2, 2, 2048);
  rig.reboots_safe_hosts = false;
  rig.submit(kRollAll + std::string("max_hosts_down: 3 max_hosts_down_per_rack: 1"));
  records::Job stored = rig.store.at("job/job").job();
  EXPECT_EQ(share_of_hosts_down(stored), 3);
  stored.set_max_hosts_down(1);
  stored.mutable_wider_share()->set_hosts(3);
  stored.mutable_wider_share()->set_of_ceiling(3);
  EXPECT_EQ(share_of_hosts_down(stored), 3);
  stored.mutable_view()->mutable_request()->set_max_hosts_down(1);
  EXPECT_EQ(share_of_hosts_down(stored), 1);
  rig.command("change_job { job: 'job' change { max_hosts_down_per_rack: 0 } }");
  EXPECT_EQ(rig.store.at("job/job").job().max_hosts_down(), 3);
}

TEST(HostsDownInARack, ThoseThatAreRetriedWhileAwayArePatchedOneByOne) {
  Rig rig(1, 8, 2048, {.patch_command = true});
  rig.reboots_safe_hosts = false;
  rig.submit(
      "kind: rolling hosts: 'r0h0' hosts: 'r0h1' patch_level: 'new' canary_hosts: 0 "
      "max_hosts_down: 2 patch_deadline_s: 30");
  const std::vector<std::string> names = {"r0h0", "r0h1"};
  const auto run_begins = [&](const std::string& name, uint32_t attempt) {
    return rig.cell->confirm_patch({.host = HostId(name), .job = JobId("job"), .attempt = attempt},
                                   rig.now);
  };
  rig.run(5s);
  ASSERT_TRUE(run_begins("r0h0", 0) && run_begins("r0h1", 0));
  for (const std::string& name : names) rig.hosts[name].cut = true;
  rig.command("change_job { job: 'job' change { max_hosts_down_per_rack: 1 } }");
  ASSERT_TRUE(rig.run_until([&] { return rig.job().failures_size() == 2; }));
  for (const std::string& name : names) rig.command("retry_host: '" + name + "'");
  ASSERT_EQ(rig.command("resume_job: 'job'").job().state(), api::Job::running);
  for (const std::string& name : names) rig.hosts[name].cut = false;
  rig.run(15s);
  EXPECT_EQ(run_begins("r0h0", 1) + run_begins("r0h1", 1), 1);
}

// Returns the canary's guests, as they were just before it passed.
std::set<std::string> guests_of_the_canary(const std::string& avoiders,
                                           const std::string& of_tests = "") {
  Rig rig(1, 4, 4096);
  for (const std::string host : {"r0h1", "r0h2", "r0h3"}) {
    rig.create("gold-" + host, host, 512, "labels: 'tier=gold'");
    rig.create("test-" + host, host, 512, "labels: 'tier=test' " + of_tests);
  }
  rig.run(1s);
  set_policy(rig, [&](auto& policy) {
    policy.set_selector(avoiders);
    policy.set_never_canary(true);
  });
  rig.submit(R"(kind: rolling hosts: "all" patch_level: "new" soak_s: 30 canary_hosts: 1)");
  std::set<std::string> guests;
  rig.after_step = [&] {
    if (rig.job().canary().state() == api::Canary::passed) return;
    for (const api::Vm& vm : rig.cell->vms()) {
      if (rig.host(vm.host()).patch_level() == "new") guests.insert(vm.id());
    }
  };
  EXPECT_EQ(rig.finish().state(), api::Job::completed) << rig.job().reason();
  return guests;
}

TEST(Canaries, TakeOnlyTheGuestsThatMayGoThere) {
  EXPECT_THAT(
      guests_of_the_canary("tier=gold"),
      ::testing::AllOf(::testing::Not(::testing::IsEmpty()), ::testing::Each(HasSubstr("test-"))));
  EXPECT_THAT(guests_of_the_canary("tier"), ::testing::IsEmpty());
}

TEST(Canaries, OneThatProvesNothingIsAvoidedToo) {
  EXPECT_THAT(guests_of_the_canary("tier=gold", "host_selector: 'name!=r0h0'"),
              ::testing::Each(HasSubstr("test-")));
}

TEST(Canaries, TheFirstSoaksAloneIfTheSecondNeedsItsRoom) {
  for (const char* avoiders : {"", "name!=small"}) {
    Rig rig(1, 3, 2048);
    for (const std::string host : {"r0h1", "r0h2"}) rig.create("on-" + host, host, 1536);
    rig.create("small", "r0h2", 256);
    set_policy(rig, [&](auto& policy) {
      policy.set_selector(avoiders);
      policy.set_never_canary(true);
    });
    const std::string request =
        R"(kind: rolling hosts: "all" patch_level: "new" soak_s: 30 canary_hosts: 2)";
    EXPECT_TRUE(rehearse(rig, request).fits());
    rig.submit(request);
    const api::Job job = rig.finish();
    EXPECT_EQ(job.state(), api::Job::completed) << job.reason();
  }
}

class Notices : public ::testing::Test {
 protected:
  Notices() {
    rig.create("told", "r0h0", 512);
    for (const std::string host : {"r0h0", "r0h1", "r0h2"}) rig.create("on-" + host, host, 512);
    rig.run(1s);
    set_rules();
  }

  void set_rules() {
    set_policy(rig, [](auto& policy) {
      policy.set_selector("name=told");
      policy.set_notice_s(400);
    });
  }

  std::vector<api::Event> events(const std::string& kind) const {
    std::vector<api::Event> found = rig.events;
    std::erase_if(found, [&](const auto& one) { return one.kind() != kind || one.vm() != "told"; });
    return found;
  }

  Rig rig{1, 4, 4096};
};

TEST_F(Notices, ARollPatchesTheOtherHostsMeanwhileAndANewLeaderKeepsThePeriod) {
  EXPECT_TRUE(rehearse(rig, kRollAll).fits());
  EXPECT_TRUE(events("notice").empty());
  rig.submit(kRollAll);
  rig.run(60s);
  rig.elect();
  set_rules();
  rig.run(330s);
  EXPECT_EQ(rig.job().hosts().done(), 3);
  EXPECT_FALSE(rig.job().stuck());
  EXPECT_THAT(rig.job().DebugString(), HasSubstr("notice period"));
  EXPECT_TRUE(events("migration").empty());
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
  ASSERT_EQ(events("notice").size(), 1);
  EXPECT_GE(events("migration").at(0).time(), events("notice")[0].not_before());
}

TEST_F(Notices, AnEvacuationMovesItsNeighbourAtOnceAndAnUrgentOneDoesNotWait) {
  rig.submit(R"(kind: evacuate hosts: "r0h0")");
  rig.run(60s);
  EXPECT_NE(rig.vm("on-r0h0").host(), "r0h0");
  EXPECT_EQ(rig.vm("told").host(), "r0h0");
  rig.command("pause_job: 'job'");
  rig.submit(R"(kind: evacuate hosts: "r0h0" urgent: true)", "rescue");
  rig.run(60s);
  EXPECT_NE(rig.vm("told").host(), "r0h0");
  EXPECT_THAT(events("notice").back().message(), HasSubstr("at once"));
}

}  // namespace
}  // namespace ferry::fleet::testing
