#include <gmock/gmock.h>

#include "core/fleet/testing/rig.h"

namespace ferry::fleet::testing {
namespace {

using ::testing::HasSubstr;

// By memory alone, a guest of r0h0 would go to r0h1.
class GroupsAndVcpus : public ::testing::Test {
 protected:
  static constexpr const char* kEvacuate = R"(kind: evacuate hosts: "r0h0")";

  void SetUp() override {
    rig.create("first", "r0h0", 16, "vcpus: 32");
    rig.create("second", "r0h1", 16, "vcpus: 32");
    rig.create("other", "r0h2", 256);
  }

  std::string evacuate() {
    rig.run(2s);
    rig.submit(kEvacuate);
    EXPECT_EQ(rig.finish().state(), api::Job::completed);
    return rig.vm("first").host();
  }

  Rig rig{1, 3, 2048};
};

TEST_F(GroupsAndVcpus, WithNeitherMemoryDecides) { EXPECT_EQ(evacuate(), "r0h1"); }

TEST_F(GroupsAndVcpus, AGroupCanBeGivenToGuestsThatRun) {
  for (const std::string name : {"first", "second"}) {
    const api::Reply reply = rig.command("label_vm { vm: '" + name + "' set: 'anti_affinity=db' }");
    EXPECT_EQ(reply.vm().anti_affinity(), "db");
  }
  rig.elect();
  EXPECT_EQ(evacuate(), "r0h2");
}

TEST_F(GroupsAndVcpus, AHostWithIdleCpusIsPreferred) {
  for (auto& [name, host] : rig.hosts.hosts) host.self.set_cpus(32);
  EXPECT_EQ(evacuate(), "r0h2");
}

TEST_F(GroupsAndVcpus, ALimitIsKept) {
  rig.hosts["r0h1"].self.set_max_vcpus(63);
  EXPECT_EQ(evacuate(), "r0h2");
}

TEST_F(GroupsAndVcpus, AGuestThatExceedsEveryLimitIsToldSo) {
  for (auto& [name, host] : rig.hosts.hosts) host.self.set_max_vcpus(32);
  rig.run(2s);
  const api::Plan plan = rig.submit(std::string(kEvacuate) + " dry_run: true").plan();
  ASSERT_EQ(plan.unplaced_size(), 1);
  EXPECT_THAT(plan.unplaced(0).reason(), HasSubstr("32 vCPUs"));
  const api::Reply made = rig.command("create_vm { id: 'third' host: 'r0h1' memory_mib: 16 }");
  EXPECT_THAT(made.error().message(), HasSubstr("1 vCPU"));
}

}  // namespace
}  // namespace ferry::fleet::testing
