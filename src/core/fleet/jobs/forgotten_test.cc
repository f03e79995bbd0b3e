// What a leader whose store has gone back makes of its hosts' memories.
#include <gmock/gmock.h>

#include "core/fleet/model/host_record.h"
#include "core/fleet/testing/rig.h"

namespace ferry::fleet::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

enum class Way { kBackup, kOldDisks, kEmptied };

class Forgotten : public ::testing::TestWithParam<Way> {
 protected:
  void go_back_to(const Store& earlier) {
    rig.depose();
    rig.store = GetParam() == Way::kEmptied ? Store() : earlier;
    rig.store_id += GetParam() != Way::kOldDisks;
    rig.elect();
    rig.run(20s);
  }

  Rig rig{1, 2, 2048};
  ModelHosts::Host& host = rig.hosts["r0h0"];
};

INSTANTIATE_TEST_SUITE_P(, Forgotten,
                         ::testing::Values(Way::kBackup, Way::kOldDisks, Way::kEmptied));

TEST_P(Forgotten, AFailureReturnsUntilItIsLifted) {
  host.past.mutable_standing()->set_failure("db was lost on it");
  host.past.mutable_standing()->set_failed_at(1e-4);
  go_back_to(Store(rig.store));
  EXPECT_EQ(rig.host("r0h0").state(), api::cordoned);
  EXPECT_THAT(rig.host("r0h0").reason(), HasSubstr("db was lost on it"));
  rig.command("uncordon_host: 'r0h0'");
  rig.elect();
  rig.run(5s);
  EXPECT_EQ(rig.host("r0h0").state(), api::in_service);
}

TEST_P(Forgotten, LabelsOfALaterDateWin) {
  rig.create("db", "r0h0", 16, "labels: 'gpu=no'");
  rig.depose();
  wire::GuestReport& image = host.images.at("db").guest;
  image.mutable_spec()->set_labels(0, "gpu=yes");
  image.set_relabelled_at(1);
  go_back_to(Store(rig.store));
  EXPECT_THAT(rig.vm("db").labels(), ElementsAre("gpu=yes"));
}

TEST_P(Forgotten, ALossReturnsUntilItIsDeleted) {
  const Store earlier = rig.store;
  rig.create("db", "r0h0", 16);
  wire::Past::End& end = *host.past.add_ends();
  *end.mutable_spec() = host.images.at("db").guest.spec();
  end.set_vm(end.spec().vm());
  end.set_generation(1);
  rig.hosts.power_off(host);
  rig.step();
  rig.hosts.power_on(host);
  go_back_to(earlier);
  EXPECT_EQ(rig.vm("db").state(), api::Vm::lost);
  rig.command("delete_vm: 'db'");
  rig.run(2s);
  rig.elect();
  rig.run(5s);
  EXPECT_FALSE(rig.cell->vm(VmId("db")));
}

TEST_P(Forgotten, ADeathInAnotherCellIsLeftToThatCell) {
  wire::Past::End& end = *host.past.add_ends();
  end.set_vm("db");
  end.mutable_spec()->set_vm("db");
  host.past.set_recorded_in("another");
  go_back_to(Store(rig.store));
  EXPECT_FALSE(rig.cell->vm(VmId("db")));
}

TEST_P(Forgotten, AnUntriedPatchIsSoakedBeforeAnotherHostGetsIt) {
  rig.create("db", "r0h1", 16);
  host.self.set_patch_level("new");
  host.past.mutable_standing()->set_turned_at(1);
  host.past.mutable_standing()->set_untried_level("new");
  go_back_to(Store(rig.store));
  rig.submit("kind: rolling hosts: 'all' patch_level: 'new' canary_hosts: 1 soak_s: 60");
  rig.run(55s);
  EXPECT_NE(rig.host("r0h1").patch_level(), "new");
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST_P(Forgotten, ACanaryInMidPatchIsTheNextRollsFirstHost) {
  ModelHosts::Host& canary = rig.hosts["r0h1"];
  canary.self.set_patch_level("new");
  canary.self.set_cordoned(true);
  canary.self.set_stays_closed(true);
  canary.past.mutable_standing()->set_turned_at(1);
  canary.past.mutable_standing()->set_untried_level("new");
  rig.settings().patch_command = true;
  rig.reboots_safe_hosts = false;
  go_back_to(Store(rig.store));
  rig.submit("kind: rolling hosts: 'all' patch_level: 'new' canary_hosts: 1 soak_s: 60");
  rig.run(10s);
  EXPECT_EQ(rig.host("r0h1").state(), api::patching);
  EXPECT_NE(rig.host("r0h0").state(), api::patching);
}

TEST_P(Forgotten, ACanaryThatHasYetToShowItsLevelGoesFirstToo) {
  ModelHosts::Host& canary = rig.hosts["r0h1"];
  canary.self.set_cordoned(true);
  canary.self.set_stays_closed(true);
  canary.past.mutable_standing()->set_turned_at(1);
  canary.past.mutable_standing()->set_untried_level("new");
  rig.reboots_safe_hosts = false;
  go_back_to(Store(rig.store));
  rig.submit("kind: rolling hosts: 'all' patch_level: 'new' canary_hosts: 1 max_hosts_down: 2");
  rig.run(10s);
  EXPECT_EQ(rig.host("r0h1").state(), api::patching);
  EXPECT_NE(rig.host("r0h0").state(), api::patching);
}

TEST_P(Forgotten, ARunOfThePatchCommandHoldsUpAnUncordon) {
  const Store earlier = rig.store;
  rig.settings().patch_command = true;
  rig.reboots_safe_hosts = false;
  rig.elect();
  rig.submit("kind: rolling hosts: 'r0h0'");
  ASSERT_TRUE(rig.run_until([&] { return rig.host("r0h0").state() == api::patching; }));
  rig.run(1s);
  host.past.mutable_standing()->set_turned_at(1);
  host.past.mutable_standing()->set_patcher("c0");
  go_back_to(earlier);
  rig.command("uncordon_host: 'r0h0'");
  rig.run(5s);
  EXPECT_TRUE(host.self.cordoned());
  rig.cell->set_patch_locks({});
  rig.run(5s);
  EXPECT_FALSE(host.self.cordoned());
}

TEST_P(Forgotten, ACordonThatItsHostMissedReturnsOnTheWordOfTwoOthers) {
  for (const std::string keeper : {"r0h1", "r0h2"}) {
    if (keeper == "r0h2") {
      EXPECT_EQ(rig.host("r0h0").state(), api::in_service);
      rig.hosts.add(keeper, "r0", 1024);
      rig.hosts_file.push_back({keeper, "r0"});
    }
    wire::Standing::Missed& word = *rig.hosts[keeper].past.mutable_standing()->add_missed();
    word.set_host("r0h0");
    word.set_closed_at(1);
    go_back_to(Store(rig.store));
  }
  EXPECT_THAT(rig.host("r0h0").reason(), HasSubstr("an order that the store has lost"));
  rig.command("uncordon_host: 'r0h0'");
  rig.elect();
  rig.run(5s);
  EXPECT_EQ(rig.host("r0h0").state(), api::in_service);
}

class KeptLoss : public ::testing::Test {
 protected:
  // The store lacks the guest, as if it had gone back or had long since deleted it.
  KeptLoss() {
    const Store earlier = rig.store;
    rig.create("db", "r0h0", 16);
    word.set_host("r0h0");
    word.set_store(rig.store_id);
    word.set_cell(rig.cell_id.value);
    *word.mutable_loss()->mutable_spec() = rig.hosts["r0h0"].images.at("db").guest.spec();
    word.mutable_loss()->set_vm(word.loss().spec().vm());
    word.mutable_loss()->set_generation(1);
    rig.hosts.power_off(rig.hosts["r0h0"]);
    rig.depose();
    rig.store = earlier;
  }

  bool is_listed_after(const std::vector<std::string>& keepers) {
    for (const auto& name : keepers) *rig.hosts[name].past.mutable_standing()->add_missed() = word;
    rig.elect();
    rig.run(20s);
    return rig.cell->vm(VmId("db")).has_value();
  }

  Rig rig{1, 3, 2048};
  wire::Standing::Missed word;
};

TEST_F(KeptLoss, ReturnsAfterARestoreOnTheWordOfTwoHosts) {
  ++rig.store_id;
  EXPECT_FALSE(is_listed_after({"r0h1"}));
  ASSERT_TRUE(is_listed_after({"r0h2"}));
  EXPECT_EQ(rig.vm("db").state(), api::Vm::lost);
}

TEST_F(KeptLoss, IsOutdatedByTheStoreThatHadIt) { EXPECT_FALSE(is_listed_after({"r0h1", "r0h2"})); }

TEST_F(KeptLoss, IsLeftToTheCellThatHadIt) {
  ++rig.store_id;
  word.set_cell("another");
  EXPECT_FALSE(is_listed_after({"r0h1", "r0h2"}));
}

TEST(TwoCells, AnUncordonByAFastClockLiftsNoCordonThatItsCellNeverSaw) {
  const auto record_after = [](Duration wait, bool lifts, const std::string& cell) {
    Rig rig{1, 1, 2048};
    rig.run(wait);
    rig.command("cordon_host { host: 'r0h0' }");
    if (lifts) rig.command("uncordon_host: 'r0h0'");
    records::Host record = rig.store.at("host/r0h0").host();
    auto& seen = *record.mutable_cordons_seen();
    seen[cell] = std::exchange(seen["cell"], 0);
    return record;
  };
  const auto is_closed_by = [](const records::Host& from, records::Host to) {
    take_over_holds(from, to);
    return read_intent(to).holds.any();
  };
  records::Host lifted = record_after(60s, true, "fast");
  const records::Host closed = record_after(0s, false, "slow");
  EXPECT_TRUE(is_closed_by(lifted, closed));
  EXPECT_TRUE(is_closed_by(closed, lifted));
  (*lifted.mutable_cordons_seen())["slow"] = closed.cordons_seen().at("slow");
  EXPECT_FALSE(is_closed_by(lifted, closed));
  EXPECT_FALSE(is_closed_by(closed, lifted));
}

TEST(OldDisks, BringBackARollThatIsPausedIfALaterOneTookItsHostDown) {
  for (const std::string roll : {"job", "later"}) {
    Rig rig{1, 1, 2048, {.patch_command = true}};
    rig.reboots_safe_hosts = false;
    rig.submit("kind: rolling hosts: 'all'");
    rig.run(5s);
    wire::Standing& standing = *rig.hosts["r0h0"].past.mutable_standing();
    standing.set_roll(roll);
    standing.set_roll_created_at(rig.job().created_at() + 1);
    rig.elect();
    rig.run(5s);
    EXPECT_EQ(rig.job().state(), roll == "job" ? api::Job::running : api::Job::paused);
  }
}

TEST(NewStores, LeaveClosedAHostThatNoLeaderReachedInItsBoot) {
  for (const bool is_emptied : {false, true}) {
    Rig rig{1, 2, 2048};
    for (auto& [name, host] : rig.hosts.hosts) {
      host.past.set_recorded_boot(host.self.incarnation());
      if (is_emptied) host.past.mutable_standing()->set_store(rig.store_id);
    }
    rig.run(1s);
    rig.depose();
    rig.hosts.power_off(rig.hosts["r0h0"]);
    rig.hosts.power_on(rig.hosts["r0h0"]);
    ++rig.store_id;
    if (is_emptied) rig.store.clear();
    rig.elect();
    rig.run(5s);
    EXPECT_THAT(rig.host("r0h0").reason(), HasSubstr("was down when the store was restored"));
    EXPECT_EQ(rig.host("r0h1").state(), api::in_service);
  }
}

}  // namespace
}  // namespace ferry::fleet::testing
