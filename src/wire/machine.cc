#include "wire/machine.h"

#include <fmt/format.h>

#include <algorithm>
#include <pugixml.hpp>
#include <sstream>

#include "base/ids.h"
#include "base/text.h"

namespace ferry::wire {
namespace {

constexpr uint64_t kMemoryStep = 2 * kMiB;     // a huge page
constexpr size_t kMaxMachineBytes = 2 * kKiB;  // so that the spec fits in a migration's record

// Zero if it is malformed or absurd. libvirt's other units, the powers of 1,000, are no use here.
uint64_t read_bytes(pugi::xml_node memory) {
  const std::string unit = lower_case(memory.attribute("unit").as_string("KiB"));
  const size_t power = std::string_view("bkmgt").find(unit[0]);
  if (power == std::string_view::npos || (power > 0 && unit.size() > 1 && unit.substr(1) != "ib")) {
    return 0;
  }
  const uint64_t count = memory.text().as_ullong();
  return count >> (50 - 10 * power) == 0 ? count << (10 * power) : 0;
}

}  // namespace

std::string feature(std::string_view kind, std::string_view name) {
  return fmt::format("the {} '{}'", kind, name);
}

Result<VmSpec> outline_domain(const std::string& xml) {
  pugi::xml_document document;
  if (xml.size() > kMaxDomainBytes) return fail("the domain's XML is too long");
  if (!document.load_string(xml.c_str()) || !document.child("domain")) {
    return fail("the domain's XML is malformed");
  }
  const pugi::xml_node domain = document.child("domain");
  const uint64_t bytes = read_bytes(domain.child("memory"));
  if (bytes == 0 || bytes % kMemoryStep != 0) {
    return fail("a domain's <memory> must be a multiple of 2 MiB");
  }
  VmSpec spec;
  spec.set_pages(bytes / kPageBytes);
  spec.set_vcpus(domain.child("vcpu").text().as_uint(1));
  Machine& machine = *spec.mutable_machine();
  for (const auto& [kind, xpath] :
       {std::pair(kDomainType, "@type"), std::pair(kMachineType, "os/type/@machine"),
        std::pair(kCpuModel, "cpu[not(@mode) or @mode='custom']/model"),
        std::pair(kBridge, "devices/interface[@type='bridge']/source/@bridge")}) {
    for (const pugi::xpath_node& found : domain.select_nodes(xpath)) {
      const std::string name = found.node() ? found.node().text().get() : found.attribute().value();
      if (!is_valid_name(name)) return fail(fmt::format("the domain's {} is not a name", kind));
      machine.add_needs(feature(kind, name));
    }
  }
  if (machine.ByteSizeLong() > kMaxMachineBytes) return fail("the domain has too many bridges");
  return spec;
}

VmSpec with_bridges(VmSpec spec, const std::string& bridges) {
  if (!spec.has_machine()) return spec;
  const std::string of_a_bridge = fmt::format("the {} '", kBridge);
  Machine machine;
  for (const std::string& need : spec.machine().needs()) {
    if (!need.starts_with(of_a_bridge)) machine.add_needs(need);
  }
  std::istringstream names(bridges);
  for (std::string name; names >> name;) machine.add_needs(feature(kBridge, name));
  *spec.mutable_machine() = machine;
  return spec;
}

Result<> can_run(const Hypervisor& host, const VmSpec& spec) {
  if (!spec.has_machine()) return {};
  if (!host.unavailable().empty()) return fail(host.unavailable());
  if (host.qemu_version().empty()) return fail("the host is not set up for real VMs");
  std::vector<std::string> missing;
  for (const std::string& need : spec.machine().needs()) {
    if (std::ranges::count(host.offers(), need) == 0) missing.push_back(need);
  }
  if (missing.empty()) return {};
  return fail(fmt::format("the host does not offer {}", fmt::join(missing, " or ")));
}

}  // namespace ferry::wire
