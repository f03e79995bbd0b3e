// A roll of several cells, each of which is a whole Cell that hears the others' news.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "core/fleet/jobs/shares.h"
#include "core/fleet/testing/rig.h"

namespace ferry::fleet::testing::cells_of_a_roll {
namespace {

bool is_flashed(const ModelHosts::Host& host) {
  return !host.powered || host.self.patch_level() == "new";
}

class Fleet {
 public:
  // Each cell has two racks of two hosts, and a guest on every host but its first.
  explicit Fleet(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      Rig& rig = cells.emplace_back(2, 2, 2048);
      rig.cell_id = CellId(fmt::format("c{}", index));
      rig.elect();
      for (const char* host : {"r0h1", "r1h0", "r1h1"}) rig.create(host, host, 256);
    }
  }

  void roll(uint32_t max_hosts_down) {
    api::Command::SubmitJob whole;
    whole.set_id("job");
    api::JobRequest& request = *whole.mutable_request();
    request.set_kind(request.rolling);
    request.add_hosts("all");
    request.set_patch_level("new");
    request.set_canary_hosts(1);
    request.set_soak_s(20);
    request.set_max_hosts_down(max_hosts_down);
    std::vector<CellShare> shares;
    shares.reserve(cells.size());
    for (const Rig& rig : cells) shares.push_back({rig.cell_id.value, 4});
    const std::vector<api::Command::SubmitJob> parts = split_job(whole, shares);
    for (size_t index = 0; index < cells.size(); ++index) {
      cells[index].command("submit_job { " + parts[index].ShortDebugString() + " }");
    }
  }

  bool run_until(const std::function<bool()>& done, Duration limit = 900s) {
    for (; !done(); limit -= 500ms) {
      if (limit <= 0s) return false;
      api::Command command;
      api::Command::JobNews& news = *command.mutable_job_news();
      news.set_job("job");
      for (const Rig& rig : cells) (*news.mutable_parts())[rig.cell_id.value] = rig.job();
      for (Rig& rig : cells) {
        rig.run(250ms);
        rig.cell->handle_command(CommandId(2), command, rig.now);
        rig.run(250ms);
      }
      after_step();
    }
    return true;
  }

  bool finish() {
    return run_until([&] {
      return std::ranges::all_of(
          cells, [](const Rig& rig) { return rig.job().state() == api::Job::completed; });
    });
  }

  static size_t count_flashed(const Rig& rig) {
    return std::ranges::count_if(rig.hosts.hosts,
                                 [](const auto& entry) { return is_flashed(entry.second); });
  }

  size_t count_hosts(const std::function<bool(const ModelHosts::Host&)>& counts) const {
    size_t count = 0;
    for (const Rig& rig : cells) {
      for (const auto& [name, host] : rig.hosts.hosts) count += counts(host);
    }
    return count;
  }

  size_t count_proven() const {
    size_t count = 0;
    for (const Rig& rig : cells) {
      for (const auto& [key, record] : rig.store) {
        count += record.host().trial() >= records::Host::PROVEN;
      }
    }
    return count;
  }

  void cut_second_rack(size_t cell, bool cut) {
    cells[cell].hosts["r1h0"].cut = cells[cell].hosts["r1h1"].cut = cut;
  }

  std::deque<Rig> cells;
  std::function<void()> after_step = [] {};
};

TEST(CellsOfARoll, EachProvenHostLetsTwoBeUnprovenInTheWholeFleet) {
  for (const bool has_elections : {false, true}) {
    Fleet fleet(8);
    size_t most_unproven = 0;
    size_t steps = 0;
    fleet.after_step = [&] {
      const size_t proven = fleet.count_proven();
      const size_t unproven = fleet.count_hosts(is_flashed) - proven;
      ASSERT_LE(unproven, std::max<size_t>(1, 2 * proven));
      most_unproven = std::max(most_unproven, unproven);
      if (has_elections && ++steps % 17 == 0) fleet.cells[steps % 8].elect();
    };
    fleet.roll(16);
    EXPECT_TRUE(fleet.finish());
    EXPECT_GE(most_unproven, 6U);
  }
}

TEST(CellsOfARoll, OneWithASilentRackPassesItsTurnAndGetsAnother) {
  Fleet fleet(3);
  fleet.after_step = [&] {
    ASSERT_LE(fleet.count_hosts([](const ModelHosts::Host& host) { return !host.powered; }), 1U);
  };
  for (const size_t cell : {0, 1}) fleet.cut_second_rack(cell, true);
  fleet.roll(1);
  ASSERT_TRUE(fleet.run_until([&] { return Fleet::count_flashed(fleet.cells[2]) == 4; }));
  // The first cell is still idle, and must not keep the turn from the second.
  fleet.run_until([] { return false; }, 60s);
  fleet.cut_second_rack(1, false);
  ASSERT_TRUE(fleet.run_until([&] { return Fleet::count_flashed(fleet.cells[1]) == 4; }));
  fleet.cut_second_rack(0, false);
  EXPECT_TRUE(fleet.finish());
}

TEST(CellsOfARoll, OneKeepsItsTurnWhileTheCommandOfASkippedHostRuns) {
  Fleet fleet(2);
  Rig& first = fleet.cells[0];
  fleet.roll(1);
  first.cell->set_patch_locks({"r1h1"});
  for (const auto& [name, host] : first.hosts.hosts) first.command("skip_host: '" + name + "'");
  const auto has_begun = [&] { return Fleet::count_flashed(fleet.cells[1]) > 0; };
  EXPECT_FALSE(fleet.run_until(has_begun, 60s));
  first.cell->set_patch_locks({});
  EXPECT_TRUE(fleet.finish());
}

TEST(CellsOfARoll, OneWhoseCanaryIsSilentKeepsItsTurn) {
  Fleet fleet(2);
  Rig& first = fleet.cells[0];
  fleet.roll(1);
  ASSERT_TRUE(
      fleet.run_until([&] { return first.job().canary().state() == api::Canary::soaking; }));
  first.hosts["r0h0"].cut = first.hosts["r0h1"].cut = true;
  EXPECT_FALSE(fleet.run_until([&] { return fleet.count_hosts(is_flashed) > 1; }, 400s));
  first.hosts["r0h0"].cut = first.hosts["r0h1"].cut = false;
  EXPECT_TRUE(fleet.finish());
}

}  // namespace
}  // namespace ferry::fleet::testing::cells_of_a_roll
