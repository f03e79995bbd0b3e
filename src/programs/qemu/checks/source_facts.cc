#include "programs/qemu/checks/source_facts.h"

#include <fmt/format.h>

#include <sstream>

#include "base/clock.h"
#include "programs/qemu/links/domain_xml.h"

namespace ferry::qemu {
namespace {

using Sizes = std::map<std::string, uint64_t>;

Sizes read_host_cpu(Qmp& qemu) {
  const std::string path = text_at(qemu.call("query-cpus-fast").value_or(nullptr), "/0/qom-path");
  const auto get = [&](const char* property) {
    return qemu.call("qom-get", {{"path", path}, {"property", property}}).value_or(nullptr);
  };
  const std::string type = text_at(get("type"), "");
  if (!type.starts_with("host-") && !type.starts_with("max-")) return {};
  Sizes cpu;
  for (const char* name : {"family", "model", "phys-bits"}) cpu[name] = number_at(get(name), "");
  const Json words = get("feature-words");
  for (const Json& word : items_at(words, "")) {
    cpu[fmt::format("CPUID {:x}.{:x}.{}", number_at(word, "/cpuid-input-eax"),
                    number_at(word, "/cpuid-input-ecx"), text_at(word, "/cpuid-register"))] |=
        number_at(word, "/features");
  }
  // As in cpu_check.h, and a guest can turn its APIC off.
  constexpr uint64_t kApic = 1U << 9U, kHt = 1U << 28U, kCmpLegacy = 1U << 1U;
  cpu["CPUID 1.0.EDX"] &= ~(kApic | kHt);
  cpu["CPUID 80000001.0.EDX"] &= ~kApic;
  cpu["CPUID 80000001.0.ECX"] &= ~kCmpLegacy;
  return cpu;
}

void compare_cpus(Sizes in_vm, Sizes here, std::vector<std::string>& reasons) {
  if (in_vm.empty()) return;
  for (const auto& [name, value] : here) in_vm.try_emplace(name);
  for (const auto& [name, value] : in_vm) {
    if (here[name] == value) continue;
    reasons.push_back(fmt::format("its CPU would differ here: {} is {:#x}, and {:#x} in the VM",
                                  name, here[name], value));
  }
}

const char* kind_of_block(const std::string& name) {
  if (name == "pc.bios" || name.starts_with("system.flash")) return "firmware";
  return name.ends_with("rom") ? "ROM" : "device memory";
}

}  // namespace

std::vector<RamBlock> list_ram_blocks(Qmp& qemu) {
  std::vector<RamBlock> blocks;
  std::istringstream lines(qemu.ask_in_words("info ramblock").value_or(""));
  for (std::string line; std::getline(lines, line);) {
    std::istringstream columns(line);
    RamBlock block;
    std::string page_size;
    std::string unit;
    uint64_t offset = 0;
    uint64_t most_bytes = 0;
    if (columns >> block.name >> page_size >> unit >> std::hex >> offset >> block.bytes) {
      columns >> most_bytes >> block.address;
      blocks.push_back(std::move(block));
    }
  }
  return blocks;
}

SourceFacts SourceFacts::gather(Qmp& qemu) {
  SourceFacts facts{.gathered_at = unix_time()};
  for (const RamBlock& block : list_ram_blocks(qemu)) {
    // QEMU makes these itself, and resizes them to fit the state.
    if (!block.name.starts_with("/rom@")) facts.blocks[block.name] = block.bytes;
  }
  facts.cpu = read_host_cpu(qemu);
  const Json drives = qemu.call("query-block").value_or(nullptr);
  for (const Json& drive : items_at(drives, "")) {
    constexpr std::string_view kFolder = "/machine/peripheral/";
    std::string device = text_at(drive, "/qdev");
    if (device.starts_with(kFolder)) device.erase(0, kFolder.size());
    device = device.substr(0, device.find('/'));  // nothing is left of a flash, which is a block
    const int64_t bytes = number_at(drive, "/inserted/image/virtual-size");
    if (!device.empty() && bytes > 0) facts.disks[device] = bytes;
  }
  return facts;
}

SourceFacts SourceFacts::parse(const std::string& text) {
  const pugi::xml_document document = parse_xml(text);
  const pugi::xml_node all = document.child("source-facts");
  const auto read = [&](const char* element) {
    Sizes sizes;
    for (const pugi::xml_node each : all.children(element)) {
      sizes[each.attribute("name").value()] = each.attribute("bytes").as_ullong();
    }
    return sizes;
  };
  return {Duration(all.attribute("at").as_llong()), read("block"), read("drive"), read("cpuid")};
}

std::string SourceFacts::text() const {
  pugi::xml_document document;
  pugi::xml_node all = document.append_child("source-facts");
  all.append_attribute("at") = gathered_at.count();
  const auto write = [&](const char* element, const Sizes& sizes) {
    for (const auto& [name, bytes] : sizes) {
      pugi::xml_node each = all.append_child(element);
      each.append_attribute("name") = name.c_str();
      each.append_attribute("bytes") = bytes;
    }
  };
  write("block", blocks);
  write("drive", disks);
  write("cpuid", cpu);
  return to_text(all);
}

Result<> SourceFacts::check_against(const SourceFacts& here) const {
  std::vector<std::string> reasons;
  for (const auto& [name, bytes] : blocks) {
    const auto ours = here.blocks.find(name);
    if (ours == here.blocks.end() || ours->second == bytes) continue;
    reasons.push_back(fmt::format("the {} '{}' has {} KiB on this host, and {} KiB in the VM",
                                  kind_of_block(name), name, ours->second / kKiB, bytes / kKiB));
  }
  for (const auto& [name, bytes] : disks) {
    const auto ours = here.disks.find(name);
    if (ours == here.disks.end() || ours->second == bytes) continue;
    reasons.push_back(
        fmt::format("a disk's size has changed: '{}' has {} bytes on this host, and {} in the VM",
                    name, ours->second, bytes));
  }
  compare_cpus(cpu, here.cpu, reasons);
  return reasons.empty() ? Result<>() : fail(fmt::format("{}", fmt::join(reasons, "; ")));
}

}  // namespace ferry::qemu
