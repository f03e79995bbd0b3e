#include <fmt/format.h>
#include <gmock/gmock.h>

#include "core/fleet/testing/rig.h"

namespace ferry::fleet::testing {
namespace {

using ::testing::HasSubstr;
using Error = api::Reply::Error;

void populate(Rig& rig, const std::string& prefix, int each) {
  for (const auto& [name, host] : rig.hosts.hosts) {
    for (int i = 0; i < each && name.starts_with(prefix); ++i) {
      rig.create(fmt::format("{}-{}", name, i), name, 512);
    }
  }
}

size_t completed_moves(const Rig& rig) {
  return rig.cell->migrations({.states = {"completed"}}).size();
}

TEST(Jobs, AnEvacuationEmptiesARackWithinItsCeiling) {
  Rig rig(2, 3, 2048);
  populate(rig, "r0", 3);
  rig.after_step = [&] { ASSERT_LE(rig.cell->migrations({.active = true}).size(), 2u); };
  EXPECT_EQ(rig.submit("hosts: 'r0' max_in_flight: 2").job().vms().total(), 9u);
  const api::Job job = rig.finish();
  EXPECT_EQ(job.state(), api::Job::completed);
  EXPECT_EQ(job.vms().moved(), 9u);
  EXPECT_EQ(rig.cell->hosts({.states = {"safe_to_reboot"}}).size(), 3u);
}

TEST(Jobs, NothingIsOrderedOrAnsweredBeforeItIsRecorded) {
  Rig rig(1, 2, 2048);
  populate(rig, "r0h0", 1);
  rig.run(1s);
  rig.store_answers = false;
  api::Command command;
  command.mutable_submit_job()->set_id("job");
  command.mutable_submit_job()->mutable_request()->add_hosts("r0h0");
  rig.cell->handle_command(CommandId(7), command, rig.now);
  rig.run(2s);
  EXPECT_FALSE(rig.hosts["r0h0"].self.cordoned());
  EXPECT_FALSE(rig.hosts["r0h0"].images.begin()->second.outbound);
  rig.store_answers = true;
  EXPECT_EQ(rig.finish().vms().moved(), 1u);
}

TEST(Jobs, TheSameIdIsTheSameJob) {
  Rig rig(1, 2, 2048);
  populate(rig, "r0h0", 1);
  const double created_at = rig.submit("hosts: 'r0h0'").job().created_at();
  EXPECT_EQ(rig.submit("hosts: 'r0h0'").job().created_at(), created_at);
  EXPECT_EQ(rig.submit("hosts: 'r0h1'").error().code(), Error::conflict);
  EXPECT_EQ(rig.submit("hosts: 'r0h0'", "other").error().code(), Error::conflict);
  EXPECT_EQ(rig.submit("hosts: 'r9'", "other").error().code(), Error::not_found);
}

TEST(Jobs, AGuestCountsOnItsNewHostBeforeThatHostHasToldOfIt) {
  for (const std::string label : {"anti_affinity: 'db'", ""}) {
    const uint32_t mib = label.empty() ? 48 : 16;
    Rig rig(1, 3, 64);
    rig.create("first", "r0h0", mib, label);
    rig.create("second", "r0h1", mib, label);
    rig.run(1s);
    rig.hosts["r0h2"].lags = true;
    rig.submit("hosts: 'r0h0'");
    ASSERT_TRUE(rig.run_until([&] { return rig.job().vms().moved() == 1; }, 2s));
    EXPECT_EQ(rig.host("r0h2").used_mib(), mib);
    EXPECT_EQ(rig.submit("hosts: 'r0h1' dry_run: true", "other").plan().moves_size(), 0);
  }
}

TEST(Jobs, ADryRunShowsWhatWillNotFitAndChangesNothing) {
  Rig rig(1, 2, 2048);
  rig.create("fits", "r0h0", 512);
  rig.create("twin", "r0h0", 512, "anti_affinity: 'db'");
  rig.create("other-twin", "r0h1", 512, "anti_affinity: 'db'");
  const api::Plan plan = rig.submit("hosts: 'r0h0' dry_run: true").plan();
  ASSERT_EQ(plan.moves_size(), 1);
  ASSERT_EQ(plan.unplaced_size(), 1);
  EXPECT_THAT(plan.unplaced(0).reason(), HasSubstr("anti-affinity"));
  EXPECT_TRUE(rig.cell->jobs().empty());

  rig.submit("hosts: 'r0h0'");
  const api::Job job = rig.finish();
  EXPECT_EQ(job.state(), api::Job::failed);
  EXPECT_EQ(job.vms().moved(), 1u);
  EXPECT_EQ(job.waiting(0).vm(), "twin");
}

TEST(Jobs, TheRehearsalOfARepeatDoesNotClashWithTheFirstRequest) {
  Rig rig(1, 2, 2048);
  populate(rig, "r0h0", 4);
  rig.submit("hosts: 'r0h0'", "tonight");
  EXPECT_FALSE(rig.submit("hosts: 'r0h0' dry_run: true", "tonight").has_error());
  EXPECT_TRUE(rig.submit("hosts: 'r0h0' dry_run: true", "another").has_error());
}

TEST(Jobs, PauseAndCancelLetCommittedMovesFinish) {
  Rig rig(1, 2, 2048);
  populate(rig, "r0h0", 4);
  rig.submit("hosts: 'r0h0'");
  rig.await("r0h0-0", wire::GuestReport::FROZEN);
  rig.command("pause_job: 'job'");
  rig.run(10s);
  EXPECT_EQ(rig.job().vms().moved(), 1u);
  EXPECT_THAT(rig.job().waiting(0).reason(), HasSubstr("paused"));

  rig.command("resume_job: 'job'");
  rig.await("r0h0-1", wire::GuestReport::FROZEN);
  rig.command("cancel_job: 'job'");
  EXPECT_EQ(rig.finish().state(), api::Job::cancelled);
  rig.run(2s);
  EXPECT_EQ(rig.hosts["r0h0"].images.size(), 2u);
  EXPECT_EQ(rig.hosts["r0h1"].images.size(), 2u);
  EXPECT_FALSE(rig.hosts["r0h0"].self.cordoned());
}

TEST(Jobs, ARefusedMoveIsTriedElsewhere) {
  Rig rig(1, 3, 2048);
  populate(rig, "r0h0", 1);
  rig.hosts["r0h1"].refuses = true;
  rig.submit("hosts: 'r0h0'");
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
  EXPECT_EQ(rig.vm("r0h0-0").host(), "r0h2");
}

TEST(Jobs, AGuestDoesNotWaitForEverBesideAHostThatOnceRefusedIt) {
  Rig rig(1, 4, 1024);
  rig.create("a", "r0h0", 512);
  rig.create("b", "r0h1", 512);
  rig.hosts.pages_per_step = 1;  // so a move keeps its host's only slot
  rig.hosts["r0h3"].refuses = true;
  rig.submit("hosts: 'r0h0' hosts: 'r0h1' max_per_host: 1");
  ASSERT_TRUE(
      rig.run_until([&] { return !rig.cell->migrations({.states = {"aborted"}}).empty(); }));
  rig.hosts["r0h3"].refuses = false;
  rig.run(30s);
  EXPECT_EQ(rig.cell->migrations({.states = {"postcopy"}}).size(), 2u);
}

TEST(Jobs, AnAbortThatCameTooLateDoesNotCloseThePath) {
  Rig rig(1, 2, 2048);
  rig.create("a", "r0h0", 512);
  rig.create("b", "r0h0", 512);
  rig.hosts.pages_per_step = 1;
  rig.submit("hosts: 'r0h0' max_per_host: 1 fill: true");
  rig.await("a", wire::GuestReport::INCOMING);
  // The source commits in the next step, before any order can reach it.
  ASSERT_TRUE(rig.run_until([&] { return rig.hosts["r0h0"].images.at("a").allowed; }));
  const std::string id = rig.cell->migrations({}).at(0).id();
  ASSERT_FALSE(rig.command("abort_migration: '" + id + "'").has_error());
  rig.command("change_job { job: 'job' change { max_per_host: 2 } }");
  rig.run(5s);
  EXPECT_EQ(rig.cell->migration(MigrationId(id))->state(), api::Migration::postcopy);
  EXPECT_EQ(rig.cell->migrations({.states = {"postcopy"}}).size(), 2u);
}

TEST(Jobs, AnEvacuationTurnsAwayFromAHostOnWhichAGuestHasDied) {
  Rig rig(1, 3, 8192);
  populate(rig, "r0h0", 4);
  rig.create("big", "r0h2", 4096);
  rig.create("victim", "r0h1", 512);
  rig.hosts.kill_guest(rig.hosts["r0h1"], "victim");
  rig.run(5s);
  rig.submit("hosts: 'r0h0'");
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
  EXPECT_TRUE(rig.hosts["r0h1"].images.empty());
}

TEST(Jobs, ASilentRackDoesNotHoldUpTheOthers) {
  Rig rig(3, 2, 4096);
  populate(rig, "r0", 3);
  populate(rig, "r1", 3);
  rig.submit("hosts: ['r0', 'r1'] max_in_flight: 4");
  rig.await("r0h0-0", wire::GuestReport::SPLIT);
  rig.hosts["r0h0"].cut = rig.hosts["r0h1"].cut = true;
  rig.run(30s);
  EXPECT_TRUE(rig.host("r1h0").safe_to_reboot() && rig.host("r1h1").safe_to_reboot());
}

TEST(Jobs, OnlyAHostWithACrowdOfMovesMayBeSilentForAWhile) {
  for (const auto& [guests, silence, aborts] :
       {std::tuple{7, 6s, true}, {8, 6s, false}, {8, 14s, true}}) {
    Rig rig(1, 3, 8192);
    populate(rig, "r0h0", guests);
    rig.create("full", "r0h2", 8192);
    rig.submit("hosts: 'r0h0' max_per_host: 20 fill: true");
    ASSERT_TRUE(rig.run_until([&] { return !rig.cell->migrations({}).empty(); }));
    rig.hosts["r0h1"].cut = true;
    rig.run(silence);
    rig.hosts["r0h1"].cut = false;
    EXPECT_EQ(rig.finish().state(), api::Job::completed);
    EXPECT_EQ(!rig.cell->migrations({.states = {"aborted"}}).empty(), aborts) << guests;
  }
}

// Two seconds down and one up, for half a minute.
void flap(Rig& rig, const std::string& prefix) {
  const Time start = rig.now;
  rig.after_step = [&rig, prefix, start] {
    for (auto& [name, host] : rig.hosts.hosts) {
      host.cut = name.starts_with(prefix) && (rig.now - start) % 3s < 2s;
    }
  };
  rig.run(2500ms);
  rig.submit("hosts: 'r0h0'");
  rig.run(30s);
}

TEST(Jobs, NothingStartsOnAFlappingHostUnlessAllSeemToFlap) {
  for (const std::string prefix : {"r0h0", "r"}) {
    Rig rig(2, 2, 2048);
    populate(rig, "r0h0", 1);
    flap(rig, prefix);
    EXPECT_EQ(rig.cell->migrations().empty(), prefix == "r0h0");
  }
}

TEST(Jobs, ARollPatchesEachHostOnceAndMovesMostGuestsOnce) {
  Rig rig(4, 4, 3072);
  populate(rig, "r", 3);
  rig.after_step = [&] {
    ASSERT_LE(std::ranges::count_if(rig.hosts.hosts,
                                    [](auto& entry) {
                                      return !entry.second.powered ||
                                             entry.second.self.safe_to_reboot();
                                    }),
              3);
  };
  const int planned =
      rig.submit("kind: rolling hosts: 'all' max_hosts_down: 3 dry_run: true").plan().moves_size();
  EXPECT_EQ(planned, 48 + 9);
  rig.submit("kind: rolling hosts: 'all' max_hosts_down: 3");
  const api::Job job = rig.finish();
  EXPECT_EQ(job.hosts().done(), 16u);
  EXPECT_EQ(job.vms().moved(), 48u);
  EXPECT_LE(completed_moves(rig), 48u + 12);
  for (const auto& [name, host] : rig.hosts.hosts) EXPECT_EQ(host.boots, 1) << name;
}

TEST(Jobs, AForgottenRollPatchesNobodyTwice) {
  Rig rig(2, 3, 2048);
  populate(rig, "r", 2);
  const std::string request = "kind: rolling hosts: 'all' patch_level: 'new'";
  rig.submit(request);
  rig.run_until([&] { return rig.job().hosts().done() >= 2; });
  rig.store.clear();
  rig.elect();
  rig.submit(request);
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
  for (const auto& [name, host] : rig.hosts.hosts) EXPECT_EQ(host.boots, 1) << name;
}

TEST(Jobs, AnEvacuationWaitsForHostsThatAnEmptiedStoreHasNotHeardFrom) {
  Rig rig(2, 2, 2048);
  populate(rig, "r0", 1);
  rig.hosts["r0h1"].cut = true;
  rig.store.clear();
  rig.elect();
  rig.submit("hosts: 'r0'");
  rig.run(30s);
  rig.hosts["r0h1"].cut = false;
  EXPECT_EQ(rig.finish().vms().moved(), 2u);
}

TEST(Jobs, ASignalEndsAPatchAndAFailureHaltsTheRoll) {
  Rig rig(1, 3, 2048);
  rig.reboots_safe_hosts = false;
  rig.submit("kind: rolling hosts: 'all' max_hosts_down: 1");
  rig.run_until([&] { return rig.host("r0h0").safe_to_reboot(); });
  rig.command("host_patched: 'r0h0'");
  rig.run_until([&] { return rig.host("r0h1").safe_to_reboot(); });
  EXPECT_TRUE(rig.host("r0h0").patched());
  EXPECT_FALSE(rig.hosts["r0h0"].self.cordoned());

  rig.cell->handle_patched({HostId("r0h1"), {}, JobId("job")}, "exit 3", rig.now);
  rig.run(300s);
  EXPECT_TRUE(rig.job().halted());
  EXPECT_THAT(rig.job().reason(), HasSubstr("exit 3"));
  EXPECT_FALSE(rig.host("r0h2").safe_to_reboot());
  rig.command("cancel_job: 'job'");
  EXPECT_EQ(rig.finish().state(), api::Job::cancelled);
  rig.run(1s);
  EXPECT_EQ(rig.host("r0h2").state(), api::in_service);
}

TEST(Jobs, AGuestThatDiesAfterItsMoveIsLostAndStillMovedEvenForTheNextLeader) {
  for (const std::string request : {"hosts: 'r0h0'", "kind: rolling hosts: ['r0h0', 'r0h1']"}) {
    Rig rig(1, 3, 2048);
    populate(rig, "r0h0", 3);
    rig.submit(request + " max_in_flight: 1");
    rig.run_until([&] { return rig.job().vms().moved() == 1; });
    rig.command("pause_job: 'job'");
    rig.run(10s);
    rig.elect();
    rig.run(3s);
    const api::Job::Vms before = rig.job().vms();
    rig.hosts.kill_guest(rig.hosts[rig.vm("r0h0-0").host()], "r0h0-0");
    rig.run(1s);
    const auto expect_counts = [&] {
      EXPECT_EQ(rig.job().vms().moved(), before.moved());
      EXPECT_EQ(rig.job().vms().lost(), 1u);
      EXPECT_EQ(rig.job().vms().total(), before.total());
    };
    expect_counts();
    rig.elect();
    rig.run(3s);
    expect_counts();
    rig.command("resume_job: 'job'");
    const api::Job job = rig.finish();
    EXPECT_EQ(job.state(), api::Job::failed);
    EXPECT_EQ(job.reason(), "1 guest lost");
  }
}

TEST(Jobs, AMovedGuestThatIsLostAndThenDeletedIsCountedOnce) {
  Rig rig(1, 3, 2048);
  populate(rig, "r0h0", 3);
  rig.submit("hosts: 'r0h0' max_in_flight: 1");
  rig.run_until([&] { return rig.job().vms().moved() == 1; });
  rig.command("pause_job: 'job'");
  rig.run(10s);
  rig.hosts.kill_guest(rig.hosts[rig.vm("r0h0-0").host()], "r0h0-0");
  rig.run(1s);
  rig.command("delete_vm: 'r0h0-0'");
  rig.run(3s);
  ASSERT_FALSE(rig.cell->vm(VmId("r0h0-0")));
  rig.elect();
  rig.run(3s);
  rig.command("resume_job: 'job'");
  const api::Job::Vms counts = rig.finish().vms();
  EXPECT_EQ(counts.moved(), 3u);
  EXPECT_EQ(counts.lost(), 1u);
  EXPECT_EQ(counts.total(), 3u);
}

TEST(Jobs, AGuestThatMustMoveAgainStaysCountedAsMoved) {
  Rig rig(1, 2, 2048);
  populate(rig, "r0h0", 2);
  populate(rig, "r0h1", 2);
  rig.submit("kind: rolling hosts: 'all' max_in_flight: 1");
  uint32_t most = 0;
  rig.run_until([&] {
    const api::Job job = rig.job();
    EXPECT_GE(job.vms().moved(), most);
    EXPECT_LE(job.vms().total(), 4u);
    most = job.vms().moved();
    return job.ended_at() > 0;
  });
  EXPECT_EQ(most, 4u);
}

// Returns the condition of a guest that hangs once it has been moved.
wire::GuestCondition& evacuate_and_hang_one(Rig& rig) {
  populate(rig, "r0h0", 2);
  rig.submit("hosts: 'r0h0' max_in_flight: 1");
  rig.run_until([&] { return rig.job().vms().moved() == 1; });
  auto& condition = *rig.hosts["r0h1"].images.at("r0h0-0").guest.mutable_condition();
  condition.set_trouble(wire::GuestCondition::UNRESPONSIVE);
  return condition;
}

TEST(Jobs, OneWaitsForAGuestThatIsSickOnlyForAMoment) {
  Rig rig(1, 2, 2048);
  wire::GuestCondition& condition = evacuate_and_hang_one(rig);
  rig.run_until([&] { return rig.host("r0h0").safe_to_reboot(); });
  rig.run(2s);
  condition.clear_trouble();
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST(Jobs, OneThatLeavesAGuestSickFails) {
  Rig rig(1, 2, 2048);
  evacuate_and_hang_one(rig);
  const api::Job job = rig.finish();
  EXPECT_EQ(job.state(), api::Job::failed);
  EXPECT_EQ(job.reason(), "1 guest left sick");
  EXPECT_EQ(job.vms().moved(), 2u);
}

TEST(Jobs, ARollOfAFullFleetSaysThatNothingFits) {
  Rig rig(1, 2, 1024);
  populate(rig, "r", 2);
  rig.submit("kind: rolling hosts: 'all'");
  EXPECT_EQ(rig.finish().state(), api::Job::failed);
  EXPECT_EQ(rig.job().waiting_size(), 4);
}

TEST(Jobs, AnEvacuationWaitsForASilentHostThatIsInAnotherJobsMove) {
  for (const std::string host : {"r0h0", "r1h0"}) {
    Rig rig(2, 2, 4096);
    rig.create("vm", "r0h0", 2048);
    rig.submit("kind: migrate vm: 'vm' destination: 'r1h0'", "move");
    rig.await("vm", wire::GuestReport::SPLIT);
    rig.hosts[host].cut = true;
    rig.submit("hosts: '" + host + "'");
    rig.run(90s);
    EXPECT_EQ(rig.job().state(), api::Job::running);
    EXPECT_THAT(rig.job().reason(), HasSubstr("it waits for " + host));
    rig.hosts[host].cut = false;
    EXPECT_EQ(rig.finish().state(), api::Job::completed);
    EXPECT_NE(rig.vm("vm").host(), host);
    EXPECT_TRUE(rig.hosts[host].images.empty());
  }
}

TEST(Jobs, AnEvacuationOfAHostThatWasNeverHeardDoesNotComplete) {
  Rig rig(1, 2, 4096);
  rig.create("vm", "r0h0", 512);
  rig.hosts["r0h0"].cut = true;
  rig.store.clear();
  rig.elect();
  rig.submit("hosts: 'r0h0'");
  rig.run(310s);
  EXPECT_EQ(rig.job().state(), api::Job::failed);
  EXPECT_THAT(rig.job().reason(), HasSubstr("is not known to be empty"));
}

TEST(Jobs, ARollThatLeavesAHostUnpatchedDoesNotComplete) {
  Rig rig(1, 3, 4096);
  rig.hosts["r0h2"].cut = true;
  rig.run(5s);
  rig.command("declare_dead { host: 'r0h2' }");
  rig.submit("kind: rolling hosts: 'all' patch_level: 'new'");
  EXPECT_EQ(rig.finish().state(), api::Job::failed);
  EXPECT_THAT(rig.job().reason(), HasSubstr("r0h2 is dead, and was not patched"));
}

TEST(Jobs, AMoveThatIsBookedForLaterGivesWayToAnEvacuationAndSaysSo) {
  Rig rig(1, 3, 4096);
  rig.create("vm", "r0h0", 512);
  rig.submit("kind: migrate vm: 'vm' destination: 'r0h2' not_before: 1e9", "later");
  const std::string evacuation = "hosts: 'r0h0' destination_selector: 'name=r0h1' ";
  EXPECT_EQ(rig.submit(evacuation + "dry_run: true").plan().moves_size(), 1);
  rig.submit(evacuation);
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
  EXPECT_EQ(rig.finish("later").state(), api::Job::failed);
  EXPECT_EQ(rig.job("later").reason(), "another job moved vm to r0h1");
}

TEST(Jobs, AnEvacuationThatLentAHostToAnUrgentOneEndsOnlyOnceThatHostIsEmpty) {
  Rig rig(2, 2, 4096);
  rig.create("vm", "r0h0", 512);
  rig.submit("hosts: 'r0' not_before: 1e9");
  ASSERT_TRUE(rig.submit("hosts: 'r0h0' urgent: true not_before: 1e9", "urgent").has_job());
  rig.command("change_job { job: 'job' change { not_before: 0 } }");
  rig.elect();
  rig.run(30s);
  EXPECT_EQ(rig.job().state(), api::Job::running);
  rig.command("cancel_job: 'urgent'");
  const api::Job job = rig.finish();
  EXPECT_EQ(job.state(), api::Job::completed);
  EXPECT_EQ(job.hosts().done(), 2U);
  EXPECT_EQ(job.failures_size(), 0);
  EXPECT_TRUE(rig.hosts["r0h0"].images.empty());
}

TEST(Jobs, AMoveOfAGuestThatWasDeletedMeanwhileDoesNotComplete) {
  Rig rig(1, 2, 4096);
  rig.create("vm", "r0h0", 512);
  rig.submit("kind: migrate vm: 'vm' not_before: 1e9");
  rig.command("delete_vm: 'vm'");
  EXPECT_EQ(rig.finish().state(), api::Job::failed);
}

TEST(Jobs, OneIsForgottenOnlyOnceAllOfItHasEndedAndCouldBeRead) {
  Rig rig(1, 2, 4096, {.ended_jobs_kept = 1, .time_to_read_job = 60s});
  const auto is_kept = [&](const char* id) { return rig.cell->job(JobId(id)).has_value(); };
  const auto hear = [&](const std::string& other) {
    rig.command("job_news { job: 'wide' parts { key: 'cell' value { ended_at: 1 } } " + other +
                "}");
    rig.run(61s);
  };
  rig.submit("hosts: 'r0h1' not_before: 1e9 kind: rolling", "unfinished");
  rig.command("submit_job { id: 'wide' cells: 'cell' cells: 'other' request { hosts: 'r0h0' } }");
  rig.command("job_news { job: 'wide' parts { key: 'other' value { part_is_through: true } } }");
  rig.finish("wide");
  for (const char* id : {"first", "second"}) rig.submit("hosts: 'r0h0'", id), rig.finish(id);
  rig.run(50s);
  EXPECT_TRUE(is_kept("first"));
  hear("");
  EXPECT_FALSE(is_kept("first"));
  hear("parts { key: 'other' value {} }");
  EXPECT_TRUE(is_kept("wide"));
  hear("parts { key: 'other' value { ended_at: 1 } }");
  rig.submit("hosts: 'r0h0'", "last");
  rig.run(1s);
  EXPECT_FALSE(is_kept("wide"));
  EXPECT_TRUE(is_kept("last"));
}

TEST(Jobs, ALatePartStartsNothingUntilItHearsThatTheOthersRun) {
  for (const auto& [other, outcome] : {std::pair{"cancelled", api::Job::cancelled},
                                       {"cancelling", api::Job::cancelled},
                                       {"paused", api::Job::paused},
                                       {"running", api::Job::completed}}) {
    Rig rig(1, 2, 2048);
    populate(rig, "r0h0", 1);
    rig.command(
        "submit_job { id: 'job' cells: 'cell' cells: 'other' is_late: true request { hosts: 'r0h0' "
        "} }");
    rig.run(5s);
    rig.elect();
    rig.run(10s);
    EXPECT_EQ(rig.vm("r0h0-0").host(), "r0h0");
    rig.command(std::string("job_news { job: 'job' parts { key: 'other' value { state: ") + other +
                " part_is_through: true } } }");
    rig.run(60s);
    EXPECT_EQ(rig.job().state(), outcome) << other;
    EXPECT_EQ(rig.vm("r0h0-0").host(), outcome == api::Job::completed ? "r0h1" : "r0h0");
  }
}

TEST(Jobs, ALatePartMovesItsGuestWhileTheOthersAreStillAtWork) {
  Rig rig(1, 2, 2048);
  populate(rig, "r0h0", 1);
  rig.command(
      "submit_job { id: 'job' cells: 'cell' cells: 'other' is_late: true request { hosts: 'r0h0' "
      "} }");
  rig.run(5s);
  rig.elect();
  rig.run(10s);
  rig.command("job_news { job: 'job' parts { key: 'other' value { state: running } } }");
  rig.run(60s);
  EXPECT_EQ(rig.vm("r0h0-0").host(), "r0h1");
}

TEST(Jobs, ALatePartOfACancelledEvacuationClosesNoHost) {
  Rig rig(1, 2, 2048);
  rig.reboots_safe_hosts = false;
  rig.command(
      "submit_job { id: 'job' cells: 'cell' cells: 'other' is_late: true request { hosts: 'r0h0' "
      "} }");
  rig.run(5s);
  EXPECT_FALSE(rig.hosts["r0h0"].self.cordoned());
  rig.command("job_news { job: 'job' parts { key: 'other' value { state: cancelled } } }");
  rig.run(5s);
  EXPECT_EQ(rig.job().state(), api::Job::cancelled);
  EXPECT_EQ(rig.host("r0h0").state(), api::in_service);
}

TEST(Jobs, APreparedMoveIsNotLetGoUnderALowerCeiling) {
  Rig rig(2, 2, 8192);
  rig.hosts.pages_per_step = 1024;
  for (const char* host : {"r0h0", "r0h1"}) {
    for (const char* letter : {"a", "b"}) rig.create(std::string(host) + letter, host, 1024);
  }
  rig.submit("hosts: 'r0'");
  rig.run(3s);
  const auto count = [&](const char* state) {
    return rig.cell->migrations({.states = {state}}).size();
  };
  ASSERT_EQ(count("postcopy") + count("preparing"), 4U);
  rig.command("change_job { job: 'job' change { max_in_flight: 1 } max_in_flight: 1 }");
  ASSERT_TRUE(rig.run_until([&] { return completed_moves(rig) == 2; }));
  rig.after_step = [&] { ASSERT_LE(count("postcopy"), 1U); };
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST(Jobs, AWindowGoesByTheDateAsItIsNow) {
  Rig rig(1, 2, 4096);
  rig.create("vm", "r0h0", 512);
  rig.cell->set_date(100, rig.now);
  rig.submit("hosts: 'r0h0' not_before: 500");
  rig.run(30s);
  EXPECT_EQ(rig.vm("vm").host(), "r0h0");
  rig.cell->set_date(500, rig.now);
  rig.run(30s);
  EXPECT_EQ(rig.job().state(), api::Job::completed);
}

// The simulator's seed 940012219, with --intruders 30.
TEST(Jobs, ARollAndAMoveOfOneGuestThatFitsNowhereBothEnd) {
  Rig rig(1, 3, 2048);
  rig.create("vm", "r0h0", 2048);
  rig.create("other", "r0h1", 2048);
  rig.hosts["r0h2"].cut = true;
  rig.run(5s);
  rig.submit("kind: migrate vm: 'vm' destination: 'r0h2'", "move");
  rig.submit("kind: rolling hosts: 'r0h0'");
  EXPECT_EQ(rig.finish("move").state(), api::Job::failed);
  EXPECT_EQ(rig.finish().state(), api::Job::failed);
}

TEST(Vms, AreCreatedVerifiedAndDeleted) {
  Rig rig(1, 1, 1024);
  rig.create("vm", "", 1024);
  EXPECT_TRUE(rig.command("create_vm { id: 'vm' memory_mib: 1024 }").has_vm());
  EXPECT_EQ(rig.command("create_vm { id: 'vm' memory_mib: 1 }").error().code(), Error::conflict);
  EXPECT_EQ(rig.command("create_vm { id: 'b' memory_mib: 1 }").error().code(), Error::impossible);
  EXPECT_EQ(rig.command("create_vm { id: 'a/b' memory_mib: 1 }").error().code(), Error::invalid);
  rig.command("verify_vm: 'vm'");
  rig.run(1s);
  EXPECT_EQ(rig.vm("vm").verification().result(), api::Verification::verified);
  rig.command("delete_vm: 'vm'");
  rig.run(1s);
  EXPECT_FALSE(record_of(rig.store, "vm"));
  EXPECT_TRUE(rig.hosts["r0h0"].images.empty());
}

}  // namespace
}  // namespace ferry::fleet::testing
