#include "wire/machine.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace ferry::wire {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

constexpr const char* kDomain = R"(<domain type='kvm'>
  <memory unit='GiB'>4</memory> <vcpu>2</vcpu>
  <os><type machine='pc-q35-7.2'>hvm</type></os>
  <cpu mode='custom'><model>Westmere</model></cpu>
  <devices><interface type='bridge'><source bridge='br0'/></interface></devices>
</domain>)";

Result<VmSpec> with_memory(const std::string& element) {
  return outline_domain("<domain>" + element + "</domain>");
}

TEST(Machine, ADomainIsOutlinedFromItsXml) {
  const VmSpec spec = outline_domain(kDomain).value();
  EXPECT_EQ(spec.pages(), 4 * kGiB / kPageBytes);
  EXPECT_EQ(spec.vcpus(), 2);
  EXPECT_THAT(spec.machine().needs(),
              ElementsAre("the domain type 'kvm'", "the machine type 'pc-q35-7.2'",
                          "the CPU model 'Westmere'", "the bridge 'br0'"));
}

TEST(Machine, MemoryIsReadInLibvirtsUnits) {
  for (const char* two_mib : {"<memory>2048</memory>", "<memory unit='M'>2</memory>",
                              "<memory unit='bytes'>2097152</memory>", "<memory>2000</memory>",
                              "<memory unit='MB'>2</memory>"}) {
    EXPECT_EQ(with_memory(two_mib).value().pages(), 512) << two_mib;
  }
  const VmSpec odd = with_memory("<memory unit='MB'>66</memory>").value();
  EXPECT_EQ(odd.regions().at(0).pages(), 63 * 256);
  EXPECT_EQ(odd.pages(), 64 * 256);
  for (const char* wrong :
       {"", "<memory>0</memory>", "<memory unit='MX'>66</memory>", "<memory unit=''>2</memory>",
        "<memory unit='T'>16777218</memory>", "<memory>"}) {
    EXPECT_FALSE(with_memory(wrong)) << wrong;
  }
}

TEST(Machine, AHostSaysAllThatItLacks) {
  const VmSpec spec = outline_domain(kDomain).value();
  Hypervisor host;
  EXPECT_TRUE(can_run(host, VmSpec()));
  EXPECT_THAT(can_run(host, spec).error(), HasSubstr("not set up for real VMs"));
  host.set_qemu_version("7.2.22");
  host.add_offers(feature(kDomainType, "kvm"));
  host.add_offers(feature(kMachineType, "pc-q35-7.2"));
  EXPECT_EQ(can_run(host, spec).error(),
            "the host does not offer the CPU model 'Westmere' or the bridge 'br0'");
  *host.mutable_offers() = spec.machine().needs();
  EXPECT_TRUE(can_run(host, spec));
  host.set_unavailable("libvirt is down");
  EXPECT_EQ(can_run(host, spec).error(), "libvirt is down");
}

TEST(Machine, OnlyItsBridgesAreReplaced) {
  GuestCondition rewired;
  rewired.set_bridges("a b");
  const VmSpec spec = as_it_runs(outline_domain(kDomain).value(), rewired, {});
  EXPECT_THAT(spec.machine().needs(),
              ElementsAre("the domain type 'kvm'", "the machine type 'pc-q35-7.2'",
                          "the CPU model 'Westmere'", "the bridge 'a'", "the bridge 'b'"));
  EXPECT_FALSE(as_it_runs(VmSpec(), rewired, {}).has_machine());
}

TEST(Machine, AHostThatTellsItsPolicyMustAllowTheFoldersAndDevices) {
  VmSpec spec;
  spec.mutable_machine()->add_needs(feature(kFolder, "/srv/vms/web/"));
  spec.mutable_machine()->add_needs(feature(kDevice, "disk:network"));
  Hypervisor host;
  host.set_qemu_version("7.2.22");
  EXPECT_TRUE(can_run(host, spec));
  host.add_offers(feature(kFolder, "/srv/vm/"));
  EXPECT_EQ(can_run(host, spec).error(),
            "the host does not offer the folder '/srv/vms/web/' or the device 'disk:network'");
  host.add_offers(feature(kFolder, "/srv/vms/"));
  host.add_offers(feature(kDevice, "disk:network"));
  EXPECT_TRUE(can_run(host, spec));
}

TEST(Machine, MalformedXmlIsRefusedWithItsLineAndCause) {
  EXPECT_EQ(outline_domain("<domain>\n<name>a</name>\n<os></so>\n</domain>").error(),
            "the domain's XML is malformed at line 3: start-end tags mismatch");
  EXPECT_THAT(outline_domain("<network/>").error(), HasSubstr("no <domain>"));
}

class Cpus : public ::testing::Test {
 protected:
  Cpus() {
    lesser.set_qemu_version("7.2.22");
    lesser.add_offers(feature(kMachineType, "q35"));
    lesser.add_offers(feature(kMachineType, "pc-q35-7.2"));
    lesser.add_cpu_features("aes");
    greater = lesser;
    greater.add_offers(feature(kCpuModel, "EPYC"));
    greater.add_cpu_features("pku");
    greater.add_cpu_features("rdseed");
    Cpu& partial = *lesser.add_partial_cpus();
    partial.set_model("EPYC");
    partial.set_without("rdseed");
  }

  static std::string domain(const std::string& features, const char* machine = "q35") {
    return fmt::format(
        "<domain><memory>2048</memory><os><type machine='{}'/></os>"
        "<cpu><model>EPYC</model>{}</cpu></domain>",
        machine, features);
  }

  static VmSpec running_on(const Hypervisor& host, const std::string& live) {
    GuestCondition condition;
    *condition.mutable_machine() = outline_running(parse_domain(live).value());
    return as_it_runs(outline_domain(domain("")).value(), condition, host);
  }

  static constexpr const char* kNoRdseed = "<feature policy='disable' name='rdseed'/>";
  Hypervisor lesser;
  Hypervisor greater;
};

TEST_F(Cpus, AHostTakesAModelIfAllThatItLacksIsDisabled) {
  EXPECT_TRUE(can_run(lesser, outline_domain(domain(kNoRdseed)).value()));
  const VmSpec whole = outline_domain(domain("<feature name='pku'/>")).value();
  EXPECT_TRUE(can_run(greater, whole));
  EXPECT_EQ(can_run(lesser, whole).error(),
            "the host does not offer the CPU feature 'pku' or the CPU feature 'rdseed'");
  lesser.clear_partial_cpus();
  EXPECT_EQ(can_run(lesser, whole).error(), "the host does not offer the CPU model 'EPYC'");
}

TEST_F(Cpus, AModelThatIsNotToBeCheckedStartsOnAHostThatHasItInPart) {
  const std::string xml =
      "<domain><memory>2048</memory><cpu check='none'><model>EPYC</model></cpu></domain>";
  EXPECT_TRUE(can_run(lesser, outline_domain(xml).value()));
}

TEST_F(Cpus, ARunningVmNeedsWhatItGotAndNotWhatItAskedFor) {
  EXPECT_TRUE(can_run(lesser, running_on(greater, domain(kNoRdseed, "pc-q35-7.2"))));
  EXPECT_FALSE(can_run(lesser, running_on(greater, domain(kNoRdseed, "pc-q35-10.0"))));
  const VmSpec spec = running_on(greater, domain(std::string(kNoRdseed) + "<feature name='pku'/>"));
  VmSpec shown = spec;
  *shown.mutable_machine() = spell_out(spec.machine());
  for (const VmSpec& each : {spec, shown}) {
    EXPECT_FALSE(can_run(lesser, each));
    EXPECT_TRUE(can_run(greater, each));
  }
  EXPECT_THAT(
      spell_out(spec.machine()).needs(),
      ElementsAre("the machine type 'q35'", "the CPU model 'EPYC'", "the CPU feature 'pku'"));
}

TEST_F(Cpus, AHostLikeItsOwnAlwaysTakesIt) {
  EXPECT_TRUE(can_run(lesser, running_on(lesser, domain("<feature name='unlisted'/>"))));
}

TEST_F(Cpus, AHostThatListsNoFeaturesIsJudgedAsItsAgentWouldJudge) {
  const VmSpec spec = running_on(lesser, domain(kNoRdseed));
  lesser.clear_cpu_features();
  EXPECT_FALSE(can_run(lesser, spec));
  EXPECT_TRUE(can_run(lesser, outline_domain(domain(kNoRdseed)).value()));
}

}  // namespace
}  // namespace ferry::wire
