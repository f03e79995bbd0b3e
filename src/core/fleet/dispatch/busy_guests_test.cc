// A leader that learns how fast its guests write, and what their links carry
// (journal/turns-for-writers.md).
#include <gtest/gtest.h>

#include "core/fleet/testing/rig.h"

namespace ferry::fleet::testing::busy_guests {
namespace {

using Order = wire::Orders::Migrate;

constexpr uint64_t kLinkPages = 1526;  // in each step, which is 1,000 Mbit/s
constexpr uint64_t kStepsASecond = 1s / Rig::kStep;

// Four hosts of r0 each send a guest to r1, whose first pass is done and whose handover never
// comes. The test plays their sources' counts.
class BusyGuests : public ::testing::Test {
 protected:
  void start(double written_share) {
    rig.hosts.precopies = true;
    for (auto& [name, host] : rig.hosts.hosts) {
      host.self.set_link_mbit(1000);
      host.self.set_rack_uplink_mbit(4000);
      wire::DiskPool& pool = *host.self.add_pools();
      pool.set_name("local");
      pool.set_free_mib(1000);
      if (host.self.rack() != "r0") continue;
      rig.run(1s);
      rig.create(name, name, 512, name == host_with_disk ? "disk_mib: 100" : "");
      sources.push_back(&host.images.at(name));
      sources.back()->ignores_stop = true;
    }
    rig.submit("hosts: 'r0' mode: hybrid");
    rig.after_step = [this, written_share] { count(written_share); };
  }

  void count(double written_share) {
    if (!rig.hosts["r0h0"].online() || rig.hosts.lanes_are_cut) return;
    const uint64_t sending = std::max<uint64_t>(sources.size() - count_told(Order::YIELDS), 1);
    const uint64_t pages = std::min(host_pages, uplink_pages / sending);
    for (ModelHosts::Image* source : sources) {
      if (!source->outbound || !source->allowed) continue;
      wire::MigrationReport& report = *source->outbound;
      if (report.spec().vm().has_disks()) continue;  // they are still being copied
      const bool rests = source->precedence == Order::YIELDS ||
                         (source->precedence == Order::AWAITS_SPLIT && rests_before_its_split);
      report.set_pages_sent(report.pages_sent() + (rests ? 1 : pages));
      report.set_written_pages_per_s(
          static_cast<uint64_t>(written_share * kLinkPages * kStepsASecond));
    }
    for (auto& [name, host] : rig.hosts.hosts) {
      for (auto& [vm, image] : host.images) {
        if (!image.inbound) continue;
        image.inbound->set_data_pages_arrived(image.inbound->data_pages());
        if (image.inbound->spec().vm().has_disks()) {
          image.inbound->mutable_disks()->set_data_blocks(++disk_blocks);
        }
      }
    }
  }

  void set_switch(bool is_up) {
    for (auto& [name, host] : rig.hosts.hosts) host.cut = !is_up && host.self.rack() == "r0";
  }

  size_t count_told(Order::Precedence precedence) const {
    return std::ranges::count(sources, precedence, &ModelHosts::Image::precedence);
  }

  Rig rig{2, 4, 2048};
  std::vector<ModelHosts::Image*> sources;
  uint64_t uplink_pages = 4 * kLinkPages;
  uint64_t host_pages = kLinkPages;
  bool rests_before_its_split = false;
  std::string host_with_disk;
  uint64_t disk_blocks = 0;
};

TEST_F(BusyGuests, TakeTurnsOnceTheirUplinkCarriesLessThanItClaims) {
  start(0.45);
  rig.run(15s);
  EXPECT_EQ(count_told(Order::GOES), 4U);
  uplink_pages = kLinkPages;
  rig.run(20s);  // a rate that was measured as it fell is measured again
  for (int check = 0; check < 10; ++check, rig.run(6s)) EXPECT_EQ(count_told(Order::YIELDS), 3U);
}

TEST_F(BusyGuests, ANewLeaderGivesTurnsAgain) {
  uplink_pages = kLinkPages;
  start(0.45);
  ASSERT_TRUE(rig.run_until([&] { return count_told(Order::YIELDS) == 3; }, 15s));
  rig.elect();
  rig.run(20s);
  EXPECT_EQ(count_told(Order::YIELDS), 3U);
}

TEST_F(BusyGuests, StopTakingTurnsIfTheirHostsAreWhatIsSlow) {
  host_pages = kLinkPages / 4;
  start(0.45);
  ASSERT_TRUE(rig.run_until([&] { return count_told(Order::YIELDS) > 0; }, 15s));
  rig.run(30s);  // for two trials
  EXPECT_FALSE(rig.run_until([&] { return count_told(Order::YIELDS) > 0; }, 60s));
}

TEST_F(BusyGuests, NoneWaitsForACopyOfLocalDisks) {
  host_with_disk = "r0h0";
  uplink_pages = 2 * kLinkPages;
  start(0.45);
  rig.run(20s);
  EXPECT_EQ(sources[0]->precedence, Order::GOES);
  EXPECT_EQ(count_told(Order::YIELDS), 1U);
}

TEST_F(BusyGuests, CalmOnesNeverTakeTurns) {
  uplink_pages = kLinkPages;
  start(0.02);
  EXPECT_FALSE(rig.run_until([&] { return count_told(Order::GOES) < 4; }, 30s));
}

TEST_F(BusyGuests, OnlyHalfOfARacksOutrunnersMayBeSplit) {
  start(2);
  rig.run(10s);
  EXPECT_EQ(count_told(Order::AWAITS_SPLIT), 2U);
}

TEST_F(BusyGuests, MovesThatRestBeforeTheirSplitsDoNotMakeAnUplinkSeemNarrow) {
  rests_before_its_split = true;
  start(2);
  EXPECT_FALSE(rig.run_until([&] { return count_told(Order::YIELDS) > 0; }, 30s));
  EXPECT_EQ(count_told(Order::AWAITS_SPLIT), 2U);
}

// The outages begin at every point of the leader's windows.
TEST_F(BusyGuests, NoFlapLetsMoreOutrunnersGoOrMakesTheirUplinkSeemNarrow) {
  start(1);
  rig.run(10s);
  const auto is_wrong = [&] {
    return count_told(Order::AWAITS_SPLIT) != 2 || count_told(Order::YIELDS) > 0;
  };
  for (const Duration outage : {2s, 4s, 8s}) {
    for (Duration calm = 12s; calm < 15s; calm += 500ms) {
      set_switch(/*is_up=*/false);
      rig.run(outage);
      set_switch(/*is_up=*/true);
      ASSERT_FALSE(rig.run_until(is_wrong, calm))
          << outage / 1s << " s, " << calm / 1ms << " ms: " << count_told(Order::AWAITS_SPLIT)
          << " await, and " << count_told(Order::YIELDS) << " yield";
    }
  }
}

// The turns may change hands as the moves come back one by one, and each host hears of that apart.
TEST_F(BusyGuests, HalfOfTheOutrunnersWaitThroughALongCutOfTheirLanes) {
  start(1);
  rig.run(10s);
  const auto is_wrong = [&] { return count_told(Order::GOES) != 2; };
  rig.hosts.lanes_are_cut = true;
  EXPECT_FALSE(rig.run_until(is_wrong, 25s));
  rig.hosts.lanes_are_cut = false;
  rig.run(1s);
  EXPECT_FALSE(rig.run_until(is_wrong, 20s));
}

TEST_F(BusyGuests, TheirRatesAreRecordedWithThem) {
  start(0.45);
  rig.run(5s);
  rig.after_step = [] {};
  for (ModelHosts::Image* source : std::exchange(sources, {})) source->ignores_stop = false;
  ASSERT_EQ(rig.finish().state(), api::Job::completed);
  rig.run(1s);
  EXPECT_NEAR(record_of(rig.store, "r0h0")->written_bytes_per_s(), 450e6 / 8, 1e6);
}

// Its first guest shows what the source can do. The others' destinations take under half of that.
TEST(IdleLinks, ASourceSendsToAFurtherDestinationOnlyBesideACalmGuest) {
  for (const uint64_t written_pages_per_s : {10, 10'000}) {
    Rig rig(1, 4, 4096);
    rig.hosts.precopies = true;
    rig.hosts.pages_per_step = kLinkPages;
    for (const char* name : {"first", "second", "third"}) rig.create(name, "r0h0", 1024);
    rig.submit("kind: migrate vm: 'first' mode: hybrid", "first");
    ASSERT_EQ(rig.finish("first").state(), api::Job::completed);

    for (const char* name : {"r0h1", "r0h2", "r0h3"}) rig.hosts[name].slowdown = 3;
    int64_t most = 0;
    rig.after_step = [&] {
      for (auto& [name, image] : rig.hosts["r0h0"].images) {
        if (image.outbound) image.outbound->set_written_pages_per_s(written_pages_per_s);
      }
      const auto is_halfway = [](const api::Migration& move) {
        return move.bytes_done() > 0 && move.bytes_done() < 0.8 * move.bytes_total();
      };
      most = std::max<int64_t>(most, std::ranges::count_if(rig.cell->migrations(), is_halfway));
    };
    rig.submit("hosts: 'r0h0' mode: hybrid");
    ASSERT_EQ(rig.finish().state(), api::Job::completed);
    EXPECT_EQ(most, written_pages_per_s == 10 ? 2 : 1);
  }
}

}  // namespace
}  // namespace ferry::fleet::testing::busy_guests
