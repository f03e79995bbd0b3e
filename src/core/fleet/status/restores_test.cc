// What is said of moves and losses: after a restore, in a job's figures, and among the concerns.
#include <gmock/gmock.h>

#include "core/fleet/testing/rig.h"

namespace ferry::fleet::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::StartsWith;

// The backup has the first move in flight. The guest later dies, and every host reboots.
class MoveInABackup : public ::testing::Test {
 protected:
  MoveInABackup() {
    rig.create("db", "r0h0", 2048);
    rig.submit("kind: migrate vm: 'db' destination: 'r0h1'");
    rig.await("db", wire::GuestReport::SPLIT);
    backup = rig.store;
    rig.finish();
    first_move = MigrationId(rig.cell->migrations().at(0).id());
  }

  void move_on() {
    rig.submit("kind: migrate vm: 'db' destination: 'r0h2'", "next");
    rig.finish("next");
  }

  // An agent of an earlier release does not remember which move brought the guest.
  void die_and_restore(const std::string& host, bool remembers_move) {
    rig.run(2s);
    const wire::GuestReport image = rig.hosts[host].images.at("db").guest;
    rig.depose();
    for (auto& [name, each] : rig.hosts.hosts) {
      rig.hosts.power_off(each);
      rig.hosts.power_on(each);
    }
    wire::Past::End& end = *rig.hosts[host].past.add_ends();
    end.set_vm(image.spec().vm());
    end.set_generation(image.generation());
    if (remembers_move) end.set_arrived_by(image.arrived_by());
    rig.store = backup;
    ++rig.store_id;
    rig.elect();
    rig.run(5s);
    EXPECT_EQ(rig.vm("db").state(), api::Vm::lost);
  }

  Rig rig{1, 3, 4096};
  Store backup;
  MigrationId first_move;
};

TEST_F(MoveInABackup, IsDroppedIfItsGuestDiedOnAThirdHost) {
  move_on();
  die_and_restore("r0h2", /*remembers_move=*/true);
  for (int leaders = 0; leaders < 2; ++leaders) {
    EXPECT_FALSE(rig.cell->migration(first_move));
    EXPECT_EQ(rig.job().vms().lost(), 0);
    EXPECT_EQ(rig.vm("db").host(), "r0h2");
    rig.elect();
    rig.run(5s);
  }
}

TEST_F(MoveInABackup, HasCompletedIfItsGuestDiedWholeOnItsDestination) {
  die_and_restore("r0h1", /*remembers_move=*/true);
  EXPECT_EQ(rig.cell->migration(first_move).value().state(), api::Migration::completed);
  EXPECT_EQ(rig.job().vms().lost(), 0);
  EXPECT_EQ(rig.vm("db").host(), "r0h1");
}

TEST_F(MoveInABackup, IsNotCalledLostOnAnOlderAgentsWordOfALaterDeath) {
  move_on();
  die_and_restore("r0h2", /*remembers_move=*/false);
  EXPECT_FALSE(rig.cell->migration(first_move));
  EXPECT_EQ(rig.job().vms().lost(), 0);
}

TEST_F(MoveInABackup, IsNotCalledLostIfNobodyKnowsHowItEnded) {
  die_and_restore("r0h1", /*remembers_move=*/false);
  EXPECT_FALSE(rig.cell->migration(first_move));
}

TEST(Losses, TheConcernTellsOfTheLatest) {
  for (const auto& [first, second] : {std::pair("a", "b"), std::pair("b", "a")}) {
    Rig rig(1, 2, 2048);
    rig.create(first, "r0h0", 512);
    rig.create(second, "r0h1", 512);
    rig.hosts.kill_guest(rig.hosts["r0h0"], first);
    rig.run(5s);
    rig.hosts.kill_guest(rig.hosts["r0h1"], second);
    for (int leaders = 0; leaders < 2; ++leaders) {
      rig.run(5s);
      EXPECT_THAT(rig.cell->status().concerns(0).detail(),
                  StartsWith(second + std::string(": r0h1")));
      rig.elect();
    }
  }
}

TEST(Losses, AJobKeepsTheBytesOfAGuestThatDiedBeforeItsMove) {
  Rig rig(1, 2, 8192);
  for (const char* name : {"a", "b", "c"}) rig.create(name, "r0h0", 1024);
  rig.submit("hosts: 'r0h0' max_in_flight: 1");
  ASSERT_TRUE(rig.run_until([&] { return rig.job().vms().moved() == 1; }));
  const std::string moved = rig.cell->migrations({.states = {"completed"}}).at(0).vm();
  for (const char* name : {"a", "b", "c"}) {
    if (name != moved) rig.hosts.kill_guest(rig.hosts["r0h0"], name);
  }
  const api::Job job = rig.finish();
  ASSERT_EQ(job.vms().lost(), 2);
  EXPECT_EQ(job.bytes_lost(), 2.0 * kGiB);

  EXPECT_TRUE(rig.vm(moved).moved_by().empty());
  rig.hosts.kill_guest(rig.hosts["r0h1"], moved);
  rig.run(2s);
  EXPECT_THAT(rig.vm(moved).moved_by(), ElementsAre("job"));
  EXPECT_EQ(rig.job().DebugString(), job.DebugString());
}

TEST(PreCopy, IsDatedApartFromTheWaitBeforeIt) {
  Rig rig(1, 2, 8192, {.before_move_command = true, .default_mode = wire::HYBRID});
  rig.hosts.precopies = true;
  rig.create("vm", "r0h0", 4096);
  rig.submit("hosts: 'r0h0'");
  rig.run(5s);
  const api::Migration waiting = rig.cell->migrations().at(0);
  EXPECT_EQ(waiting.copy_began_at(), 0);
  rig.cell->handle_approval(MigrationId(waiting.id()), "", rig.now);
  rig.finish();
  rig.run(1s);
  rig.elect();
  EXPECT_NEAR(rig.cell->migrations().at(0).copy_began_at() - waiting.started_at(), 5.5, 1);
}

}  // namespace
}  // namespace ferry::fleet::testing
