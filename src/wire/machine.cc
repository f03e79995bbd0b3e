#include "wire/machine.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <cstdio>
#include <filesystem>
#include <set>

#include "base/units.h"

namespace ferry::wire {
namespace {

constexpr uint64_t kMemoryStepMib = 2;
constexpr uint64_t kLeastMemoryMib = 16;
constexpr uint32_t kMaxVcpus = 255;
constexpr int kMaxDevicesOfAKind = 8;
constexpr uint32_t kFirstSlot = 1;
constexpr uint32_t kFirstPinnedSlot = 2;  // i440FX keeps slot 1 for its ISA bridge
constexpr size_t kMaxBridgeName = 15;
constexpr size_t kMaxModelName = 64;
constexpr const char* kDefaultCpu = "qemu64";

// QEMU splits its options at ',' and '=', so a name that may reach its command line has neither.
bool is_plain_name(std::string_view name, size_t longest) {
  return name.size() <= longest && std::ranges::all_of(name, [](unsigned char c) {
           return std::isalnum(c) != 0 || c == '-' || c == '_' || c == '.';
         });
}

bool is_printable(std::string_view text) {
  return std::ranges::all_of(text, [](unsigned char c) { return c >= ' ' && c < 0x7f; });
}

Result<> check_path(const std::string& path, std::string_view what) {
  const std::filesystem::path parsed(path);
  if (is_printable(path) && parsed.is_absolute() && parsed.has_filename() &&
      parsed.lexically_normal().native() == path) {
    return {};
  }
  return fail(fmt::format("the path of {} must be absolute, with no '.', '..' or '//'", what));
}

bool is_unicast_mac(std::string_view mac) {
  if (mac.size() != 17) return false;
  for (size_t i = 0; i < mac.size(); ++i) {
    if (i % 3 == 2 ? mac[i] != ':' : std::isxdigit(static_cast<unsigned char>(mac[i])) == 0) {
      return false;
    }
  }
  return std::stoi(std::string(mac.substr(0, 2)), nullptr, 16) % 2 == 0;
}

std::optional<std::pair<unsigned, unsigned>> parse_version(const std::string& text) {
  std::pair<unsigned, unsigned> version;
  if (std::sscanf(text.c_str(), "%4u.%4u", &version.first, &version.second) != 2) return {};
  return version;
}

std::multiset<uint32_t> slots_of(const Machine& machine) {
  std::multiset<uint32_t> slots{machine.vga_pci_slot()};
  for (const Machine::Nic& nic : machine.nics()) slots.insert(nic.pci_slot());
  for (const Machine::Disk& disk : machine.disks()) slots.insert(disk.pci_slot());
  slots.erase(0);
  return slots;
}

std::vector<std::string> files_of(const Machine& machine) {
  std::vector<std::string> files{machine.kernel(), machine.initrd()};
  std::erase(files, "");
  for (const Machine::Disk& disk : machine.disks()) files.push_back(disk.path());
  return files;
}

Result<> check_boot(const Machine& machine) {
  if (machine.kernel().empty()) {
    if (machine.disks().empty()) return fail("a machine needs a kernel or a bootable disk");
    if (machine.initrd().empty() && machine.command_line().empty()) return {};
    return fail("an initrd or a command line needs a kernel");
  }
  if (!is_printable(machine.command_line())) return fail("the command line must be plain text");
  if (const Result<> path = check_path(machine.kernel(), "the kernel"); !path) return path;
  return machine.initrd().empty() ? Result<>() : check_path(machine.initrd(), "the initrd");
}

Result<> check_devices(const Machine& machine) {
  if (std::max(machine.disks_size(), machine.nics_size()) > kMaxDevicesOfAKind) {
    return fail(fmt::format("a machine has at most {0} disks and {0} NICs", kMaxDevicesOfAKind));
  }
  std::set<std::string> paths;
  for (const Machine::Disk& disk : machine.disks()) {
    if (const Result<> path = check_path(disk.path(), "a disk"); !path) return path;
    if (!Machine::Disk::Format_IsValid(disk.format())) return fail("a disk's format is unknown");
    if (!paths.insert(disk.path()).second) return fail("two disks have the same path");
  }
  for (const Machine::Nic& nic : machine.nics()) {
    if (nic.bridge().empty() || !is_plain_name(nic.bridge(), kMaxBridgeName)) {
      return fail("a NIC needs the name of a bridge");
    }
    if (!nic.mac().empty() && !is_unicast_mac(nic.mac())) {
      return fail("a NIC's MAC address must be unicast, such as 52:54:00:12:34:56");
    }
  }
  const std::multiset<uint32_t> slots = slots_of(machine);
  for (const uint32_t slot : slots) {
    if (slot >= kGuestAgentSlot || slots.count(slot) > 1) {
      return fail(fmt::format("each device needs a PCI slot of its own, from {} to {}", kFirstSlot,
                              kGuestAgentSlot - 1));
    }
  }
  return {};
}

// Locally administered and unicast, with 40 bits of the FNV-1a hash of the VM's id.
std::string make_mac(const std::string& vm, int nic) {
  uint64_t hash = 0xcbf29ce484222325;
  for (const unsigned char c : fmt::format("{}/{}", nic, vm)) hash = (hash ^ c) * 0x100000001b3;
  std::string mac = "52";
  for (int byte = 0; byte < 5; ++byte) mac += fmt::format(":{:02x}", (hash >> (8 * byte)) & 0xff);
  return mac;
}

std::string pin_type(const std::string& type, const Hypervisor& host) {
  if (!type.empty() && type != "q35" && type != "pc") return type;
  const std::string_view family = type == "pc" ? "pc-i440fx-" : "pc-q35-";
  const auto newest = std::ranges::find_if(
      host.machine_types(), [&](const std::string& each) { return each.starts_with(family); });
  return newest == host.machine_types().end() ? type : *newest;
}

void pin_devices(const std::string& vm, Machine& machine) {
  const std::multiset<uint32_t> taken = slots_of(machine);
  uint32_t next = kFirstPinnedSlot;
  const auto pin_slot = [&](auto& device) {
    if (device.pci_slot() != 0) return;
    while (taken.contains(next)) ++next;
    device.set_pci_slot(next++);
  };
  for (int index = 0; Machine::Nic & nic : *machine.mutable_nics()) {
    pin_slot(nic);
    if (nic.mac().empty()) nic.set_mac(make_mac(vm, index));
    ++index;
  }
  for (Machine::Disk& disk : *machine.mutable_disks()) pin_slot(disk);
}

Result<> check_available(const Hypervisor& host) {
  if (!host.unavailable().empty()) return fail(host.unavailable());
  if (!parse_version(host.qemu_version())) return fail("the host is not set up for real VMs");
  return {};
}

bool has(const auto& names, const std::string& name) { return std::ranges::count(names, name) > 0; }

}  // namespace

Result<> check_machine(const VmSpec& spec) {
  if (!spec.has_machine()) return {};
  const Machine& machine = spec.machine();
  constexpr uint64_t kPagesInMib = kMiB / kPageBytes;
  if (spec.pages() < kLeastMemoryMib * kPagesInMib ||
      spec.pages() % (kMemoryStepMib * kPagesInMib) != 0) {
    return fail(fmt::format("a machine's memory is a multiple of {} MiB, and at least {} MiB",
                            kMemoryStepMib, kLeastMemoryMib));
  }
  if (spec.vcpus() > kMaxVcpus) {
    return fail(fmt::format("a machine has at most {} vCPUs", kMaxVcpus));
  }
  if (machine.ByteSizeLong() > kMaxMachineBytes)
    return fail("the machine's description is too long");
  if (!is_plain_name(machine.type(), kMaxModelName)) return fail("the machine type is not a name");
  if (!is_plain_name(machine.cpu(), kMaxModelName)) return fail("the CPU model is not a name");
  if (machine.cpu() == "host" || machine.cpu() == "max") {
    return fail("the CPU models 'host' and 'max' differ from host to host: name a model");
  }
  if (!Accelerator_IsValid(machine.accelerator())) return fail("the accelerator is unknown");
  const std::string& version = machine.min_qemu_version();
  if (!version.empty() && !(is_plain_name(version, kMaxModelName) && parse_version(version))) {
    return fail("QEMU's least version must be MAJOR.MINOR");
  }
  if (const Result<> boot = check_boot(machine); !boot) return boot;
  return check_devices(machine);
}

Result<VmSpec> pin_machine(VmSpec spec, const Hypervisor& host) {
  if (!spec.has_machine()) return spec;
  if (const Result<> valid = check_machine(spec); !valid) return fail(valid.error());
  if (const Result<> available = check_available(host); !available) return fail(available.error());
  Machine& machine = *spec.mutable_machine();
  machine.set_type(pin_type(machine.type(), host));
  if (machine.cpu().empty()) machine.set_cpu(kDefaultCpu);
  if (machine.accelerator() == ANY_ACCELERATOR) machine.set_accelerator(host.accelerator());
  if (machine.min_qemu_version().empty()) {
    const auto [major, minor] = *parse_version(host.qemu_version());
    machine.set_min_qemu_version(fmt::format("{}.{}", major, minor));
  }
  pin_devices(spec.vm(), machine);
  if (const Result<> fits = can_run(host, spec); !fits) return fail(fits.error());
  return spec;
}

Result<> can_run(const Hypervisor& host, const VmSpec& spec) {
  if (!spec.has_machine()) return {};
  if (const Result<> available = check_available(host); !available) return available;
  const Machine& machine = spec.machine();
  if (parse_version(host.qemu_version()) < parse_version(machine.min_qemu_version())) {
    return fail(fmt::format("the host has QEMU {}, and the VM needs {} or later",
                            host.qemu_version(), machine.min_qemu_version()));
  }
  if (machine.accelerator() != host.accelerator()) {
    return fail(fmt::format("the host uses {}, and the VM needs {}",
                            Accelerator_Name(host.accelerator()),
                            Accelerator_Name(machine.accelerator())));
  }
  if (!has(host.machine_types(), machine.type())) {
    return fail(fmt::format("the host's QEMU has no machine type '{}'", machine.type()));
  }
  if (!has(host.cpu_models(), machine.cpu())) {
    return fail(
        fmt::format("the host can't give every feature of the CPU model '{}'", machine.cpu()));
  }
  for (const std::string& path : files_of(machine)) {
    if (!allowed_folder_of(host, path)) {
      return fail(path + " is not under a folder that the host allows");
    }
  }
  for (const Machine::Nic& nic : machine.nics()) {
    if (!has(host.bridges(), nic.bridge())) {
      return fail(fmt::format("the host does not offer the bridge '{}'", nic.bridge()));
    }
  }
  return {};
}

std::optional<std::string> allowed_folder_of(const Hypervisor& host, const std::string& path) {
  if (!check_path(path, "")) return {};
  for (const std::string& folder : host.folders()) {
    if (!folder.empty() && path.starts_with((std::filesystem::path(folder) / "").native())) {
      return folder;
    }
  }
  return {};
}

}  // namespace ferry::wire
