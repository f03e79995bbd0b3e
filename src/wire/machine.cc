#include "wire/machine.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <sstream>

#include "base/ids.h"
#include "base/text.h"
#include "wire/cpu.h"
#include "wire/regions.h"

namespace ferry::wire {
namespace {

bool is_a(std::string_view kind, std::string_view need) {
  constexpr std::string_view kArticle = "the ";
  return need.starts_with(kArticle) && need.substr(kArticle.size()).starts_with(kind);
}

bool is_offered(const Hypervisor& host, const std::string& need) {
  if (std::ranges::count(host.offers(), need) > 0) return true;
  if (!is_a(kFolder, need) && !is_a(kDevice, need)) return false;
  bool tells_its_policy = false;  // an agent of 0.3 does not
  for (std::string_view offer : host.offers()) {
    if (!is_a(kFolder, offer)) continue;
    tells_its_policy = true;
    offer.remove_suffix(1);  // the closing quote
    if (need.starts_with(offer)) return true;
  }
  return !tells_its_policy;
}

// Linux allows more than our own names do.
bool is_name_of_a_link(const std::string& name) {
  const auto is_allowed = [](char any) {
    return any > ' ' && any <= '~' && any != '/' && any != ':';
  };
  return !name.empty() && std::ranges::all_of(name, is_allowed);
}

void add_need(Machine& machine, const std::string& need) {
  if (std::ranges::count(machine.needs(), need) == 0) machine.add_needs(need);
}

// The kind and the name of each thing that the domain asks of a host.
std::vector<std::pair<std::string_view, std::string>> find_needs(pugi::xml_node document) {
  std::vector<std::pair<std::string_view, std::string>> needs;
  for (const auto& [kind, xpath] :
       {std::pair(kDomainType, "domain[1]/@type"),
        std::pair(kMachineType, "domain[1]/os/type/@machine"),
        std::pair(kCpuModel, "domain[1]/cpu[not(@mode) or @mode='custom']/model"),
        std::pair(kTpm, "domain/devices/tpm/backend/@type"),
        std::pair(kBridge, "domain/devices/interface[@type='bridge']/source/@bridge")}) {
    for (const pugi::xpath_node& found : document.select_nodes(xpath)) {
      needs.emplace_back(kind,
                         found.node() ? found.node().text().get() : found.attribute().value());
    }
  }
  return needs;
}

void add_memory_layout(Machine& machine, pugi::xml_node domain) {
  const Result<std::vector<BoundRegion>> regions = read_regions(domain);
  if (domain.select_node("cpu/numa | maxMemory") || (regions && !list_for_spec(*regions).empty())) {
    add_need(machine, feature(kMemoryLayout, kInRegions));
  }
}

// What libvirt will insist on when it starts the domain, or takes it in by a migration.
Cpu cpu_to_start(pugi::xml_node domain) {
  if (domain.select_node("cpu[@check='none']")) return {};
  const bool is_enrolled = !domain.attribute("id").empty();
  Cpu cpu = outline_cpu(domain.child("cpu"));
  if (is_enrolled) cpu.clear_with();
  return cpu;
}

}  // namespace

std::string feature(std::string_view kind, std::string_view name) {
  return fmt::format("the {} '{}'", kind, name);
}

pugi::xml_parse_result load_xml(pugi::xml_document& document, const std::string& xml) {
  constexpr const char* kMetadata = "domain/metadata";
  constexpr const char* kEntries = "domain/sysinfo/*/entry";  // the guest reads even a blank one
  constexpr unsigned kWhole =
      pugi::parse_default | pugi::parse_comments | pugi::parse_pi | pugi::parse_ws_pcdata;
  const pugi::xml_parse_result parsed = document.load_string(xml.c_str());
  const pugi::xpath_node_set plain = document.select_nodes(kMetadata);
  const pugi::xpath_node_set entries = document.select_nodes(kEntries);
  pugi::xml_document whole;
  if (!parsed || (plain.empty() && entries.empty()) || !whole.load_string(xml.c_str(), kWhole)) {
    return parsed;
  }
  const pugi::xpath_node_set whole_entries = whole.select_nodes(kEntries);
  for (size_t index = 0; index < std::min(entries.size(), whole_entries.size()); ++index) {
    pugi::xml_node entry = entries[index].node();
    const pugi::xml_text spaces = whole_entries[index].node().text();
    if (!entry.first_child() && spaces) entry.text() = spaces.get();
  }
  const pugi::xpath_node_set kept = whole.select_nodes(kMetadata);
  for (size_t index = 0; index < std::min(plain.size(), kept.size()); ++index) {
    pugi::xml_node metadata = plain[index].node();
    metadata.remove_children();
    for (const pugi::xml_node each : kept[index].node()) {
      if (each.type() == pugi::node_element) metadata.append_copy(each);
    }
  }
  return parsed;
}

Result<pugi::xml_document> parse_domain(const std::string& xml) {
  pugi::xml_document document;
  if (const pugi::xml_parse_result parsed = load_xml(document, xml); !parsed) {
    const auto line = 1 + std::ranges::count(std::string_view(xml).substr(0, parsed.offset), '\n');
    return fail(fmt::format("the domain's XML is malformed at line {}: {}", line,
                            lower_case(parsed.description())));
  }
  if (!document.child("domain")) return fail("the domain's XML is malformed: it has no <domain>");
  return document;
}

std::string uuid_of(const std::string& xml) {
  pugi::xml_document document;
  document.load_string(xml.c_str());
  std::string uuid;
  for (const unsigned char each : std::string_view(document.child("domain").child_value("uuid"))) {
    if (std::isxdigit(each) == 0) continue;
    if (std::ranges::count(std::array{8, 13, 18, 23}, std::ssize(uuid)) > 0) uuid += '-';
    uuid += static_cast<char>(std::tolower(each));
  }
  return uuid;
}

Result<VmSpec> outline_domain(const std::string& xml) {
  if (xml.size() > kMaxDomainBytes) return fail("the domain's XML is too long");
  const Result<pugi::xml_document> document = parse_domain(xml);
  if (!document) return fail(document.error());
  const pugi::xml_node domain = document->child("domain");
  const Result<std::vector<BoundRegion>> regions = read_regions(domain);
  if (!regions) return fail(regions.error());
  VmSpec spec;
  spec.set_pages(padded_end(regions->back().region));
  *spec.mutable_regions() = list_for_spec(*regions);
  spec.set_vcpus(domain.child("vcpu").text().as_uint(1));
  Machine& machine = *spec.mutable_machine();
  if (const Cpu cpu = cpu_to_start(domain); !cpu.model().empty()) *machine.mutable_cpu() = cpu;
  const bool needs_whole_model = machine.has_cpu() && machine.cpu().without().empty();
  for (const auto& [kind, name] : find_needs(*document)) {
    if (!(kind == kBridge ? is_name_of_a_link(name) : is_valid_name(name))) {
      return fail(fmt::format("the domain's {} is not a name", kind));
    }
    if (kind != kCpuModel || needs_whole_model) add_need(machine, feature(kind, name));
  }
  add_memory_layout(machine, domain);
  if (machine.ByteSizeLong() > kMaxMachineBytes) return fail("the domain has too many bridges");
  return spec;
}

Machine outline_running(const pugi::xml_document& live_and_definition) {
  Machine machine;
  for (const auto& [kind, name] : find_needs(live_and_definition)) {
    if (kind != kCpuModel) add_need(machine, feature(kind, name));
  }
  const Cpu cpu = outline_cpu(live_and_definition.child("domain").child("cpu"));
  if (!cpu.model().empty()) *machine.mutable_cpu() = cpu;
  add_memory_layout(machine, live_and_definition.child("domain"));
  const Pins pins = read_pins(live_and_definition.child("domain")).value_or(Pins());
  if (pins.ByteSizeLong() > 0) *machine.mutable_pins() = pins;
  return machine;
}

VmSpec as_it_runs(VmSpec spec, const GuestCondition& condition, const Hypervisor& host) {
  if (!spec.has_machine() || !(condition.has_machine() || condition.has_bridges())) return spec;
  Machine machine = condition.machine();
  machine.clear_pins();
  for (const std::string& need : spec.machine().needs()) {
    // An agent that lists no CPU features insists on the spec's model.
    if (condition.has_machine() ? is_a(kCpuModel, need) : !is_a(kBridge, need)) {
      add_need(machine, need);
    }
  }
  std::istringstream bridges(condition.bridges());
  for (std::string name; bridges >> name;) add_need(machine, feature(kBridge, name));
  if (const Machine& known = machine.has_cpu() ? machine : spec.machine(); known.has_cpu()) {
    *machine.mutable_cpu() = as_given_by(host, known.cpu());
  }
  *spec.mutable_machine() = std::move(machine);
  return spec;
}

Machine spell_out(const Machine& machine) {
  Machine spelt = machine;
  if (!machine.has_cpu()) return spelt;
  const std::string& model = machine.cpu().model();
  if (std::ranges::count(machine.needs(), feature(kCpuModel, model)) == 0) {
    add_need(spelt, feature(kCpu, model));
  }
  for (const std::string& need : further_features(machine.cpu())) add_need(spelt, need);
  return spelt;
}

Result<> can_run(const Hypervisor& host, const VmSpec& spec) {
  if (!spec.has_machine()) return {};
  if (!host.unavailable().empty()) return fail(host.unavailable());
  if (host.qemu_version().empty()) return fail("the host is not set up for real VMs");
  std::vector<std::string> missing;
  const bool by_features = spec.machine().has_cpu() && !host.cpu_features().empty();
  if (by_features) missing = find_lacking(host, spec.machine().cpu());
  for (const std::string& need : spec.machine().needs()) {
    if (is_a(kCpu, need) && (by_features || !is_a(kCpuModel, need))) continue;
    if (!is_offered(host, need)) missing.push_back(need);
  }
  if (missing.empty()) return {};
  return fail(fmt::format("the host does not offer {}", fmt::join(missing, " or ")));
}

}  // namespace ferry::wire
