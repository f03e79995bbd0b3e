// What a leader makes of the records that one of 0.4.0 has left. Its hosts remember nothing.
#include <gmock/gmock.h>

#include "core/fleet/testing/rig.h"

namespace ferry::fleet::testing {
namespace {

using ::testing::HasSubstr;

// A roll whose canary soaks, with a guest on it.
class OlderLeader : public ::testing::Test {
 protected:
  void SetUp() override {
    rig.create("web", "r0h1", 16);
    rig.submit("kind: rolling hosts: 'all' patch_level: 'new' canary_hosts: 1 soak_s: 60");
    ASSERT_TRUE(rig.run_until([&] { return rig.job().canary().state() == api::Canary::soaking; }));
    ASSERT_EQ(rig.vm("web").host(), "r0h0");
  }

  // As if 0.4.0 had led since the store was `before`: it never writes these fields.
  void take_over_from_it(const Store& before) {
    rig.run(5s);  // for the last writes
    rig.depose();
    for (auto& [key, record] : rig.store) {
      const records::Record then = before.contains(key) ? before.at(key) : records::Record();
      if (record.has_job()) {
        record.mutable_job()->set_harm(then.job().harm());
        record.mutable_job()->set_held_when_stopped(then.job().held_when_stopped());
      } else if (record.has_host()) {
        records::Host& host = *record.mutable_host();
        host.set_turned_at(then.host().turned_at());
        host.clear_untried_level();
        if (then.host().has_untried_level()) host.set_untried_level(then.host().untried_level());
      }
    }
    rig.elect();
    rig.run(5s);
  }

  // Empty if the canary takes a guest that no untried patch may have.
  std::string canarys_refusal() {
    api::Rules rules;
    rules.add_policies()->set_never_canary(true);
    rig.cell->set_rules(rules);
    return rig.command("create_vm { id: 'prod' host: 'r0h0' memory_mib: 16 }").error().message();
  }

  void halt_by_a_death() {
    rig.hosts.kill_guest(rig.hosts["r0h0"], "web");
    ASSERT_TRUE(rig.run_until([&] { return rig.job().halted(); }));
    rig.command("delete_vm: 'web'");
    rig.run(5s);
  }

  Rig rig{1, 2, 2048};
};

TEST_F(OlderLeader, ACanaryWhoseRollItCancelledIsStillUntried) {
  rig.command("cancel_job: 'job'");
  ASSERT_EQ(rig.finish().state(), api::Job::cancelled);
  take_over_from_it({});
  EXPECT_THAT(canarys_refusal(), HasSubstr("is a canary"));
}

TEST_F(OlderLeader, ACanaryThatPassedUnderItIsTrusted) {
  const Store before = rig.store;
  ASSERT_TRUE(before.at("host/r0h0").host().has_untried_level());
  ASSERT_EQ(rig.finish().state(), api::Job::completed);
  take_over_from_it(before);
  EXPECT_EQ(canarys_refusal(), "");
}

TEST_F(OlderLeader, ARollThatItHaltedKeepsItsHarm) {
  halt_by_a_death();
  rig.command("uncordon_host: 'r0h0'");
  rig.run(5s);
  const std::string harm = rig.job().held();
  ASSERT_NE(harm, "");
  take_over_from_it({});
  EXPECT_EQ(rig.job().held(), harm);
}

TEST_F(OlderLeader, ARollThatItResumedIsNotHeldForItsOldHarm) {
  halt_by_a_death();
  const Store before = rig.store;
  ASSERT_NE(before.at("job/job").job().harm(), "");
  rig.command("retry_host: 'r0h0'");
  ASSERT_EQ(rig.command("resume_job: 'job'").job().state(), api::Job::running);
  take_over_from_it(before);
  EXPECT_EQ(rig.job().held(), "");
  EXPECT_GT(rig.finish().ended_at(), 0);
  EXPECT_EQ(rig.host("r0h1").patch_level(), "new");
}

}  // namespace
}  // namespace ferry::fleet::testing
