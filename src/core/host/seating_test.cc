#include "core/host/seating.h"

#include <fmt/format.h>

#include "core/host/testing/rig.h"

namespace ferry::host {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Two nodes of so many cores. As on most servers, the second threads are numbered last.
Nodes server(uint32_t cores) {
  Nodes nodes;
  for (uint32_t id = 0; id < 2; ++id) {
    wire::NodeCpus& node = *nodes.topology.Add();
    node.set_id(id);
    node.set_threads_per_core(2);
    for (uint32_t core = id * cores; core < (id + 1) * cores; ++core) {
      for (const uint32_t cpu : {core, core + 2 * cores}) node.add_cpus(cpu);
    }
    nodes.pinnable.insert(node.cpus().begin(), node.cpus().end());
    nodes.whole.nodes.push_back({100, 0, 0, node.cpus_size()});
  }
  nodes.spare = nodes.whole;
  return nodes;
}

constexpr const char* kPinned = R"(<domain><memory unit='MiB'>40</memory><cputune>
    <vcpupin vcpu='0' cpuset='1'/><vcpupin vcpu='1' cpuset='9'/><emulatorpin cpuset='1,9'/>
    <iothreadpin iothread='1' cpuset='1-3,9-11'/></cputune>
    <numatune><memory nodeset='0'/></numatune></domain>)";

class Arrivals : public testing::Test {
 protected:
  // Every set of CPUs or nodes that the domain then names; or why it is refused.
  std::string arrive(const std::string& xml, const Nodes& source = server(4)) {
    const auto seating =
        seat_arrival(xml + wire::topology_text(source.topology) + sharing, here, guests);
    if (!seating) return seating.error();
    guests.push_back(seating->pins);
    pugi::xml_document document;
    document.load_string(xml.c_str());
    wire::repin(document.child("domain"), seating->repinning);
    std::vector<std::string> sets;
    for (const pugi::xpath_node& each :
         document.select_nodes("domain//@*[contains(name(), 'set')]")) {
      sets.emplace_back(each.attribute().value());
    }
    return fmt::format("{}", fmt::join(sets, " "));
  }

  Nodes here = server(4);
  std::string sharing = "<own-cpus/>";
  std::vector<wire::Pins> guests;
};

TEST_F(Arrivals, EachGetsCoresOfItsOwnUntilTheNodesAreFull) {
  EXPECT_EQ(arrive(kPinned), "1 9 1,9 1-3,9-11 0");
  EXPECT_EQ(arrive(kPinned), "3 11 3,11 1-3,9-11 0");
  EXPECT_EQ(arrive(kPinned), "5 13 5,13 5-7,13-15 1");
  EXPECT_EQ(arrive(kPinned), "7 15 7,15 5-7,13-15 1");
  EXPECT_EQ(arrive(kPinned), "no room: it needs 2 pinned CPUs and 40 MiB on one NUMA node");
}

TEST_F(Arrivals, SiblingsStaySiblingsOnALargerHost) {
  here = server(8);
  EXPECT_EQ(arrive(kPinned), "1 17 1,17 1-7,17-23 0");
  here.pinnable.erase(7);
  EXPECT_EQ(arrive(kPinned), "6 22 6,22 1-7,17-23 0");
}

TEST_F(Arrivals, AVcpuThatHasASetKeepsOffReservedCpusThoughItsEmulatorNeedNot) {
  for (const uint32_t cpu : {0, 8}) here.pinnable.erase(cpu);
  EXPECT_EQ(arrive(R"(<domain><memory unit='MiB'>40</memory><cputune>
    <vcpupin vcpu='0' cpuset='0-2'/><vcpupin vcpu='1' cpuset='0,8'/><emulatorpin cpuset='0,8'/>
    </cputune></domain>)"),
            "1-2 1-7,9-15 0,8");
}

TEST_F(Arrivals, ANodeThatOtherProgramsHaveFilledIsAvoided) {
  here.spare.nodes[0][wire::kPlainMib] = 39;
  EXPECT_EQ(arrive(kPinned, Nodes()), "5 13 5,13 5-7,13-15 1");
}

TEST_F(Arrivals, SharedCpusTakeNoRoom) {
  const std::string xml = "<domain><memory>2048</memory><vcpu cpuset='1-7,9-15'/></domain>";
  for (int count = 0; count < 20; ++count) EXPECT_EQ(arrive(xml), "1-7,9-15");
  here = server(2);
  EXPECT_EQ(arrive(xml), "1-3,5-7");
}

constexpr const char* kOnCpu1 =
    "<domain><memory>2048</memory><cputune><vcpupin cpuset='1'/></cputune></domain>";

TEST_F(Arrivals, VmsThatSharedAPinnedCpuGoOnSharingItWithNobodyElse) {
  sharing = "<shared-cpus/>";
  for (int count = 0; count < 20; ++count) EXPECT_EQ(arrive(kOnCpu1), "1");
  EXPECT_EQ(without_shared_cpus(here, guests).total(wire::kCpus), 15);
  sharing = "<own-cpus/>";
  EXPECT_EQ(arrive(kOnCpu1), "3");
}

TEST_F(Arrivals, VmsThatShareNeverGetACpuThatAnotherHasToItself) {
  EXPECT_EQ(arrive(kOnCpu1), "1");
  sharing = "<shared-cpus/>";
  for (int count = 0; count < 3; ++count) EXPECT_EQ(arrive(kOnCpu1), "2");
  EXPECT_EQ(arrive(kPinned), "2 9 2,9 1-3,9-11 0");
}

TEST_F(Arrivals, AHostWhoseCpusAreAllDedicatedHasNoRoomForAVmThatShares) {
  wire::NodeRoom planned = here.whole;
  for (int count = 0; count < 16; ++count) {
    arrive(kOnCpu1);
    wire::Pins sharer = guests.front();
    sharer.set_are_shared(true);
    planned.take(seats_of(guests.back(), here.topology));
    EXPECT_EQ(planned.fits(seats_of(sharer, here.topology)), count < 15);
  }
  sharing = "<shared-cpus/>";
  EXPECT_EQ(arrive(kOnCpu1), "no room: it needs 1 shared CPU on one NUMA node");
  sharing = "";
  EXPECT_EQ(arrive(kOnCpu1), "no room: another VM has CPU 1 to itself");
}

TEST_F(Arrivals, AVmThatTheLastReleaseStartedIsNotRefusedForWantOfCpus) {
  sharing = "";
  std::set<std::string> cpus;
  for (int count = 0; count < 16; ++count) cpus.insert(arrive(kOnCpu1, Nodes()));
  EXPECT_EQ(cpus.size(), 16U);
  EXPECT_EQ(arrive(kOnCpu1, Nodes()), "1");
}

TEST_F(Arrivals, PinsThatTheOperatorsCommandChoseAreKept) {
  here = server(8);
  const auto changed_from = [](const char* old) {
    return fmt::format("{}<offered>{}</offered>", kPinned, old);
  };
  EXPECT_EQ(arrive(changed_from(kOnCpu1)), "1 9 1,9 1-3,9-11 0");
  EXPECT_EQ(arrive(changed_from(kPinned)), "7 23 7,23 1-7,17-23 0");
}

TEST_F(Arrivals, APinToAnUnknownCpuIsNotDropped) {
  EXPECT_EQ(
      arrive("<domain><memory>2048</memory><cputune><vcpupin cpuset='99'/></cputune></domain>",
             Nodes()),
      "99");
}

using GiantPages = Rig;

TEST_F(GiantPages, BecomeSmallerOnlyIfTheOrderAllowsThat) {
  wire::Orders orders = move("m", wire::DESTINATION);
  wire::VmSpec& spec = *orders.mutable_migrate(0)->mutable_spec()->mutable_vm();
  spec.set_pages(kGiB / kPageBytes);
  spec.set_huge_pages(true);
  spec.add_regions()->set_pages(spec.pages());
  spec.mutable_regions(0)->set_page_kib(wire::kGiantPageKib);
  host->obey(orders);
  EXPECT_THAT(actions, ElementsAre(HasSubstr("allow_smaller_pages")));
}

}  // namespace
}  // namespace ferry::host
