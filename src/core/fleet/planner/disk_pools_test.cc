#include <gmock/gmock.h>

#include "core/fleet/testing/rig.h"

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

}  // namespace
}  // namespace ferry::fleet::testing
