#include <gmock/gmock.h>

#include "core/fleet/testing/rig.h"
#include "wire/disks.h"

namespace ferry::fleet::testing {
namespace {

using ::testing::HasSubstr;

// Model hosts don't count what their guests take, so each pool's room stays as it is set.
class DiskPools : public ::testing::Test {
 protected:
  DiskPools() {
    give_pool("r0h0", 4000);
    for (const char* name : {"a", "b"}) rig.create(name, "r0h0", 64, "disk_mib: 1000");
    rig.run(1s);
  }

  void give_pool(const std::string& host, uint64_t free_mib, const std::string& name = "local") {
    wire::DiskPool& pool = *rig.hosts[host].self.add_pools();
    pool.set_name(name);
    pool.set_free_mib(free_mib);
    rig.run(1s);
  }
  auto dry_run() { return rig.submit(kEvacuate + " dry_run: true", "rehearsal").plan(); }

  const std::string kEvacuate = R"(kind: evacuate hosts: "r0h0")";
  Rig rig{1, 4, 8192};
};

TEST_F(DiskPools, GuestsGoOnlyWhereTheirOwnPoolHasRoom) {
  give_pool("r0h1", 999);
  give_pool("r0h2", 9000, "fast");
  give_pool("r0h3", 2000);
  rig.submit(kEvacuate);
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
  EXPECT_EQ(rig.vm("a").host(), "r0h3");
  EXPECT_EQ(rig.vm("b").host(), "r0h3");
}

TEST_F(DiskPools, ADryRunGivesNoRoomTwiceAndCountsTheDisksBytes) {
  give_pool("r0h1", 1500);
  const api::Plan plan = dry_run();
  ASSERT_EQ(plan.moves_size(), 1);
  EXPECT_EQ(plan.moves(0).disk_mib(), 1000U);
  EXPECT_EQ(plan.bytes_total(), 1064.0 * kMiB);
  EXPECT_THAT(plan.DebugString(), HasSubstr("it needs 1000 MiB in its pool of local disks"));
}

TEST_F(DiskPools, AGuestIsNotCreatedOnAHostWithoutItsPool) {
  const api::Reply reply =
      rig.command(R"(create_vm { id: "c" memory_mib: 64 disk_mib: 1 host: "r0h1" })");
  EXPECT_THAT(reply.error().message(), HasSubstr("pool of local disks"));
}

TEST_F(DiskPools, AGuestIsUnmovableUnderAnAgentThatLacksItsPool) {
  give_pool("r0h1", 4000);
  rig.hosts["r0h0"].self.clear_pools();
  rig.run(1s);
  EXPECT_THAT(dry_run().DebugString(), HasSubstr("has no pool called local"));
}

TEST_F(DiskPools, AJobCountsTheDisksOfGuestsThatWait) {
  rig.submit(kEvacuate);
  rig.run(1s);
  EXPECT_EQ(rig.job().bytes_total(), 2 * 1064.0 * kMiB);
}

class LocalFiles : public ::testing::Test {
 protected:
  LocalFiles() {
    for (auto& [name, host] : rig.hosts.hosts) {
      host.self.mutable_hypervisor()->set_qemu_version("10.0.0");
      host.self.mutable_census();
      wire::DiskPool& pool = *host.self.add_pools();
      pool.set_name("local");
      pool.set_free_mib(name == "r0h2" ? 2000 : 900);
    }
    rig.run(1s);
    rig.create("web", "r0h0", 64, "machine {}");
    rig.run(1s);
    disks.set_pool("local");
    disks.add_blocks(wire::kMostDiskBlocks);
    wire::DiskFile& file = *disks.add_files();
    file.set_path("/pool/web.qcow2");
    file.set_kind(wire::DiskFile::GROWING);
    file.set_data_mib(800);
    *rig.hosts["r0h0"].images.at("web").guest.mutable_condition()->mutable_disks() = disks;
    rig.run(1s);
  }

  wire::LocalDisks disks;
  Rig rig{1, 3, 8192};
};

TEST_F(LocalFiles, CountAsTheirDataAndNotAsWhatTheyMayGrowTo) {
  const api::Plan plan = rig.submit(R"(kind: evacuate hosts: "r0h0" dry_run: true)").plan();
  ASSERT_EQ(plan.moves_size(), 1);
  EXPECT_EQ(plan.moves(0).destination(), "r0h2");
  EXPECT_EQ(plan.moves(0).disk_mib(), 800U + 100 + 64);
  EXPECT_EQ(plan.bytes_total(), 864.0 * kMiB);
  EXPECT_EQ(rig.vm("web").pool(), "local");
}

TEST_F(LocalFiles, AreNamedInTheOrdersOfTheirMove) {
  rig.hosts["r0h0"].images.at("web").ignores_stop = true;
  rig.submit(R"(kind: evacuate hosts: "r0h0")");
  rig.run(2s);
  const auto& move = rig.hosts["r0h0"].images.at("web").outbound;
  ASSERT_TRUE(move.has_value());
  EXPECT_TRUE(wire::are_same_files(move.value().spec().disks(), disks));
  EXPECT_FALSE(move.value().spec().may_slow_writes());
}

// The move of `a` to r0h1 stands before its stop.
class DisksOnTheirWay : public DiskPools {
 protected:
  using Mark = wire::DiskMark;

  DisksOnTheirWay() {
    give_pool("r0h1", 4000);
    source.images.at("a").ignores_stop = true;
    rig.submit(R"(kind: migrate vm: "a")");
    rig.await("a", wire::GuestReport::INCOMING);
    rig.run(1s);
    move = source.images.at("a").outbound.value().spec();
  }

  Mark& list_copy(ModelHosts::Host& host, Mark::State state) const {
    Mark& mark = *host.self.add_disks_in_doubt();
    mark.set_state(state);
    mark.set_vm(move.vm().vm());
    mark.set_generation(&host == &source ? 1 : 2);
    *mark.mutable_disks() = move.vm().disks();
    if (state == Mark::LEAVING) mark.set_leaving_by(move.id());
    return mark;
  }
  void reboot(ModelHosts::Host& host) {
    rig.hosts.power_off(host);
    rig.run(1s);
    rig.hosts.power_on(host);
  }
  void delete_guest() {
    ASSERT_FALSE(rig.command(R"(delete_vm: "a")").has_error());
    rig.run(5s);
  }

  ModelHosts::Host& source = rig.hosts["r0h0"];
  ModelHosts::Host& destination = rig.hosts["r0h1"];
  wire::MigrationSpec move;
};

TEST_F(DisksOnTheirWay, AreTrueOnTheirSourceOnceTheirDestinationHasGivenItsCopyUp) {
  const Mark& mark = list_copy(source, Mark::LEAVING);
  list_copy(destination, Mark::ARRIVING);
  reboot(source);
  rig.run(20s);
  EXPECT_EQ(mark.state(), Mark::LEAVING);
  destination.self.clear_disks_in_doubt();
  rig.run(5s);
  EXPECT_EQ(mark.state(), Mark::CURRENT);
  delete_guest();
  EXPECT_EQ(mark.state(), Mark::SET_ASIDE);
}

TEST_F(DisksOnTheirWay, StayInDoubtIfTheirDestinationCannotTellUntilTheirGuestIsDeleted) {
  const Mark& mark = list_copy(source, Mark::LEAVING);
  rig.hosts.power_off(destination);
  reboot(source);
  rig.hosts.power_on(destination);
  rig.run(20s);
  EXPECT_EQ(mark.state(), Mark::LEAVING);
  EXPECT_THAT(rig.submit(kEvacuate + " dry_run: true", "rehearsal").DebugString(),
              HasSubstr("keeps the disks of a, which is lost"));
  rig.submit(kEvacuate, "again");
  EXPECT_EQ(rig.finish("again").state(), api::Job::failed);
  EXPECT_THAT(rig.job("again").reason(), HasSubstr("keeps the disks of a lost guest"));
  delete_guest();
  EXPECT_EQ(mark.state(), Mark::SET_ASIDE);
}

TEST_F(DisksOnTheirWay, AreNotSettledWhileTheirGuestLives) {
  const Mark& mark = list_copy(destination, Mark::CURRENT);
  rig.run(20s);
  rig.elect();
  rig.run(20s);
  EXPECT_EQ(mark.state(), Mark::CURRENT);
}

TEST_F(DisksOnTheirWay, CountInTheirMovesProgress) {
  wire::MigrationReport& side = destination.images.at("a").inbound.value();
  side.mutable_disks()->set_data_blocks(300 * kMiB / kPageBytes);
  side.set_disk_blocks_left(500 * kMiB / kPageBytes);
  rig.run(1s);
  EXPECT_EQ(rig.job().bytes_done(), 300.0 * kMiB);
  EXPECT_EQ(rig.job().bytes_total(), 864.0 * kMiB);
}

TEST_F(DisksOnTheirWay, AreWaitedForInACutAsLongAsTheyHaveTaken) {
  destination.images.at("a").inbound.value().mutable_disks()->set_data_blocks(1);
  rig.run(400s);
  rig.hosts.lanes_are_cut = true;
  const auto goes_on = [&] {
    const auto& outbound = source.images.at("a").outbound;
    return outbound && outbound->spec().id() == move.id();
  };
  rig.run(380s);
  EXPECT_TRUE(goes_on());
  rig.run(40s);
  EXPECT_FALSE(goes_on());
}

TEST_F(DisksOnTheirWay, ThatOutrunTheirCopyTwiceMakeTheirGuestUnmovable) {
  rig.hosts.refusal = because(wire::GUEST_UNMOVABLE, "it writes too fast");
  std::set<std::string> tries;
  rig.after_step = [&] {
    if (!destination.images.contains("a")) return;
    wire::MigrationReport& side = destination.images.at("a").inbound.value();
    tries.insert(side.spec().id());
    if (rig.job().bytes_done() > 0) side.set_state(wire::REFUSING);
    side.mutable_disks()->set_data_blocks(1);
  };
  const api::Job job = rig.finish();
  EXPECT_EQ(job.state(), api::Job::failed);
  EXPECT_THAT(job.DebugString(), HasSubstr("it writes too fast"));
  EXPECT_EQ(tries.size(), 2U);
}

}  // namespace
}  // namespace ferry::fleet::testing
