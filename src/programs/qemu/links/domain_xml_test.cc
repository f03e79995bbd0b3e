#include "programs/qemu/links/domain_xml.h"

#include <gmock/gmock.h>

namespace ferry::qemu {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

std::string with_disk(const std::string& source, const std::string& device = "disk") {
  return "<domain><devices><disk device='" + device + "'>" + source +
         "<target dev='vda'/></disk></devices></domain>";
}

constexpr const char* kOverlay = "<source file='/overlay'/>";

TEST(DomainXml, ADefinitionFollowsASnapshotOfAnyKindOfDisk) {
  for (const char* source :
       {"<source file='/a'/>", "<source dev='/dev/a'/>", "<source pool='p' volume='a'/>",
        "<source protocol='nbd'><host socket='/a'/></source>"}) {
    EXPECT_THAT(with_changed_disks(with_disk(source), with_disk(source), with_disk(kOverlay)),
                HasSubstr("/overlay"));
  }
  EXPECT_THAT(with_changed_disks(with_disk("<source volume='a'/>"),
                                 with_disk("<source volume='a' file='/a'/>"), with_disk(kOverlay)),
              HasSubstr("/overlay"));
}

TEST(DomainXml, ADefinitionKeepsARollbackAndItsOwnCd) {
  const std::string base = with_disk("<source file='/a'/>");
  EXPECT_EQ(with_changed_disks(base, with_disk(kOverlay), with_disk(kOverlay)), base);
  EXPECT_EQ(with_changed_disks(base, with_disk(kOverlay), with_disk("<source file='/b'/>")), base);
  const std::string cd = with_disk("<source file='/a'/>", "cdrom");
  EXPECT_EQ(with_changed_disks(cd, cd, with_disk(kOverlay, "cdrom")), cd);
}

TEST(DomainXml, OnlyMetadataKeepsItsCommentsAndSpacesAndTheDigestIgnoresThem) {
  const std::string notes = "<metadata><a><b> </b><!-- note --></a></metadata>";
  const auto parsed = Description::parse("<domain> <!-- other -->" + notes + "</domain>").value();
  EXPECT_EQ(parsed.live, "<domain>" + notes + "</domain>");
  EXPECT_THAT(under_ferry(parsed.live), HasSubstr(notes));
  EXPECT_EQ(parsed.digest(),
            Description{"<domain><metadata><a><b/></a></metadata></domain>"}.digest());
}

TEST(DomainXml, ABlankSmbiosEntryKeepsItsSpace) {
  const std::string xml = "<domain><sysinfo><system><entry> </entry></system></sysinfo></domain>";
  EXPECT_EQ(Description::parse(xml).value().live, xml);
}

TEST(DomainXml, AFirstDefinitionIsWhatWasAskedForWithItsDrawnIdentifiers) {
  const auto domain = [](const std::string& own, const std::string& devices) {
    return "<domain>" + own + "<devices>" + devices + "</devices></domain>";
  };
  const std::string efi = R"(<os firmware="efi"/>)";
  const std::string card = R"(<interface><mac address="a"/></interface>)";
  const std::string port = R"(<interface><mac address="b"/><virtualport id="c"/></interface>)";
  const std::string asked =
      domain("<genid/>" + efi, "<disk/><interface/><interface><virtualport/></interface>");
  const std::string live = domain("<uuid>1</uuid><genid>2</genid><os><loader/></os><resource/>",
                                  "<disk><backingStore/></disk>" + card + port);
  EXPECT_EQ(first_definition(live, asked),
            domain("<uuid>1</uuid><genid>2</genid>" + efi, "<disk/>" + card + port));
}

TEST(DomainXml, ADefinitionThatLibvirtHasYetToCompleteFollowsASnapshot) {
  const std::string terse =
      "<domain><devices><disk><source file='/a'/><target dev='vda'/></disk></devices></domain>";
  const std::string live = with_disk(std::string("<driver type='qcow2'/>") + kOverlay);
  EXPECT_THAT(select(parse_xml(with_changed_disks(terse, terse, live)), "//driver/@type | //@file"),
              ElementsAre("qcow2", "/overlay"));
}

TEST(DomainXml, WhatTheGuestSetsIsNoChangeOfTheHostsPart) {
  const auto digest = [](const std::string& clock, const std::string& target) {
    const std::string xml = "<domain><clock offset='variable' " + clock +
                            "/><devices><disk><target " + target + "/></disk></devices></domain>";
    return Description{xml}.digest_of_hosts_part();
  };
  EXPECT_EQ(digest("adjustment='0'", ""), digest("adjustment='60'", "tray='open'"));
  EXPECT_NE(digest("", "dev='sda'"), digest("", "dev='sdb'"));
}

TEST(DomainXml, AUuidIsTheSameHoweverItIsWritten) {
  EXPECT_EQ(uuid_of("<domain><uuid> ABCDEF01222233334444555555555555\n</uuid></domain>"),
            "abcdef01-2222-3333-4444-555555555555");
  EXPECT_EQ(uuid_of("<domain/>"), "");
}

TEST(DomainXml, UefiVariablesAreWhereLibvirtPutsThem) {
  const auto files = [](const std::string& os) {
    return uefi_variables_of("<domain><name>web</name>" + os + "</domain>");
  };
  EXPECT_THAT(files("<os/>"), ElementsAre());
  EXPECT_THAT(files("<os><nvram>/a//b</nvram></os>"), ElementsAre("/a/b"));
  EXPECT_THAT(files("<os><nvram><source file='/a'/></nvram></os>"), ElementsAre("/a"));
  EXPECT_THAT(files("<os firmware='efi'/>"),
              ElementsAre("/var/lib/libvirt/qemu/nvram/web_VARS.fd"));
}

}  // namespace
}  // namespace ferry::qemu
