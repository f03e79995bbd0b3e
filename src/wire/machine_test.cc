#include "wire/machine.h"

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
                              "<memory unit='bytes'>2097152</memory>"}) {
    EXPECT_EQ(with_memory(two_mib).value().pages(), 512) << two_mib;
  }
  for (const char* wrong :
       {"", "<memory>1024</memory>", "<memory unit='MB'>2</memory>", "<memory unit=''>2</memory>",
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
  const VmSpec spec = with_bridges(outline_domain(kDomain).value(), "a b");
  EXPECT_THAT(spec.machine().needs(),
              ElementsAre("the domain type 'kvm'", "the machine type 'pc-q35-7.2'",
                          "the CPU model 'Westmere'", "the bridge 'a'", "the bridge 'b'"));
  EXPECT_FALSE(with_bridges(VmSpec(), "a").has_machine());
}

}  // namespace
}  // namespace ferry::wire
