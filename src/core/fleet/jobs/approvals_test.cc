#include "core/fleet/testing/real_vms_rig.h"

namespace ferry::fleet::testing {
namespace {

using ::testing::HasSubstr;
using Error = api::Reply::Error;

// "web" belongs to an orchestrator, and its host is being evacuated.
class Approvals : public RealVmsRig {
 protected:
  void SetUp() override {
    RealVmsRig::SetUp();
    ASSERT_TRUE(rig.command("label_vm { vm: 'web' set: 'approved_by=nova' }").has_vm());
    rig.submit(R"(kind: evacuate hosts: "r0h0")");
  }

  api::Migration await_question() {
    api::Migration found;
    EXPECT_TRUE(rig.run_until([&] {
      for (const api::Migration& move : rig.cell->migrations(Query())) {
        if (move.awaits_approval_by() == "nova") found = move;
      }
      return !found.id().empty();
    }));
    return found;
  }

  api::Reply approve(const api::Migration& move, const std::string& more = "") {
    return rig.command("approve_migration { migration: '" + move.id() + "' " + more + " }");
  }
  api::Reply decline(const api::Migration& move, const std::string& more = "") {
    return rig.command("refuse_migration { migration: '" + move.id() + "' " + more + " }");
  }
};

TEST_F(Approvals, NoDestinationHearsOfAMoveBeforeItsApproval) {
  const api::Migration move = await_question();
  EXPECT_EQ(move.vm_uuid(), kUuid);
  rig.run(120s);
  EXPECT_TRUE(rig.hosts[move.destination()].images.empty());
  ASSERT_TRUE(approve(move).has_migration());
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
  EXPECT_EQ(rig.vm("web").host(), move.destination());
}

TEST_F(Approvals, AnElectionLetsNoMovePass) {
  const api::Migration first = await_question();
  rig.elect();
  const api::Migration second = await_question();
  EXPECT_NE(second.id(), first.id());
  EXPECT_EQ(rig.vm("web").host(), "r0h0");
  EXPECT_TRUE(approve(first).has_error());
}

TEST_F(Approvals, ARefusalSendsTheGuestElsewhere) {
  const api::Migration first = await_question();
  decline(first, "reason: 'wrong aggregate'");
  const api::Migration second = await_question();
  EXPECT_NE(second.destination(), first.destination());
  EXPECT_THAT(rig.cell->migration(MigrationId(first.id())).value().reason(),
              HasSubstr("nova refused it: wrong aggregate"));
  approve(second);
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST_F(Approvals, AChoiceOutweighsAnEarlierRefusal) {
  const api::Migration first = await_question();
  decline(first, "prefer: 'in-another-cell' prefer: '" + first.destination() + "'");
  EXPECT_EQ(await_question().destination(), first.destination());
}

TEST_F(Approvals, ASilenceIsARefusalAndFailsNoJob) {
  const api::Migration move = await_question();
  rig.run(11min);
  EXPECT_EQ(approve(move).error().code(), Error::conflict);
  EXPECT_EQ(rig.job().state(), api::Job::running);
}

TEST_F(Approvals, AChangeThatTheGuestCouldSeeIsRefusedAndTheMoveWaitsOn) {
  const api::Migration move = await_question();
  EXPECT_THAT(rig.command("show_offer: '" + move.id() + "'").migration().domain(),
              HasSubstr("<domain"));
  EXPECT_EQ(approve(move, "domain: '<domain><vcpu>9</vcpu></domain>'").error().code(),
            Error::impossible);
  EXPECT_TRUE(approve(move, "domain: '<domain><title>moved</title></domain>'").has_migration());
}

TEST_F(Approvals, AHostsTokenReachesOnlyThatHostsVms) {
  const std::string id = await_question().id();
  for (const std::string& command : {
           "approve_migration { migration: '" + id + "' }",
           "refuse_migration { migration: '" + id + "' }",
           "show_offer: '" + id + "'",
           "abort_migration: '" + id + "'",
           std::string("delete_vm: 'web'"),
           std::string("release_vm: 'web'"),
           std::string("label_vm { vm: 'web' remove: 'approved_by' }"),
           std::string("cancel_job: 'job'"),
           std::string("cancel_job: 'to-come'"),
           std::string("cordon_host { host: 'r0h1' }"),
           std::string("create_vm { id: 'new' host: 'r0h1' memory_mib: 16 machine {} }"),
           std::string("submit_job { id: 'own' request { kind: migrate vm: 'web' } }"),
           std::string("submit_job { id: 'own' request { kind: evacuate hosts: 'r0h1' } }"),
       }) {
    EXPECT_EQ(rig.command("only_host: 'r0h1' " + command).error().code(), Error::forbidden)
        << command;
  }
  EXPECT_TRUE(rig.command("only_host: 'r0h0' approve_migration { migration: '" + id + "' }")
                  .has_migration());
}

}  // namespace
}  // namespace ferry::fleet::testing
