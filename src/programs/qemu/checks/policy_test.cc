#include "programs/qemu/checks/policy.h"

#include <gmock/gmock.h>

#include "base/files.h"
#include "programs/qemu/links/domain_xml.h"

namespace ferry::qemu {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class Policy : public ::testing::Test {
 protected:
  std::vector<std::string> obstacles(const std::string& inside) const {
    const std::string xml = "<domain><name>web</name>" + inside + "</domain>";
    return find_obstacles(under_ferry(Description::parse(xml).value().live), host);
  }
  std::vector<std::string> with_device(const std::string& device) const {
    return obstacles("<devices>" + device + "</devices>");
  }

  HostSettings host{.folders = {"/var"}, .bridges = {"br0"}};
};

TEST_F(Policy, AnOrdinaryServerPasses) {
  EXPECT_THAT(obstacles(R"(
    <metadata><nova:instance xmlns:nova='http://openstack.org' path='/anywhere'/></metadata>
    <os><loader>/usr/share/OVMF/OVMF_CODE.fd</loader>
      <nvram template='/usr/share/OVMF/OVMF_VARS.fd'>/var/lib/libvirt/qemu/nvram/web_VARS.fd</nvram></os>
    <devices><emulator>/tmp/evil</emulator>
      <disk type='file'><source file='/var/web.qcow2'/><target dev='sda'/></disk>
      <interface type='bridge'><source bridge='br0'/></interface>
      <graphics type='vnc' passwd='/secret'/> <rng><backend>/dev/urandom</backend></rng>
    </devices>)"),
              IsEmpty());
}

TEST_F(Policy, ADomainIsReadAsLibvirtReadsIt) {
  for (const char* device : {
           "<disk type='file'><driver cache='default'/><source file='/var/a'/></disk>",
           "<disk><source file='/var/a'/></disk>",
           "<disk type='file'><source file='/var//./a'/></disk>",
           "<channel><target type='virtio' name='a'/></channel>",
           "<serial/>",
       }) {
    EXPECT_THAT(with_device(device), IsEmpty()) << device;
  }
}

TEST_F(Policy, EveryReasonIsGivenAtOnce) {
  EXPECT_THAT(obstacles(R"(<devices><memory model='nvdimm'/>
      <interface type='hostdev'/>
      <disk type='file'><driver cache='unsafe'/><source file='/home/web.raw'/></disk></devices>)"),
              ElementsAre(HasSubstr("plain DIMM"), HasSubstr("passed-through"), HasSubstr("cache"),
                          HasSubstr("'interface:hostdev'"), HasSubstr("/home/web.raw")));
}

TEST_F(Policy, AQedDiskMustBeReadOnly) {
  const std::string disk = "<disk><driver type='qed'/><source file='/var/a'/>";
  EXPECT_THAT(with_device(disk + "</disk>"), ElementsAre(HasSubstr("QED")));
  EXPECT_THAT(with_device(disk + "<readonly/></disk>"), IsEmpty());
}

TEST_F(Policy, NoFileOutsideTheHostsFoldersCanBeNamed) {
  for (const char* inside : {
           "<os><kernel>/etc/shadow</kernel></os>",
           "<os><kernel>etc/shadow</kernel></os>",
           "<os><kernel>/var/../etc/shadow</kernel></os>",
           "<os><kernel>/var/<!-- -->../etc/shadow</kernel></os>",
           "<os><kernel>/var/<![CDATA[..]]>/etc/shadow</kernel></os>",
           "<os><kernel>/var/&#46;./etc/shadow</kernel></os>",
           "<os><kernel>/variant</kernel></os>",
           "<os><nvram template='/etc/shadow'/></os>",
           "<sysinfo type='fwcfg'><entry name='opt/a' file='/etc/shadow'/></sysinfo>",
           "<devices><disk type='block'><source dev='/dev/sda'/></disk></devices>",
           "<devices><disk type='file'><backingStore><source "
           "file='/a'/></backingStore></disk></devices>",
           "<devices><serial type='pty'><log file='/etc/cron.d/a'/></serial></devices>",
           "<devices><rng><backend>/etc/shadow</backend></rng></devices>",
       }) {
    EXPECT_THAT(obstacles(inside), Contains(HasSubstr("vm-folders"))) << inside;
  }
}

TEST_F(Policy, APathThatClimbsIsJudgedByWhereItLeads) {
  namespace fs = std::filesystem;
  std::string name = testing::TempDir() + "ferry-policy-XXXXXX";
  ASSERT_NE(::mkdtemp(name.data()), nullptr);
  const fs::path root = name;
  for (const char* file : {"vms/base/os", "vms/web/disk", "other/base/os", "other/web/disk"}) {
    ASSERT_TRUE(write_file(root / file, "", Readers::kOwner));
  }
  fs::create_directory_symlink(root / "other/web", root / "vms/link");
  host.folders = {root / "vms"};
  EXPECT_TRUE(allows_file(host, "web", root / "vms/web/../base/os"));
  EXPECT_TRUE(allows_file(host, "web", root / "vms/web/../../vms/base/os"));
  for (const char* file : {"vms/web/../../other/base/os", "vms/link/../base/os",
                           "vms/missing/../link/disk", "other/../vms/base/os"}) {
    EXPECT_FALSE(allows_file(host, "web", root / file)) << file;
  }
  fs::remove_all(root);
}

TEST_F(Policy, ADefinitionNeedOnlyBeAllowed) {
  const auto with = [&](const std::string& file) {
    return find_forbidden(
        "<domain><defaultiothread/><devices><disk><driver cache='unsafe'/>"
        "<source file='" +
            file + "'/></disk></devices></domain>",
        host);
  };
  EXPECT_THAT(with("/var/a"), IsEmpty());
  EXPECT_THAT(with("/etc/shadow"), ElementsAre(HasSubstr("vm-folders")));
}

TEST_F(Policy, OnlyAHostThatAcceptsTheRiskTakesQemusNamespace) {
  const auto domain = [](const std::string& uri, const std::string& more = "") {
    return "<domain xmlns:qemu='" + uri + "'><name>web</name>" + more +
           "<qemu:commandline><qemu:arg value='/etc/a'/></qemu:commandline></domain>";
  };
  const std::string qemus = "http://libvirt.org/schemas/domain/qemu/1.0";
  EXPECT_THAT(find_obstacles(domain(qemus), host), ElementsAre(HasSubstr("vm-risks")));
  host.risks = {HostSettings::kQemuNamespace};
  EXPECT_THAT(find_obstacles(domain(qemus), host), IsEmpty());
  EXPECT_THAT(find_obstacles(domain("other"), host), Contains(HasSubstr("namespace")));
  EXPECT_THAT(find_obstacles(domain(qemus, "<qemu:other/>"), host),
              Contains(HasSubstr("namespace")));
  wire::Machine machine;
  add_policy_needs(domain(qemus), machine);
  EXPECT_THAT(machine.needs(), Contains("the risk 'qemu-namespace'"));
}

TEST_F(Policy, NoProgramCanBeNamed) {
  EXPECT_THAT(with_device("<interface type='bridge'><script path='/var/a'/></interface>"),
              ElementsAre(HasSubstr("script")));
  EXPECT_THAT(obstacles("<q:commandline xmlns:q='a'/>"), Contains(HasSubstr("namespace")));
  EXPECT_THAT(obstacles("<os xmlns='a'/>"), ElementsAre(HasSubstr("namespace")));
  EXPECT_THAT(obstacles("<bootloader>/var/a</bootloader>"),
              ElementsAre(HasSubstr("not supported")));
  const std::string xml =
      under_ferry("<domain><devices><emulator>/a</emulator></devices></domain>");
  EXPECT_THAT(select(parse_xml(xml), "//emulator"), ElementsAre(HasSubstr("/ferry-emulator")));
}

TEST_F(Policy, OnlyTheHostSaysHowQemuIsConfined) {
  EXPECT_THAT(obstacles("<seclabel type='static' model='dac'><label>+0:+0</label></seclabel>"),
              ElementsAre(HasSubstr("security label")));
  const std::string xml = under_ferry("<domain><seclabel type='none'/></domain>");
  EXPECT_THAT(select(parse_xml(xml), "//seclabel/@*"), ElementsAre("none", "dac"));
}

TEST_F(Policy, AHostMayAllowMoreDevicesButNoneThatCannotMove) {
  const std::string rbd = "<disk type='network'><source protocol='rbd' name='pool/web'/></disk>";
  EXPECT_THAT(with_device(rbd), ElementsAre("'disk:network' is not in the host's vm-devices"));
  host.devices = {"disk:network", "hostdev:pci"};
  EXPECT_THAT(with_device(rbd), IsEmpty());
  EXPECT_THAT(with_device("<hostdev type='pci'/>"), ElementsAre(HasSubstr("passed-through")));
}

TEST_F(Policy, WhatOnlySomeHostsAllowIsANeed) {
  wire::Machine machine;
  add_policy_needs(R"(<domain><os><loader>/usr/share/OVMF/OVMF_CODE.fd</loader></os><devices>
      <disk><source file='/srv//vms/a'/></disk> <disk><source file='/srv/vms/b'/></disk>
      <disk type='network'/></devices></domain>)",
                   machine);
  EXPECT_THAT(machine.needs(), ElementsAre("the device 'disk:network'", "the folder '/srv/vms/'"));
}

TEST(Description, OnlyTheBalloonMayChangeUnnoticed) {
  const auto digest = [](const std::string& inside, const std::string& definition = "") {
    return Description::parse("<domain>" + inside + "</domain>" + definition).value().digest();
  };
  EXPECT_EQ(digest("<currentMemory>1</currentMemory>"), digest("<currentMemory>2</currentMemory>"));
  EXPECT_NE(digest("<vcpu current='1'/>"), digest("<vcpu current='2'/>"));
  EXPECT_NE(digest(""), digest("", "<domain/>"));
}

}  // namespace
}  // namespace ferry::qemu
