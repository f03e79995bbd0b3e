// Rolls that stop themselves, and the operator's rules, on a whole Cell.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "core/fleet/testing/rig.h"

namespace ferry::fleet::testing {
namespace {

using ::testing::HasSubstr;
using Error = api::Reply::Error;

const std::string kRoll = "kind: rolling hosts: 'all' patch_level: 'new' ";

void populate(Rig& rig, int each, const std::string& more = "") {
  for (const auto& [name, host] : rig.hosts.hosts) {
    for (int i = 0; i < each; ++i) rig.create(fmt::format("{}-{}", name, i), name, 512, more);
  }
}

size_t patched_hosts(const Rig& rig) {
  return std::ranges::count_if(
      rig.hosts.hosts, [](const auto& entry) { return entry.second.self.patch_level() == "new"; });
}

bool shows(const Rig& rig, api::Concern::Kind kind) {
  return std::ranges::count(rig.cell->status().concerns(), kind, &api::Concern::kind) > 0;
}

void set_rules(Rig& rig, const std::string& text) {
  api::Rules rules;
  ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &rules));
  rig.cell->set_rules(rules);
}

TEST(Rolls, NoOtherHostGoesDownUntilTheCanaryHasCarriedGuestsForTheWholeSoak) {
  Rig rig(2, 4, 2048);
  populate(rig, 2);
  rig.submit(kRoll + "canary_hosts: 1 soak_s: 60");
  ASSERT_TRUE(rig.run_until([&] { return rig.job().canary().state() == api::Canary::soaking; }));
  EXPECT_GT(rig.host(rig.job().canary().hosts(0)).vms(), 0U);
  rig.run(50s);
  rig.elect();
  rig.run(50s);
  EXPECT_EQ(patched_hosts(rig), 1U);
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
  EXPECT_EQ(patched_hosts(rig), 8U);
}

TEST(Rolls, ACanaryDoesNotPassEmptyWhileTheHostsWithGuestsAreSilent) {
  Rig rig(1, 3, 2048);
  rig.create("vm", "r0h2", 512);
  rig.hosts["r0h2"].cut = true;
  rig.run(5s);
  rig.submit(kRoll + "canary_hosts: 1 soak_s: 10");
  rig.run(60s);
  EXPECT_EQ(patched_hosts(rig), 1U);
  rig.hosts["r0h2"].cut = false;
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST(Rolls, AGuestThatTheCanaryRefusedOnceStillGoesToIt) {
  Rig rig(1, 4, 2048);
  for (const char* host : {"r0h1", "r0h2", "r0h3"}) rig.create(host, host, 512);
  rig.hosts["r0h0"].refuses = true;
  rig.submit(kRoll + "canary_hosts: 1 soak_s: 10");
  rig.run(60s);
  EXPECT_EQ(rig.job().canary().state(), api::Canary::loading);
  EXPECT_EQ(patched_hosts(rig), 1U);
  rig.hosts["r0h0"].refuses = false;
  ASSERT_TRUE(rig.run_until([&] { return rig.job().canary().state() == api::Canary::soaking; }));
  EXPECT_EQ(rig.host("r0h0").vms(), 1U);
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST(Rolls, ACanaryThatRefusesGuestAfterGuestHaltsTheRoll) {
  Rig rig(1, 4, 2048);
  for (const char* host : {"r0h1", "r0h2", "r0h3"}) rig.create(host, host, 512);
  rig.hosts["r0h0"].refuses = true;
  rig.submit(kRoll + "canary_hosts: 1 soak_s: 10 max_host_failures: 3");
  rig.run(60s);
  EXPECT_THAT(rig.job().reason(), HasSubstr("r0h0: 3 moves to it failed"));
  EXPECT_EQ(patched_hosts(rig), 1U);
}

TEST(Rolls, ACanaryThatCanTakeNoGuestGivesItsPlaceToTheNextHost) {
  for (const bool cordoned : {false, true}) {
    Rig rig(1, 4, 2048);
    for (const char* host : {"r0h1", "r0h2", "r0h3"}) rig.create(host, host, 512);
    if (!cordoned) rig.hosts["r0h0"].self.set_memory_pages(256 * kMiB / kPageBytes);
    rig.run(1s);
    rig.submit(kRoll + "canary_hosts: 1 soak_s: 60");
    ASSERT_TRUE(rig.run_until([&] { return patched_hosts(rig) == 1; }));
    if (cordoned) rig.command("cordon_host { host: 'r0h0' }");
    ASSERT_TRUE(rig.run_until([&] { return rig.job().canary().state() == api::Canary::soaking; }));
    EXPECT_GT(rig.host(rig.job().canary().hosts(0)).vms(), 0U);
    EXPECT_EQ(patched_hosts(rig), 2U);
    EXPECT_EQ(rig.finish().state(), api::Job::completed);
  }
}

TEST(Rolls, APatchThatLeavesItsCanaryUnfitForEveryGuestHaltsTheRoll) {
  Rig rig(1, 4, 2048);
  rig.create("vm", "r0h3", 512);
  rig.submit(kRoll + "canary_hosts: 1 soak_s: 5");
  ASSERT_TRUE(rig.run_until([&] { return !rig.hosts["r0h0"].powered; }));
  rig.hosts["r0h0"].self.set_memory_pages(256 * kMiB / kPageBytes);
  rig.run(60s);
  EXPECT_THAT(rig.job().reason(), HasSubstr("no guest fits it"));
  EXPECT_EQ(patched_hosts(rig), 1U);
}

// As after a store has gone back to before an operator's cordon.
TEST(Rolls, ACanaryWhoseCordonOnlyItsAgentRemembersIsNotWaitedFor) {
  Rig rig(1, 4, 2048);
  for (const char* host : {"r0h1", "r0h2", "r0h3"}) rig.create(host, host, 512);
  rig.submit(kRoll + "canary_hosts: 1 soak_s: 5");
  ASSERT_TRUE(rig.run_until([&] { return patched_hosts(rig) == 1; }));
  rig.hosts["r0h0"].self.set_cordoned(true);
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST(Rolls, ACanaryThatLosesItsOnlyGuestToADeletionIsGivenAnother) {
  Rig rig(1, 4, 2048);
  for (const char* host : {"r0h1", "r0h2", "r0h3"}) rig.create(host, host, 512);
  rig.submit(kRoll + "canary_hosts: 1 soak_s: 60");
  ASSERT_TRUE(rig.run_until([&] { return rig.job().canary().state() == api::Canary::soaking; }));
  rig.command("delete_vm: 'r0h1'");
  rig.run(30s);
  EXPECT_EQ(rig.host("r0h0").vms(), 1U);
  EXPECT_FALSE(rig.finish().canary().soaked_empty());
}

TEST(Rolls, AnotherJobKeepsItsGuestsOffTheCanary) {
  Rig rig(1, 5, 4096);
  for (const char* host : {"r0h1", "r0h2", "r0h3", "r0h4"}) rig.create(host, host, 512);
  rig.submit(kRoll + "canary_hosts: 1 soak_s: 60");
  ASSERT_TRUE(rig.run_until([&] { return rig.job().canary().state() == api::Canary::soaking; }));
  rig.command("submit_job { id: 'urgent' request { hosts: 'r0h4' urgent: true } }");
  rig.run(20s);
  EXPECT_EQ(rig.host("r0h4").vms(), 0U);
  EXPECT_EQ(rig.host("r0h0").vms(), 1U);
}

TEST(Rolls, AHostThatIsRetriedDuringAnotherCanarysTrialWaitsItsTurn) {
  Rig rig(1, 4, 2048);
  populate(rig, 1);
  rig.submit(kRoll + "canary_hosts: 1 soak_s: 60");
  rig.command("skip_host: 'r0h3'");
  ASSERT_TRUE(rig.run_until([&] { return rig.job().canary().state() == api::Canary::soaking; }));
  rig.command("retry_host: 'r0h3'");
  rig.run(10s);
  EXPECT_EQ(rig.host("r0h3").state(), api::in_service);
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST(Rolls, AnOverdueHostThatIsRetriedWhileAwayReturnsToService) {
  Rig rig(1, 1, 2048);
  rig.submit(kRoll + "patch_deadline_s: 20");
  ASSERT_TRUE(rig.run_until([&] { return !rig.hosts["r0h0"].powered; }));
  rig.hosts["r0h0"].cut = true;
  ASSERT_TRUE(rig.run_until([&] { return rig.job().halted(); }));
  rig.command("retry_host: 'r0h0'");
  rig.command("resume_job: 'job'");
  rig.hosts["r0h0"].cut = false;
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
  rig.run(2s);
  EXPECT_EQ(rig.host("r0h0").state(), api::in_service);
}

TEST(Rolls, AHaltOutlastsItsLeaderAndIsLiftedOnlyOnceTheHostIsDealtWith) {
  Rig rig(2, 4, 2048);
  populate(rig, 2);
  rig.submit(kRoll + "canary_hosts: 1 soak_s: 60 max_lost_guests: 0 max_host_failures: 3");
  ASSERT_TRUE(rig.run_until([&] { return rig.job().canary().state() == api::Canary::soaking; }));
  rig.run(10s);
  const std::string canary = rig.job().canary().hosts(0);
  rig.hosts.kill_guest(rig.hosts[canary], rig.hosts[canary].images.begin()->first);
  rig.run(2s);
  rig.elect();
  rig.run(120s);
  EXPECT_THAT(rig.job().reason(), HasSubstr("guests were lost"));
  EXPECT_TRUE(shows(rig, api::Concern::job_halted) && shows(rig, api::Concern::host_failed));
  EXPECT_EQ(patched_hosts(rig), 1U);
  EXPECT_EQ(rig.command("resume_job: 'job'").error().code(), Error::conflict);
  rig.command(fmt::format("skip_host: '{}'", canary));
  EXPECT_EQ(rig.command("resume_job: 'job'").job().state(), api::Job::running);
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST(Rolls, MoreCanariesThanHostsMayBeDownDoNotWaitForEverForGuests) {
  Rig rig(1, 5, 4096);
  for (const char* host : {"r0h2", "r0h3", "r0h4"}) rig.create(host, host, 512);
  rig.submit(kRoll + "canary_hosts: 2 soak_s: 5 max_hosts_down: 1");
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST(Rolls, CanariesDoNotWaitForEverForGuestsThatFitNowhere) {
  Rig rig(1, 4, 2048);
  rig.create("small", "r0h2", 512);
  rig.create("large", "r0h3", 2048);
  for (const char* canary : {"r0h0", "r0h1"}) {
    rig.hosts[canary].self.set_memory_pages(1024 * kMiB / kPageBytes);
  }
  rig.run(1s);
  rig.submit(kRoll + "canary_hosts: 2 soak_s: 5");
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

// The patch command may wait long for the host's lock, and is confirmed only then.
TEST(Rolls, APatchThatHasYetToStartIsCalledOffWhenItsJobHalts) {
  Rig rig(1, 1, 2048);
  rig.reboots_safe_hosts = false;
  rig.submit(kRoll);
  rig.run(5s);
  const Patch patch{HostId("r0h0"), Incarnation(rig.hosts["r0h0"].self.incarnation()),
                    JobId("job")};
  EXPECT_TRUE(rig.cell->confirm_patch(patch, rig.now));
  rig.command("halt_job { job: 'job' id: 'h1' reason: 'elsewhere' }");
  EXPECT_FALSE(rig.cell->confirm_patch(patch, rig.now));
  rig.reboots_safe_hosts = true;
  rig.run(30s);
  EXPECT_EQ(patched_hosts(rig), 0U);
  rig.command("resume_job: 'job'");
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST(Rolls, AnotherCellsHaltIsHeededOnce) {
  Rig rig(1, 4, 2048);
  populate(rig, 2);
  rig.submit(kRoll);
  const std::string halt = "halt_job { job: 'job' id: 'h1' reason: 'elsewhere' }";
  EXPECT_TRUE(rig.command(halt).job().halted());
  rig.command("resume_job: 'job'");
  EXPECT_EQ(rig.command(halt).job().state(), api::Job::running);
}

TEST(Rolls, ADestinationThatRefusesGuestAfterGuestIsBarred) {
  Rig rig(1, 3, 8192);
  for (int i = 0; i < 6; ++i) rig.create(fmt::format("vm{}", i), "r0h0", 512);
  rig.create("big", "r0h2", 4096);
  rig.hosts["r0h1"].refuses = true;
  rig.submit("hosts: 'r0h0' max_host_failures: 3");
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
  EXPECT_THAT(rig.host("r0h1").reason(), HasSubstr("3 moves to it failed"));
  EXPECT_TRUE(shows(rig, api::Concern::host_barred));
}

TEST(Rolls, AJobThatGetsNowhereSaysSo) {
  Rig rig(1, 2, 2048, {.stuck_job = 20s});
  rig.create("vm", "r0h0", 512);
  rig.hosts["r0h1"].refuses = true;
  rig.submit("hosts: 'r0h0'");
  rig.run(25s);
  EXPECT_TRUE(rig.job().stuck());
  EXPECT_TRUE(shows(rig, api::Concern::job_stuck) && shows(rig, api::Concern::moves_keep_failing));
}

TEST(Rules, ABudgetHoldsAcrossAChangeOfLeader) {
  Rig rig(2, 4, 4096);
  populate(rig, 2, "labels: 'app=db'");
  const std::string rules = "budgets { name: 'one' for_each: 'app' max_moving: 2 }";
  set_rules(rig, rules);
  size_t most = 0;
  rig.after_step = [&] {
    size_t moving = 0;
    for (const auto& [name, host] : rig.hosts.hosts) {
      for (const auto& [vm, image] : host.images) moving += image.outbound.has_value();
    }
    most = std::max(most, moving);
  };
  rig.submit("hosts: 'r0' fill: true");
  rig.await("r0h0-0", wire::GuestReport::FROZEN);
  rig.elect();
  set_rules(rig, rules);
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
  EXPECT_EQ(most, 2U);
}

// The steps of the cells' claims interleave at random, and leaders change between any two.
TEST(Rules, ABudgetHoldsAcrossCells) {
  struct Claimant {
    Rig rig{2, 3, 4096, {.budgets_span_cells = true}};
    std::optional<api::BudgetPlaces> elsewhere;
    size_t next_to_ask = 0;
  };
  const std::string rules = "budgets { name: 'all' max_moving: 2 }";
  std::array<Claimant, 3> cells;
  for (Claimant& cell : cells) {
    populate(cell.rig, 2);
    set_rules(cell.rig, rules);
    cell.rig.submit("hosts: 'r0' fill: true");
  }
  const auto take_a_step = [&](Claimant& cell) {
    if (!cell.elsewhere) {
      const api::BudgetPlaces claim = cell.rig.cell->claim_budgets();
      if (!claim.places().empty()) cell.elsewhere.emplace().set_claim(claim.claim());
      cell.next_to_ask = 0;
    } else if (cell.next_to_ask == cells.size()) {
      cell.rig.cell->settle_budgets(*std::exchange(cell.elsewhere, std::nullopt));
    } else if (const Claimant& other = cells[cell.next_to_ask++]; &other != &cell) {
      if (!other.rig.cell->ready()) cell.elsewhere->set_incomplete(true);
      const api::BudgetPlaces held = other.rig.cell->held_budgets();
      for (const auto& [group, places] : held.places()) {
        (*cell.elsewhere->mutable_places())[group] += places;
      }
    }
  };
  const auto has_ended = [](const Claimant& cell) { return cell.rig.job().ended_at() > 0; };
  std::mt19937_64 random(1);
  size_t most = 0;
  for (int step = 0; step < 20'000 && !std::ranges::all_of(cells, has_ended); ++step) {
    size_t moving = 0;
    for (Claimant& cell : cells) {
      if (random() % (cell.elsewhere ? 2 : 20) == 0) take_a_step(cell);
      if (random() % 200 == 0) {
        cell.rig.elect();
        set_rules(cell.rig, rules);
      }
      cell.rig.step();
      for (const auto& [name, host] : cell.rig.hosts.hosts) {
        for (const auto& [vm, image] : host.images) {
          moving += image.guest.state() == wire::GuestReport::SPLIT;
        }
      }
    }
    most = std::max(most, moving);
  }
  for (const Claimant& cell : cells) EXPECT_EQ(cell.rig.job().state(), api::Job::completed);
  EXPECT_EQ(most, 2U);
}

TEST(Rules, TheDryRunRespectsPolicies) {
  Rig rig(2, 2, 4096);
  rig.create("pinned", "r0h0", 512);
  rig.create("far", "r0h0", 512);
  set_rules(rig, R"(policies { name: 'stay' selector: 'name=pinned' never_move: true }
                    policies { name: 'rest' hosts: 'name=r1h1' })");
  const api::Plan plan = rig.submit("hosts: 'r0h0' dry_run: true").plan();
  ASSERT_EQ(plan.moves_size(), 1);
  EXPECT_EQ(plan.moves(0).destination(), "r1h1");
  EXPECT_THAT(plan.unplaced(0).reason(), HasSubstr("the policy stay forbids"));
}

}  // namespace
}  // namespace ferry::fleet::testing
