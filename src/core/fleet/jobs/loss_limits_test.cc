#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "core/fleet/model/rules.h"
#include "core/fleet/testing/rig.h"
#include "wire/features.h"

namespace ferry::fleet::testing::loss_limits {
namespace {

using ::testing::HasSubstr;

api::Rules rules_with(const std::string& policy) {
  api::Rules rules;
  EXPECT_TRUE(
      google::protobuf::TextFormat::ParseFromString("name: 'p' " + policy, rules.add_policies()));
  return rules;
}

TEST(LimitsInRules, ThatContradictThemselvesAreRefused) {
  EXPECT_TRUE(check_rules(rules_with("never_split: true max_lost_ms: 60000")));
  EXPECT_FALSE(check_rules(rules_with("max_lost_ms: 500 mode: postcopy")));
  EXPECT_FALSE(check_rules(rules_with("never_split: true whole_handover_ms: 0")));
}

TEST(LimitsInRules, BoundTheStop) {
  const auto stop_ms = [](const std::string& policy, uint32_t otherwise) {
    return treatment_of(rules_with(policy), {}).whole_handover_ms({}, otherwise);
  };
  EXPECT_EQ(stop_ms("never_split: true", 0), 100U);
  EXPECT_EQ(stop_ms("never_split: true max_lost_ms: 2000", 100), 2000U);
  EXPECT_EQ(stop_ms("never_split: true max_lost_ms: 60000", 100), 5000U);
  EXPECT_EQ(stop_ms("max_lost_ms: 2000", 100), 100U);
  EXPECT_EQ(stop_ms("max_lost_ms: 30 whole_handover_ms: 500", 100), 30U);
}

class LossLimits : public ::testing::Test {
 protected:
  LossLimits() {
    for (auto& [name, host] : rig.hosts.hosts) {
      wire::announce_features(host.self);
      host.self.set_link_mbit(1000);
    }
    rig.create("vm", "r0h0", 1024);
    rig.cell->set_rules(rules_with("never_split: true"));
    rig.run(1s);
  }

  ModelHosts::Image& source() { return rig.hosts["r0h0"].images.at("vm"); }
  // The model hosts end a refused move with any reason that they are given.
  void have_moves_miss_the_limit(bool misses) {
    rig.hosts.refusal = because(wire::OVER_LIMIT, "its last pages were late");
    rig.hosts["r0h1"].refuses = misses;
  }
  api::Plan dry_run() { return rig.submit("dry_run: true hosts: 'r0h0'", "dry").plan(); }

  Rig rig{1, 2, 2048};
};

TEST_F(LossLimits, ReachTheSourceInHybridModeWhateverTheJobSays) {
  source().ignores_stop = true;
  rig.submit("hosts: 'r0h0' mode: postcopy whole_handover_ms: 0");
  rig.await("vm", wire::GuestReport::INCOMING);
  const wire::MigrationSpec& spec = source().outbound->spec();
  EXPECT_TRUE(spec.never_split());
  EXPECT_EQ(spec.mode(), wire::HYBRID);
  EXPECT_EQ(spec.whole_handover_ms(), 100U);
}

TEST_F(LossLimits, AnOlderAgentIsNotTrustedWithOne) {
  rig.hosts["r0h0"].self.set_features(wire::kFirstFeatures);
  rig.run(1s);
  const api::Plan plan = dry_run();
  ASSERT_EQ(plan.unplaced_size(), 1);
  EXPECT_THAT(plan.unplaced(0).reason(), HasSubstr("too old"));
  rig.submit("hosts: 'r0h0'");
  EXPECT_EQ(rig.finish().state(), api::Job::failed);
  EXPECT_TRUE(rig.cell->migrations().empty());
}

TEST_F(LossLimits, AGuestThatMissesItsLimitIsUnmovableUntilItsPolicyChanges) {
  have_moves_miss_the_limit(true);
  rig.submit("hosts: 'r0h0'");
  EXPECT_EQ(rig.finish().state(), api::Job::failed);
  EXPECT_EQ(rig.cell->migrations().size(), 1U);
  const api::Plan plan = dry_run();
  ASSERT_EQ(plan.unplaced_size(), 1);
  EXPECT_THAT(plan.unplaced(0).reason(), HasSubstr("within its policy's limit"));
  rig.cell->set_rules(rules_with("max_lost_ms: 3000"));
  EXPECT_TRUE(dry_run().fits());
}

TEST_F(LossLimits, AJobThatWaitsTriesAgainAfterTenMinutes) {
  rig.cell->set_rules(rules_with("never_split: true if_unmovable: wait"));
  have_moves_miss_the_limit(true);
  rig.submit("hosts: 'r0h0'");
  rig.run(30s);
  have_moves_miss_the_limit(false);
  rig.run(9min);
  EXPECT_EQ(rig.cell->migrations().size(), 1U);
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST_F(LossLimits, ADryRunWarnsOfAGuestThatOutranSuchALinkInItsLastMove) {
  record_of(rig.store, "vm")->set_written_bytes_per_s(2000e6 / 8);
  rig.elect();
  rig.cell->set_rules(rules_with("never_split: true"));
  rig.run(5s);
  const api::Plan plan = dry_run();
  EXPECT_FALSE(plan.fits());
  ASSERT_EQ(plan.unplaced_size(), 1);
  EXPECT_THAT(plan.unplaced(0).reason(), HasSubstr("2000 Mbit/s"));
  EXPECT_FALSE(plan.unplaced(0).fits_nowhere());
}

TEST_F(LossLimits, ANewOneEndsAMoveThatLacksIt) {
  rig.cell->set_rules({});
  source().ignores_stop = true;
  rig.submit("hosts: 'r0h0' mode: hybrid");
  rig.await("vm", wire::GuestReport::INCOMING);
  rig.cell->set_rules(rules_with("max_lost_ms: 3000"));
  EXPECT_TRUE(rig.run_until(
      [&] { return source().outbound && source().outbound->spec().max_lost_ms() == 3000; }, 30s));
}

}  // namespace
}  // namespace ferry::fleet::testing::loss_limits
