#include "wire/machine.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

namespace ferry::wire {
namespace {

using testing::HasSubstr;

template <typename Message>
Message parse(const std::string& text, Message message = {}) {
  EXPECT_TRUE(google::protobuf::TextFormat::MergeFromString(text, &message)) << text;
  return message;
}

VmSpec vm(const std::string& machine) {
  return parse<VmSpec>("vm: 'a' pages: 65536 vcpus: 2 machine {" + machine + "}");
}

Hypervisor host() {
  return parse<Hypervisor>(R"(
    qemu_version: '7.2.22' accelerator: KVM cpu_models: ['qemu64', 'Westmere']
    machine_types: ['pc-q35-7.2', 'pc-i440fx-7.2', 'pc-q35-6.0']
    folders: '/srv/vms' bridges: 'br0')");
}

std::string error_of(const auto& result) { return result ? "" : result.error(); }

TEST(Machine, AMalformedDescriptionIsRefusedWithTheReason) {
  for (const auto& [machine, reason] : std::vector<std::pair<std::string, std::string>>{
           {"", "a kernel or a bootable disk"},
           {"kernel: 'vmlinuz'", "absolute"},
           {"kernel: '/srv/vms/../../etc/shadow'", "absolute"},
           {"initrd: '/i' disks {path: '/d'}", "needs a kernel"},
           {"kernel: '/k' command_line: 'a\\nb'", "plain text"},
           {"kernel: '/k' type: 'q35,dumpdtb=/etc/passwd'", "not a name"},
           {"kernel: '/k' cpu: 'qemu64,+vmx'", "not a name"},
           {"kernel: '/k' cpu: 'host'", "name a model"},
           {"kernel: '/k' min_qemu_version: 'new'", "MAJOR.MINOR"},
           {"disks {path: '/d'} disks {path: '/d'}", "same path"},
           {"kernel: '/k' nics {}", "bridge"},
           {"kernel: '/k' nics {bridge: 'b' mac: '01:00:5e:00:00:01'}", "unicast"},
           {"kernel: '/k' nics {bridge: 'b' mac: '52:54:00:1,romfil'}", "unicast"},
           {"disks {path: '/d' pci_slot: 3} nics {bridge: 'b' pci_slot: 3}", "PCI slot"},
           {"disks {path: '/d' pci_slot: 31}", "PCI slot"}}) {
    EXPECT_THAT(error_of(check_machine(vm(machine))), HasSubstr(reason)) << machine;
  }
  EXPECT_THAT(error_of(check_machine(parse("pages: 65537", vm("kernel: '/k'")))), HasSubstr("MiB"));
}

TEST(Machine, PinningFillsInOnlyWhatWasLeftOpen) {
  const Result<VmSpec> pinned = pin_machine(
      vm("disks {path: '/srv/vms/d' pci_slot: 2} nics {bridge: 'br0'} nics {bridge: 'br0'}"),
      host());
  ASSERT_EQ(error_of(pinned), "");
  const Machine& machine = pinned->machine();
  EXPECT_EQ(machine.type(), "pc-q35-7.2");
  EXPECT_EQ(machine.accelerator(), KVM);
  EXPECT_EQ(machine.min_qemu_version(), "7.2");
  EXPECT_EQ(machine.nics(0).pci_slot(), 3U);
  EXPECT_NE(machine.nics(0).mac(), machine.nics(1).mac());
  EXPECT_EQ(error_of(check_machine(*pinned)), "");

  const Hypervisor newer = parse("qemu_version: '10.0.2'", host());
  EXPECT_EQ(pin_machine(*pinned, newer)->SerializeAsString(), pinned->SerializeAsString());
}

TEST(Machine, AHostThatCannotRunItSaysWhy) {
  const VmSpec spec =
      *pin_machine(vm("kernel: '/srv/vms/k' cpu: 'Westmere' nics {bridge: 'br0'}"), host());
  const auto reason = [&](const auto& change) {
    Hypervisor other = host();
    change(other);
    return error_of(can_run(other, spec));
  };
  EXPECT_THAT(reason([](auto& h) { h.Clear(); }), HasSubstr("not set up"));
  EXPECT_THAT(reason([](auto& h) { h.set_unavailable("no rights"); }), HasSubstr("no rights"));
  EXPECT_THAT(reason([](auto& h) { h.set_qemu_version("6.2.0"); }), HasSubstr("7.2 or later"));
  EXPECT_THAT(reason([](auto& h) { h.set_accelerator(TCG); }), HasSubstr("needs KVM"));
  EXPECT_THAT(reason([](auto& h) { h.clear_machine_types(); }), HasSubstr("pc-q35-7.2"));
  EXPECT_THAT(reason([](auto& h) { h.clear_cpu_models(); }), HasSubstr("Westmere"));
  EXPECT_THAT(reason([](auto& h) { h.set_folders(0, "/srv/vm"); }), HasSubstr("/srv/vms/k"));
  EXPECT_THAT(reason([](auto& h) { h.clear_bridges(); }), HasSubstr("br0"));
  EXPECT_EQ(error_of(can_run({}, parse<VmSpec>("vm: 'model' pages: 1"))), "");
}

}  // namespace
}  // namespace ferry::wire
