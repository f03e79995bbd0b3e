#include <gmock/gmock.h>

#include "core/fleet/status/twins_across_cells.h"
#include "core/fleet/testing/rig.h"

namespace ferry::fleet::testing {
namespace {

class TwinsTest : public ::testing::Test {
 protected:
  TwinsTest() {
    for (auto& [name, host] : rig.hosts.hosts) {
      host.self.mutable_hypervisor()->set_qemu_version("7.2.19");
      host.self.mutable_census();
    }
    rig.run(1s);
    rig.create("db", "r0h0", 2048, "machine {}");
    list_domain("r0h0");
  }

  wire::Census& census_of(const std::string& host) {
    return *rig.hosts[host].self.mutable_census();
  }

  wire::Census::Identity& list_domain(const std::string& host, const std::string& name = "db") {
    wire::Census::Identity& domain = *census_of(host).add_identities();
    domain.set_name(name);
    domain.set_uuid("one");
    domain.set_has_started(true);
    return domain;
  }

  std::string alarm() const {
    const api::CellStatus status = rig.cell->status();
    const auto found =
        std::ranges::find(status.concerns(), api::Concern::guest_runs_twice, &api::Concern::kind);
    return found == status.concerns().end() ? "" : found->detail();
  }

  bool is_raised_within(Duration limit) {
    return rig.run_until([&] { return !alarm().empty(); }, limit);
  }

  Rig rig{1, 3, 4096};
};

TEST_F(TwinsTest, TheAlarmLastsThroughASilenceAndAnElectionUntilOneCopyEnds) {
  list_domain("r0h1");
  ASSERT_TRUE(is_raised_within(6s));
  EXPECT_EQ(alarm(), "db runs on r0h0 and on r0h1, with the UUID one");
  const auto has_cleared = [&] { return rig.cell->ready() && alarm().empty(); };
  rig.elect();
  EXPECT_FALSE(rig.run_until(has_cleared, 10s));
  rig.hosts["r0h1"].cut = true;
  EXPECT_FALSE(rig.run_until(has_cleared, 20s));
  rig.hosts["r0h1"].cut = false;
  census_of("r0h1").mutable_identities(0)->set_has_started(false);
  EXPECT_TRUE(rig.run_until(has_cleared, 3s));
}

TEST_F(TwinsTest, NeitherCopyNeedsToBeFerrysOrToHaveTheSameName) {
  census_of("r0h0").Clear();
  list_domain("r0h1", "web");
  list_domain("r0h2", "web-again");
  ASSERT_TRUE(is_raised_within(6s));
  EXPECT_EQ(alarm(), "web runs on r0h1 and on r0h2 (as web-again), with the UUID one");
}

TEST_F(TwinsTest, ADefinitionOrANamesakeIsNoTwin) {
  list_domain("r0h1").set_has_started(false);
  list_domain("r0h2").set_uuid("another");
  EXPECT_FALSE(is_raised_within(20s));
}

TEST_F(TwinsTest, TheEndsOfAMoveAreOneVmWhateverLibvirtSays) {
  rig.hosts.pages_per_step /= 20;
  list_domain("r0h1");
  rig.submit("kind: migrate vm: 'db' destination: 'r0h1'");
  rig.await("db", wire::GuestReport::SPLIT);
  EXPECT_FALSE(is_raised_within(10s));
  list_domain("r0h2");
  EXPECT_TRUE(is_raised_within(6s));
  EXPECT_EQ(rig.vm("db").state(), api::Vm::migrating);
}

TEST_F(TwinsTest, AnOldCensusProvesNothing) {
  rig.run(1s);
  rig.hosts["r0h0"].cut = true;
  list_domain("r0h1");
  EXPECT_FALSE(is_raised_within(20s));
  census_of("r0h0").set_doubt("libvirt does not answer");
  rig.hosts["r0h0"].cut = false;
  EXPECT_FALSE(is_raised_within(20s));
}

// The rig's cell is one, and the other has a single domain that is outside Ferry.
class TwinsInTwoCells : public TwinsTest {
 protected:
  TwinsInTwoCells() {
    rig.run(2s);
    api::DomainSearch everything;
    everything.set_wants_all(true);
    other = rig.cell->started_domains(everything);
    EXPECT_EQ(other.all_size(), 1);
    api::StartedDomains::Run& run = *other.add_runs();
    run.set_digest(other.all().empty() ? 0 : other.all(0));
    run.set_uuid("one");
    run.set_host("far");
    run.set_name("db");
  }

  // A controller's looks, one each second. Gives the alarm after the last.
  std::string look(int times) {
    for (; times > 0; --times) {
      rig.run(1s);
      date += 1s;
      const api::DomainSearch search = twins.next_search(date);
      const api::StartedDomains ours = rig.cell->started_domains(search);
      api::StartedDomains theirs = other;
      if (search.suspects().empty()) theirs.clear_runs();
      twins.hear(search, {{"a", &ours}, {"b", has_leader ? &theirs : nullptr}}, date, date);
    }
    api::CellStatus status;
    twins.add_concerns(status);
    return status.concerns().empty() ? "" : status.concerns(0).detail();
  }

  TwinsAcrossCells twins;
  api::StartedDomains other;
  bool has_leader = true;
  Time date = Time() + 1h;
};

TEST_F(TwinsInTwoCells, TheAlarmOutlastsALeaderAndEndsWithOneCopy) {
  EXPECT_EQ(look(3), "");
  EXPECT_EQ(look(5), "db runs on far and on r0h0, with the UUID one");
  has_leader = false;
  EXPECT_NE(look(20), "");
  has_leader = true;
  other.Clear();
  EXPECT_EQ(look(1), "");
}

TEST_F(TwinsInTwoCells, AnOldCensusProvesNothing) {
  other.mutable_runs(0)->set_age_ms(60'000);
  EXPECT_EQ(look(20), "");
  other.mutable_runs(0)->set_age_ms(0);
  other.mutable_runs(0)->set_is_in_doubt(true);
  EXPECT_EQ(look(20), "");
}

TEST_F(TwinsInTwoCells, OneGuestThatBothCellsListIsOneVm) {
  other.mutable_runs(0)->set_guest(rig.vm("db").uid());
  EXPECT_EQ(look(20), "");
}

}  // namespace
}  // namespace ferry::fleet::testing
