// Where a job's time went, on hosts whose speeds and faults are known.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "core/fleet/testing/rig.h"
#include "core/fleet/timing/report.h"

namespace ferry::fleet::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using timing::Doing;
using timing::Report;

constexpr uint64_t kPagesPerStep = 4096;
constexpr double kRate = kPagesPerStep * kPageBytes / to_seconds(Rig::kStep);
constexpr double kMoveS = kGiB / kRate;  // 3.2

// One rack, whose first hosts have two guests of 1 GiB each.
struct TimedRig : Rig {
  TimedRig(int all, int loaded) : Rig(1, all, 3200) {
    hosts.pages_per_step = kPagesPerStep;
    hosts.measures = true;
    for (int index = 0; index < 2 * loaded; ++index) {
      create(fmt::format("vm{}", index), fmt::format("r0h{}", index / 2), 1024);
    }
  }

  double date() const { return to_seconds(now.time_since_epoch()); }
  timing::Part part() const { return cell->timing_of(JobId("job")).value(); }
  Report report() const { return report_on(job(), {part()}, date()); }

  // Model hosts don't share their links, so each has one move at a time.
  void start(const std::string& request) {
    ASSERT_TRUE(submit("max_per_host: 1 " + request).has_job());
  }
  Report last_report() {
    EXPECT_EQ(finish().state(), api::Job::completed);
    EXPECT_TRUE(run_until([&] { return store.at("job/job").job().timing().is_sealed(); }, 10s));
    return report();
  }
  bool await_pages() {
    return run_until([&] {
      return std::ranges::any_of(cell->migrations({.active = true}),
                                 [](const api::Migration& move) { return move.bytes_done() > 0; });
    });
  }
};

double seconds_of(const Report& report, Doing::Kind kind) {
  const auto found = std::ranges::find(report.doings(), kind, &Doing::kind);
  return found == report.doings().end() ? 0 : found->seconds();
}

double all_seconds_of(const Report& report) {
  double seconds = 0;
  for (const Doing& doing : report.doings()) seconds += doing.seconds();
  return seconds;
}

std::vector<std::string> slow_hosts_of(const Report& report) {
  std::vector<std::string> names;
  for (const Report::SlowHost& row : report.slow_hosts()) {
    names.push_back(row.host() + " " + Report::SlowHost::Way_Name(row.way()));
  }
  return names;
}

TEST(TimeOfAJob, ACalmOneWasSendingAndHasNoSlowHost) {
  TimedRig rig(4, 2);
  rig.start("hosts: ['r0h0', 'r0h1']");
  const Report report = rig.last_report();
  ASSERT_EQ(report.phases_size(), 2);
  EXPECT_EQ(report.phases(1).done(), 2U);
  EXPECT_GT(report.phases(1).half_s(), 2 * kMoveS);
  EXPECT_LE(report.phases(1).last_s(), report.job_s() + 0.001);
  EXPECT_NEAR(seconds_of(report, Doing::sending), 4 * kMoveS, 3);
  EXPECT_NEAR(all_seconds_of(report), report.phases(1).half_s() + report.phases(1).last_s(), 0.5);
  EXPECT_EQ(report.moves().ended(), 4U);
  EXPECT_EQ(report.moves().for_each_guest(), 1);
  EXPECT_NEAR(report.moves().median_bytes_per_s(), kRate, kRate / 20);
  EXPECT_THAT(slow_hosts_of(report), IsEmpty());
}

TEST(TimeOfAJob, AMoveTellsItsWaitFromItsCopying) {
  TimedRig rig(2, 1);
  rig.hosts["r0h0"].images.at("vm0").ignores_stop = true;
  rig.start("kind: migrate vm: 'vm0'");
  rig.run(5s);
  rig.hosts["r0h0"].images.at("vm0").ignores_stop = false;
  rig.last_report();
  rig.elect();
  const api::Migration move = rig.cell->migrations().at(0);
  EXPECT_NEAR(move.copying_s(), kMoveS, 0.1);
  EXPECT_NEAR(move.waiting_s(), 5, 1.5);
  EXPECT_NEAR(move.bytes_per_s(), kRate, kRate / 20);
}

TEST(TimeOfAJob, AMoveKeepsWhatItsSourceHadCountedBeforeARestart) {
  TimedRig rig(2, 1);
  rig.start("kind: migrate vm: 'vm0'");
  ASSERT_TRUE(rig.await_pages());
  rig.run(2s);
  wire::MigrationReport& side = *rig.hosts["r0h0"].images.at("vm0").outbound;
  side.set_pages_sent(0);
  side.set_copying_ms(0);
  rig.last_report();
  EXPECT_NEAR(rig.cell->migrations().at(0).copying_s(), kMoveS, 0.1);
}

// Each destination has room for one guest, so the sound source has to use the slow one.
TEST(TimeOfAJob, ADestinationAtAQuarterOfItsSpeedStandsOutWhileItReceives) {
  TimedRig rig(4, 1);
  rig.create("third", "r0h0", 1024);
  for (const char* host : {"r0h1", "r0h2", "r0h3"})
    rig.create(fmt::format("on-{}", host), host, 2000);
  rig.hosts["r0h2"].slowdown = 4;
  rig.start("hosts: 'r0h0'");
  ASSERT_TRUE(rig.run_until(
      [&] { return rig.job().ended_at() > 0 || !rig.report().slow_hosts().empty(); }));
  EXPECT_EQ(rig.job().state(), api::Job::running);

  const Report report = rig.last_report();
  ASSERT_THAT(slow_hosts_of(report), ElementsAre("r0h2 receives"));
  const Report::SlowHost& slow = report.slow_hosts(0);
  EXPECT_NEAR(slow.bytes_per_s() / slow.usual_bytes_per_s(), 0.25, 0.03);
  EXPECT_EQ(slow.or_its_peer(), "");
  EXPECT_EQ(report.longest_moves(0).destination(), "r0h2");
  EXPECT_EQ(report.longest_moves(0).why(), "a lower rate");
}

// Each destination has room for one guest, so two of them get nothing but slow moves.
TEST(TimeOfAJob, ASlowSourceIsLastAndItsDestinationsAreNotBlamed) {
  TimedRig rig(6, 2);
  for (const char* host : {"r0h2", "r0h3", "r0h4", "r0h5"}) {
    rig.create(fmt::format("on-{}", host), host, 2000);
  }
  rig.hosts["r0h1"].slowdown = 4;
  rig.start("hosts: ['r0h0', 'r0h1']");
  const Report report = rig.last_report();
  EXPECT_THAT(slow_hosts_of(report), ElementsAre("r0h1 sends"));
  EXPECT_EQ(report.last_hosts(0).host(), "r0h1");
  EXPECT_EQ(report.last_hosts(0).why(), "slower moves");
}

TEST(TimeOfAJob, ACutIsAFaultAndNoSlowness) {
  TimedRig rig(3, 1);
  rig.start("hosts: 'r0h0'");
  ASSERT_TRUE(rig.await_pages());
  rig.hosts.lanes_are_cut = true;
  rig.run(8s);
  rig.hosts.lanes_are_cut = false;
  const Report report = rig.last_report();
  EXPECT_NEAR(seconds_of(report, Doing::paused), 8, 1);
  EXPECT_EQ(report.last_hosts(0).why(), "paused by a fault");
  EXPECT_EQ(report.longest_moves(0).why(), "paused by a fault");
  EXPECT_THAT(slow_hosts_of(report), IsEmpty());
}

TEST(TimeOfAJob, WhatAnAbortedMoveSentIsToldApart) {
  TimedRig rig(3, 1);
  rig.hosts.precopies = true;
  rig.start("hosts: 'r0h0' mode: hybrid");
  ASSERT_TRUE(rig.await_pages());
  rig.run(2s);
  const std::vector<api::Migration> moves = rig.cell->migrations({.active = true});
  const std::string id = std::ranges::max(moves, {}, &api::Migration::bytes_done).id();
  rig.command(fmt::format("abort_migration: '{}'", id));
  const Report report = rig.last_report();
  EXPECT_EQ(report.moves().aborted(), 1U);
  EXPECT_NEAR(seconds_of(report, Doing::wasted), 2.5, 1);
}

TEST(TimeOfAJob, ARunningOneHasOnlyTheRanksThatItHasReached) {
  TimedRig rig(4, 1);
  rig.start("hosts: ['r0h0', 'r0h1']");
  rig.run(2s);
  const Report report = rig.report();
  EXPECT_FALSE(report.has_ended());
  EXPECT_TRUE(report.phases(1).has_half_s());
  EXPECT_FALSE(report.phases(1).has_last_s() || report.has_tail_s());
  EXPECT_EQ(report.last_hosts(0).host(), "r0h0");
  EXPECT_FALSE(report.last_hosts(0).has_empty_s());
}

TEST(TimeOfAJob, ARollTimesItsPatchesToo) {
  TimedRig rig(4, 2);
  rig.start("kind: rolling hosts: 'all' max_hosts_down: 1 patch_level: 'new'");
  const Report report = rig.last_report();
  ASSERT_EQ(report.phases_size(), 3);
  EXPECT_EQ(report.phases(2).done(), 4U);
  EXPECT_NEAR(report.phases(2).last_s() - report.phases(1).last_s(), 5.5, 1);
  EXPECT_GT(report.phases(1).last_s() - report.phases(1).half_s(), 10);
}

TEST(TimeOfAJob, AnElectionLosesLittleOfALongWait) {
  TimedRig rig(3, 1);
  rig.start(fmt::format("hosts: 'r0h0' not_before: {}", rig.date() + 200));
  rig.run(150s);
  rig.elect();
  const Report report = rig.last_report();
  EXPECT_NEAR(all_seconds_of(report), report.phases(1).last_s(), 0.5);
  EXPECT_LT(seconds_of(report, Doing::unwatched), 30);
  EXPECT_NEAR(seconds_of(report, Doing::stopped) + seconds_of(report, Doing::unwatched), 200, 1);
}

TEST(TimeOfAJob, ItCountsEachMoveOnceThroughElectionsAndOutlastsTheNextJob) {
  TimedRig rig(4, 2);
  rig.start("hosts: ['r0h0', 'r0h1']");
  for (int election = 0; election < 2; ++election) {
    rig.run(4s);
    rig.elect();
  }
  const Report report = rig.last_report();
  EXPECT_EQ(report.moves().ended(), rig.cell->migrations().size());
  EXPECT_EQ(report.moves().ended() - report.moves().aborted(), 4U);
  EXPECT_EQ(report.last_hosts(0).bytes_moved(), 2.0 * kGiB);

  ASSERT_TRUE(rig.submit("hosts: ['r0h0', 'r0h1']", "next").has_job());
  rig.finish("next");
  rig.run(1s);
  rig.elect();
  EXPECT_EQ(rig.report().DebugString(), report.DebugString());
}

TEST(TimeOfAJob, ACellWhoseHostsAreAllSlowIsComparedWithTheOthers) {
  TimedRig sound(4, 2), slow(4, 2);
  slow.hosts.pages_per_step /= 4;
  for (TimedRig* rig : {&sound, &slow}) rig->start("hosts: ['r0h0', 'r0h1']");
  const Report of_sound = sound.last_report();
  const Report of_slow = slow.last_report();
  EXPECT_THAT(slow_hosts_of(of_slow), IsEmpty());

  const Report whole = report_on(slow.job(), {sound.part(), slow.part()}, slow.date());
  EXPECT_EQ(whole.phases(1).hosts(), 4U);
  EXPECT_NEAR(whole.phases(1).half_s(), of_sound.phases(1).last_s(), 1);
  EXPECT_EQ(whole.phases(1).last_s(), of_slow.phases(1).last_s());
  EXPECT_EQ(whole.moves().ended(), of_sound.moves().ended() + of_slow.moves().ended());
  ASSERT_GE(whole.slow_hosts_size(), 2);
  EXPECT_NEAR(whole.slow_hosts(0).bytes_per_s(), kRate / 4, kRate / 20);
}

}  // namespace
}  // namespace ferry::fleet::testing
