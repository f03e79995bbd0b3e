#include "wire/regions.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "wire/census.h"
#include "wire/machine.h"
#include "wire/seats.h"

namespace ferry::wire {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

constexpr const char* kTwoNodes = R"(<cpu><numa><cell id='1' memory='1' unit='GiB'/>
    <cell id='0' memory='3072'/></numa></cpu>)";

std::string domain(const std::string& inside) { return "<domain>" + inside + "</domain>"; }

// "FIRST+SIZE PAGE_KIB MODE:NODES", in MiB; or the error.
std::vector<std::string> regions_of(const std::string& inside) {
  const auto regions = read_regions(parse_domain(domain(inside))->child("domain"));
  if (!regions) return {regions.error()};
  std::vector<std::string> lines;
  for (const auto& [region, binding] : *regions) {
    lines.push_back(fmt::format("{}+{} {} {}:{}", region.first_page() / 256, region.pages() / 256,
                                region.page_kib(), Pins::Mode_Name(binding.mode),
                                number_set_text(binding.nodes)));
  }
  return lines;
}

TEST(Regions, ListsAreReadAsLibvirtReadsThem) {
  EXPECT_EQ(number_set_text(read_number_set("0-3, ^2,70-72\n").value()), "0-1,3,70-72");
  for (const char* wrong : {"a", "1-", "3-1", "1x", "0-99999", "0,,1"}) {
    EXPECT_FALSE(read_number_set(wrong)) << wrong;
  }
}

TEST(Regions, NodesComeByNumberAndThenDimmsEachOnAHugePage) {
  EXPECT_THAT(regions_of(std::string(kTwoNodes) + R"(
      <memoryBacking><hugepages><page size='1' unit='G' nodeset='1'/></hugepages></memoryBacking>
      <numatune><memory nodeset='2-3'/><memnode cellid='1' mode='preferred' nodeset='3'/></numatune>
      <devices>
        <memory model='dimm'><target><size unit='GiB'>2</size><node>1</node></target></memory>
        <memory model='dimm'><source><pagesize>2048</pagesize><nodemask>5</nodemask></source>
          <target><size unit='MiB'>8</size></target></memory>
      </devices>)"),
              ElementsAre("0+3 0 STRICT:2-3", "4+1024 1048576 PREFERRED:3",
                          "1028+2048 1048576 PREFERRED:3", "3076+8 2048 STRICT:5"));
}

TEST(Regions, MistakesAreNamed) {
  const std::string memory = "<memory>4096</memory>";
  EXPECT_THAT(regions_of("<cpu><numa><cell/></numa></cpu>"), ElementsAre(HasSubstr("a size")));
  EXPECT_THAT(regions_of(memory + "<numatune><memory nodeset='x'/></numatune>"),
              ElementsAre(HasSubstr("'x' is not a list")));
  EXPECT_THAT(regions_of(memory +
                         "<memoryBacking><hugepages><page size='64'/></hugepages></memoryBacking>"),
              ElementsAre(HasSubstr("2 MiB or 1 GiB")));
}

TEST(Regions, ASpecsListMustFillItsImage) {
  VmSpec spec = outline_domain(domain(kTwoNodes)).value();
  EXPECT_TRUE(check_regions(spec));
  spec.mutable_regions(1)->set_page_kib(kGiantPageKib);
  EXPECT_THAT(check_regions(spec).error(), HasSubstr("small ones"));
  spec.set_pages(spec.pages() + 512);
  EXPECT_THAT(check_regions(spec).error(), HasSubstr("add up"));
  spec.mutable_regions(1)->set_first_page(768);
  EXPECT_THAT(check_regions(spec).error(), HasSubstr("malformed"));
  spec.mutable_regions(0)->set_page_kib(kHugePageKib);
  EXPECT_THAT(check_regions(spec).error(), HasSubstr("whole number"));
}

TEST(Regions, ARunningDomainWithHugePagesCanBeEnrolled) {
  const std::string xml = domain(kTwoNodes + std::string(R"(
      <memoryBacking><hugepages><page size='2048' nodeset='1'/></hugepages></memoryBacking>)"));
  Census census;
  census.add_domains()->set_name("db");
  census.mutable_domains(0)->set_outline(outline_domain(xml).value().SerializeAsString());
  VmSpec guest;
  guest.set_name("db");
  guest.set_pages(1027 * kMiB / kPageBytes);
  EXPECT_THAT(take_outline(census, guest).error(), HasSubstr("small ones"));
  guest.set_huge_pages(true);
  ASSERT_TRUE(take_outline(census, guest));
  EXPECT_EQ(pooled_pages(guest.regions()), kGiB / kPageBytes);
}

TEST(Regions, OnlyAVmOfOnePlainRegionSuitsThePreviousRelease) {
  Hypervisor previous;
  previous.set_qemu_version("7.2.0");
  const VmSpec plain = outline_domain(domain("<memory>4096</memory>")).value();
  EXPECT_TRUE(plain.regions().empty() && can_run(previous, plain));
  const VmSpec large = outline_domain(domain(kTwoNodes)).value();
  EXPECT_THAT(can_run(previous, large).error(), HasSubstr("NUMA nodes"));
  GuestCondition running;
  *running.mutable_machine() = outline_running(*parse_domain(domain(kTwoNodes)));
  EXPECT_FALSE(can_run(previous, as_it_runs(large, running, previous)));
}

TEST(Seats, OneGivesUpItsNodeIfAnotherFitsOnlyThere) {
  const NodeRoom room{{{100, 0, 0, 8}, {10, 0, 0, 2}}};
  const Seats found = room.find({{0, {10, 0, 0, 2}}, {1, {10, 0, 0, 4}}}).value_or(Seats(2));
  EXPECT_EQ(std::pair(found[0].node, found[1].node), std::pair(1U, 0U));
  EXPECT_FALSE(room.fits({{0, {20}}, {1, {20}}}));
}

TEST(Seats, PagesFromAnyNodeCountAgainstThemAll) {
  NodeRoom room{{{0, 60}, {0, 60}}};
  room.place({{kAnyNode, {0, 100}}});
  EXPECT_TRUE(room.fits({{0, {0, 20}}}));
  EXPECT_FALSE(room.fits({{0, {0, 22}}}));
  room.limit_to({{{0, 0}, {0, 20}}});
  EXPECT_EQ(room.place({{0, {0, 20}}})[0].node, 1U);
}

}  // namespace
}  // namespace ferry::wire
