// A third host lies to a new leader, from its first report on, about a guest that is not its own.
#include <gtest/gtest.h>

#include "core/fleet/testing/rig.h"

namespace ferry::fleet::testing {
namespace {

using Guest = wire::GuestReport;

class Lies : public ::testing::Test {
 protected:
  Lies() {
    rig.create("vm", "r0h0", 1024);
    guest = owner.images.at("vm").guest;
  }

  void elect_without_liar() {
    liar.cut = true;
    rig.elect();
    rig.run(5s);
  }
  void claim(Guest::State state, uint64_t generation) {
    Guest& image = liar.images["vm"].guest = guest;
    image.set_state(state);
    image.set_generation(generation);
    liar.cut = false;
    rig.run(1s);
  }
  wire::MigrationReport invent_move(const std::string& id, uint64_t generation) const {
    wire::MigrationReport side;
    side.set_role(wire::SOURCE);
    side.set_committed(true);
    wire::MigrationSpec& spec = *side.mutable_spec();
    spec.set_id(id);
    *spec.mutable_vm() = guest.spec();
    spec.set_generation(generation);
    spec.set_source("r0h2");
    spec.set_destination("r0h0");
    return side;
  }
  void declare_owner_dead() {
    owner.cut = true;
    rig.run(10s);
    rig.command("declare_dead { host: 'r0h0' }");
    rig.run(1s);
  }
  bool is_listed() const { return rig.cell->vm(VmId(guest.spec().vm())).has_value(); }
  bool was_announced(const std::string& move) const {
    return std::ranges::count(rig.events, move, &api::Event::migration) > 0;
  }

  Rig rig{1, 3, 2048};
  ModelHosts::Host& owner = rig.hosts["r0h0"];
  ModelHosts::Host& liar = rig.hosts["r0h2"];
  Guest guest;
};

TEST_F(Lies, AStrangerCannotRetractALoss) {
  elect_without_liar();
  rig.hosts.kill_guest(owner, "vm");
  rig.run(1s);
  claim(Guest::RUNNING, 2);
  EXPECT_EQ(rig.vm("vm").state(), api::Vm::lost);
}

TEST_F(Lies, AGuestWithNoRecordIsNotLostOnOneHostsWordWhileAnotherIsUnheard) {
  owner.cut = true;
  rig.store.clear();
  rig.elect();
  claim(Guest::RUNNING, 1);
  rig.hosts.kill_guest(liar, "vm");
  rig.run(5s);
  EXPECT_NE(rig.vm("vm").state(), api::Vm::lost);
  owner.cut = false;
  rig.run(1s);
  EXPECT_EQ(rig.vm("vm").state(), api::Vm::running);
  EXPECT_EQ(rig.vm("vm").host(), "r0h0");
}

TEST_F(Lies, AHostThatWonADisputeCannotMoveTheGuestOn) {
  elect_without_liar();
  claim(Guest::RUNNING, 2);
  declare_owner_dead();
  ASSERT_EQ(rig.vm("vm").host(), "r0h2");
  wire::Report report = rig.hosts.report(liar);
  *report.add_migrations() = invent_move("invented", 2);
  rig.cell->handle_report(report, rig.now);
  liar.images.clear();
  rig.run(1s);
  owner.cut = false;
  rig.run(1s);
  EXPECT_FALSE(was_announced("invented"));
  EXPECT_EQ(rig.vm("vm").state(), api::Vm::running);
  EXPECT_EQ(rig.vm("vm").host(), "r0h0");
}

TEST_F(Lies, AStrangersMoveThatWouldHaveBroughtTheGuestIsNotShown) {
  rig.submit("kind: migrate vm: 'vm' destination: 'r0h1'");
  rig.finish();
  const std::string id = rig.cell->migrations().at(0).id();
  rig.run(2s);
  rig.store.clear();
  elect_without_liar();
  liar.images["vm"].outbound = invent_move(id, 1);
  claim(Guest::FROZEN, 1);
  EXPECT_TRUE(rig.cell->migrations().empty());
}

TEST_F(Lies, AHostThatWonADisputeCannotRetractTheLossThatFollows) {
  elect_without_liar();
  claim(Guest::RUNNING, 2);
  rig.hosts.kill_guest(owner, "vm");
  rig.run(1s);
  liar.images.clear();
  rig.run(1s);
  claim(Guest::RUNNING, 2);
  EXPECT_EQ(rig.vm("vm").state(), api::Vm::lost);
}

TEST_F(Lies, ANewLeaderStillDoubtsAHostThatWonADispute) {
  elect_without_liar();
  claim(Guest::RUNNING, 2);
  declare_owner_dead();
  liar.images["vm"].outbound = invent_move("invented", 2);
  rig.elect();
  rig.run(5s);
  EXPECT_FALSE(was_announced("invented"));
}

TEST_F(Lies, AMoveThatNeitherEndHasDoesNotKeepTheTrueHostOut) {
  elect_without_liar();
  claim(Guest::RUNNING, 2);
  declare_owner_dead();
  liar.cut = true;
  rig.submit("kind: migrate vm: 'vm' destination: 'r0h1'");
  ASSERT_TRUE(rig.run_until([&] { return !rig.cell->migrations().empty(); }, 1s));
  owner.cut = false;
  rig.run(1s);
  const api::Migration move = rig.cell->migrations().at(0);
  liar.images.clear();
  liar.cut = false;
  rig.run(5s);
  EXPECT_NE(rig.vm("vm").host(), "r0h2");
  EXPECT_EQ(rig.cell->migration(MigrationId(move.id()))->state(), api::Migration::aborted);
}

TEST_F(Lies, NorDoesOneFromALiarThatIsDeclaredDead) {
  elect_without_liar();
  claim(Guest::RUNNING, 2);
  declare_owner_dead();
  liar.cut = true;
  rig.submit("kind: migrate vm: 'vm' destination: 'r0h1'");
  ASSERT_TRUE(rig.run_until([&] { return !rig.cell->migrations().empty(); }, 1s));
  owner.cut = false;
  rig.run(10s);
  rig.command("declare_dead { host: 'r0h2' }");
  rig.run(2s);
  EXPECT_NE(rig.vm("vm").host(), "r0h2");
}

// It may be honest, and the only host that remembers the move.
TEST_F(Lies, AHostGetsAVerdictOnAMoveThatIsNotBelieved) {
  wire::Report report = rig.hosts.report(liar);
  *report.add_migrations() = invent_move("forgotten", 7);
  rig.cell->handle_report(report, rig.now);
  const auto orders = rig.cell->poll(rig.now).orders;
  ASSERT_EQ(orders.size(), 1);
  ASSERT_EQ(orders[0].second.verdicts_size(), 1);
  EXPECT_EQ(orders[0].second.verdicts(0).kind(), wire::Orders::Verdict::DESTINATION_DEAD);
  EXPECT_FALSE(was_announced("forgotten"));
}

// The orphaned image is the refusal, without which a committed source can't resume the guest.
TEST_F(Lies, AHostThatWonADisputeCannotHaveAnOrphanDestroyed) {
  elect_without_liar();
  claim(Guest::RUNNING, 2);
  ModelHosts::Host& receiver = rig.hosts["r0h1"];
  Guest& orphan = receiver.images["vm"].guest = guest;
  orphan.set_state(Guest::ORPHANED);
  orphan.set_generation(2);
  orphan.set_arrived_by("move");
  declare_owner_dead();
  ASSERT_EQ(rig.vm("vm").host(), "r0h2");
  rig.cell->handle_report(rig.hosts.report(receiver), rig.now + 1s);
  for (const auto& [host, orders] : rig.cell->poll(rig.now + 1s).orders) {
    EXPECT_EQ(orders.verdicts_size(), 0) << host.value;
  }
}

TEST_F(Lies, AStrangerCannotKeepADeletedGuestListed) {
  claim(Guest::INCOMING, 2);
  liar.cut = true;
  rig.command("delete_vm: 'vm'");
  rig.run(1s);
  EXPECT_FALSE(is_listed());
  claim(Guest::RUNNING, 2);
  EXPECT_FALSE(is_listed());
  EXPECT_TRUE(liar.images.empty());  // an honest host's stray image goes the same way
}

}  // namespace
}  // namespace ferry::fleet::testing
