#include "wire/domain_change.h"

#include <gmock/gmock.h>

namespace ferry::wire {
namespace {

using ::testing::HasSubstr;

std::string domain(const std::string& card, const std::string& memory = "64") {
  return "<domain><memory>" + memory + "</memory><devices>" + card + "</devices></domain>";
}

constexpr const char* kCard =
    "<interface type='bridge'><mac address='2'/><source bridge='old'/></interface>";

std::string offer() { return domain(kCard) + domain(kCard, "128") + "<libvirt autostart='1'/>"; }

TEST(DomainChange, TheHostsSideOfADeviceMayChange) {
  DomainXml xml = xml_in_offer(offer());
  xml.live = domain("<interface type='direct'><source dev='new'/><mac address='2'/></interface>");
  const std::string changed = change_offer(offer(), xml).value();
  EXPECT_THAT(xml_in_offer(changed).live, HasSubstr("new"));
  EXPECT_EQ(xml_in_offer(changed).definition, xml.definition);
  EXPECT_THAT(changed, HasSubstr("<libvirt autostart=\"1\"/><offered><domain><memory>64<"));
}

TEST(DomainChange, NothingThatTheGuestSeesMay) {
  const auto reason = [](const std::string& live) {
    return change_offer(offer(), {live, xml_in_offer(offer()).definition}).error();
  };
  EXPECT_THAT(reason(domain(kCard, "65")), HasSubstr("/domain/memory,"));
  EXPECT_THAT(reason(domain("")), HasSubstr("/domain/devices/interface,"));
  EXPECT_THAT(reason(domain(std::string(kCard) + "<disk/>")), HasSubstr("/domain/devices/disk,"));
  EXPECT_THAT(reason(domain("<interface><mac address='3'/></interface>")), HasSubstr("/mac,"));
  EXPECT_THAT(reason("<domain>"), HasSubstr("malformed"));
  EXPECT_THAT(reason(""), HasSubstr("malformed"));
}

std::string with_disk(const std::string& source) {
  return domain("<disk>" + source + "<target dev='vda'/></disk>");
}

TEST(DomainChange, ADefinitionKeepsTheDiskThatTheVmRunsOn) {
  const std::string old = with_disk("<source dev='/dev/sdb'/>");
  const std::string moved = with_disk("<source dev='/dev/sdc'/>");
  EXPECT_TRUE(change_offer(old + old, {moved, moved}));
  EXPECT_TRUE(change_offer(old, {moved, ""}));
  for (const DomainXml& half : {DomainXml{moved, old}, DomainXml{old, moved}}) {
    const Result<std::string> changed = change_offer(old + old, half);
    ASSERT_FALSE(changed);
    EXPECT_THAT(changed.error(), HasSubstr("vda one source in the live XML"));
  }
}

TEST(DomainChange, ADiskThatNoDestinationCanCheckKeepsItsData) {
  const auto may_become = [](const std::string& old, const std::string& source) {
    return change_offer(with_disk(old), {with_disk(source), ""}).has_value();
  };
  const std::string rbd = "<source protocol='rbd' name='vms/web'><host name='a'/></source>";
  EXPECT_TRUE(may_become(rbd, "<source name='vms/web' protocol='rbd'><host name='b'/></source>"));
  EXPECT_FALSE(may_become(rbd, "<source protocol='rbd' name='vms/db'><host name='a'/></source>"));
  EXPECT_FALSE(may_become(rbd, ""));
  EXPECT_FALSE(may_become("<source file='/a'/>",
                          "<source file='/a'><slices><slice offset='512'/></slices></source>"));
}

TEST(DomainChange, TheUefiVariablesStayInTheirFile) {
  const std::string old = "<domain><os><nvram>/a</nvram></os></domain>";
  const std::string moved = "<domain><os><nvram>/b</nvram></os></domain>";
  EXPECT_TRUE(change_offer(old + old, {old, old}));
  EXPECT_FALSE(change_offer(old + old, {moved, old}));
  EXPECT_FALSE(change_offer(old + old, {old, moved}));
}

TEST(DomainChange, ABackingFileKeepsItsFormatAndIsTheSameInTheDefinition) {
  const std::string bare = with_disk("<source file='/top'/>");
  const auto on = [](const std::string& path, const std::string& format = "qcow2") {
    return with_disk("<source file='/top'/><backingStore><format type='" + format +
                     "'/><source file='" + path + "'/></backingStore>");
  };
  EXPECT_TRUE(change_offer(on("/a") + on("/a"), {on("/b"), on("/b")}));
  EXPECT_TRUE(change_offer(on("/a") + bare, {on("/b"), bare}));
  EXPECT_FALSE(change_offer(on("/a"), {on("/a", "raw"), ""}));
  EXPECT_FALSE(change_offer(on("/a") + on("/a"), {on("/a"), on("/a", "raw")}));
  EXPECT_FALSE(change_offer(on("/a") + on("/a"), {on("/a"), on("/b")}));
  EXPECT_FALSE(change_offer(on("/a") + on("/a"), {on("/b"), on("/a")}));
  EXPECT_FALSE(change_offer(on("/a") + bare, {on("/a"), on("/b")}));
}

TEST(DomainChange, ADefinitionKeepsItsVolumeAndANetworkDiskOfItsOwn) {
  const std::string live = with_disk("<source pool='p' volume='a' file='/a'/>");
  const auto volume = [](const std::string& name) {
    return with_disk("<source pool='p' volume='" + name + "'/>");
  };
  EXPECT_TRUE(change_offer(live + volume("a"), {live, volume("a")}));
  EXPECT_FALSE(change_offer(live + volume("a"), {live, volume("b")}));
  EXPECT_FALSE(change_offer(domain("") + with_disk("<source protocol='rbd' name='web'/>"),
                            {domain(""), with_disk("<source protocol='rbd' name='db'/>")}));
}

TEST(DomainChange, ATransientDomainStaysSo) {
  const DomainXml xml = xml_in_offer(domain(kCard));
  EXPECT_EQ(xml.definition, "");
  EXPECT_EQ(xml_in_offer(change_offer(domain(kCard), {xml.live, xml.live}).value()), xml);
}

}  // namespace
}  // namespace ferry::wire
