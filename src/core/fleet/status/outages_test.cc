#include <fmt/format.h>
#include <gmock/gmock.h>

#include "core/fleet/testing/rig.h"

namespace ferry::fleet::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::StartsWith;

std::vector<std::string> titles(const Rig& rig) {
  std::vector<std::string> found;
  const api::CellStatus status = rig.cell->status();
  for (const api::Concern& concern : status.concerns()) found.push_back(concern.title());
  return found;
}

void cut(Rig& rig, const std::string& prefix) {
  for (auto& [name, host] : rig.hosts.hosts) host.cut |= name.starts_with(prefix);
  rig.run(5s);
}

TEST(Outages, SilenceIsNamedByTheWidestThingThatItsHostsShare) {
  Rig rig(5, 3, 2048);
  rig.create("vm", "r0h0", 512);
  cut(rig, "r0h0");
  EXPECT_THAT(titles(rig), ElementsAre("Host r0h0 is silent, with 1 guest"));
  cut(rig, "r0h1");
  EXPECT_THAT(titles(rig), ElementsAre("2 hosts in rack r0 are silent, with 1 guest"));
  cut(rig, "r0");
  EXPECT_THAT(titles(rig), ElementsAre("Rack r0 is silent, with 1 guest"));
  cut(rig, "r");
  EXPECT_THAT(titles(rig), ElementsAre(StartsWith("15 hosts in 5 racks of cell ")));
}

TEST(Outages, PausesBehindOneSwitchAreOneConcern) {
  for (const std::string cut_rack : {"r0", "r1"}) {
    Rig rig(2, 4, 2048);
    rig.hosts.pages_per_step = 512;
    for (int host = 0; host < 4; ++host)
      rig.create(fmt::format("vm{}", host), fmt::format("r0h{}", host), 2048);
    rig.submit("hosts: 'r0' fill: true");
    ASSERT_TRUE(
        rig.run_until([&] { return rig.cell->migrations({.states = {"postcopy"}}).size() == 4; }));
    for (auto& [name, host] : rig.hosts.hosts) {
      for (auto& [vm, image] : host.images) {
        if (image.outbound) image.outbound->set_state(wire::PAUSED);  // as a real source would
      }
    }
    cut(rig, cut_rack);
    EXPECT_THAT(titles(rig), ElementsAre("4 moves paused at rack " + cut_rack));
    const api::Concern concern = rig.cell->status().concerns(0);
    EXPECT_THAT(concern.detail(), StartsWith("Rack " + cut_rack + " is silent"));
    EXPECT_THAT(concern.subjects(), ::testing::UnorderedElementsAre("vm0", "vm1", "vm2", "vm3"));
  }
}

}  // namespace
}  // namespace ferry::fleet::testing
