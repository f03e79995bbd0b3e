#include "programs/qemu/checks/host_cpu.h"

#include <fmt/format.h>

#include <sstream>

#include "wire/cpu.h"
#include "wire/machine.h"

namespace ferry::qemu {

bool has_host_cpu(const std::string& domain_xml) {
  constexpr const char* kModes = "domain/cpu[@mode='host-passthrough' or @mode='maximum']";
  return !parse_xml(domain_xml).select_nodes(kModes).empty();
}

std::set<std::string> features_of_model(virConnect* connection, const std::string& model) {
  const std::string cpu = fmt::format("<cpu><arch>x86_64</arch><model>{}</model></cpu>", model);
  const char* only = cpu.c_str();
  const Result<std::string> expanded = libvirt::take(
      ::virConnectBaselineCPU(connection, &only, 1, VIR_CONNECT_BASELINE_CPU_EXPAND_FEATURES));
  const std::vector<std::string> names =
      select(parse_xml(expanded.value_or("")), "cpu/feature[@policy='require']/@name");
  return {names.begin(), names.end()};
}

Result<HostCpu> HostCpu::ask(virConnect* connection, const std::string& domain_type) {
  const Result<std::string> of_host = libvirt::take(::virConnectGetCapabilities(connection));
  if (!of_host) return fail(of_host.error());
  const Result<std::string> of_domains = libvirt::take(::virConnectGetDomainCapabilities(
      connection, nullptr, "x86_64", nullptr, domain_type.c_str(), 0));
  if (!of_domains) return fail(of_domains.error());
  const pugi::xml_document document = parse_xml(*of_domains);
  const pugi::xml_node own = document.select_node("*/cpu/mode[@name='host-model']").node();

  constexpr const char* kSignature =
      "concat(//host/cpu/vendor, '-', //signature/@family, '-', //signature/@model)";
  HostCpu cpu{select_one(parse_xml(*of_host), kSignature),
              features_of_model(connection, own.child_value("model")), wire::outline_cpu(own)};
  if (cpu.features.empty()) return cpu;
  for (const auto& name : select(own, "feature[@policy='require']/@name"))
    cpu.features.insert(name);
  for (const auto& name : select(own, "feature[@policy='disable']/@name")) cpu.features.erase(name);
  return cpu;
}

Result<HostCpu> HostCpu::ask_for(virConnect* connection, const std::string& domain_xml) {
  const pugi::xml_document document = parse_xml(domain_xml);
  Result<HostCpu> cpu = ask(connection, select_one(document, "domain/@type"));
  if (!cpu) return cpu;
  const auto off = select(document, "domain/cpu/feature[@policy='disable']/@name");
  for (const std::string& name : off) cpu->features.erase(name);
  cpu->outline = wire::without_features(cpu->outline, off);
  return cpu;
}

void HostCpu::add_needs(wire::Machine& machine) const {
  machine.add_needs(wire::feature(wire::kProcessor, processor));
  if (!outline.model().empty()) *machine.mutable_cpu() = outline;
}

std::string HostCpu::listed_features() const { return fmt::format("{}", fmt::join(features, " ")); }

Result<std::string> HostCpu::narrow(const std::string& domain_xml,
                                    const std::string& listed) const {
  std::set<std::string> extra = features;
  std::vector<std::string> missing;
  std::istringstream names(listed);
  for (std::string name; names >> name;) {
    if (extra.erase(name) == 0 && !wire::is_derived_feature(name)) missing.push_back(name);
  }
  if (!missing.empty()) {
    return fail(
        fmt::format("its CPU would differ here: missing features: {}", fmt::join(missing, ",")));
  }
  const pugi::xml_document document = parse_xml(domain_xml);
  pugi::xml_node cpu = document.child("domain").child("cpu");
  for (const std::string& name : extra) {
    if (wire::is_derived_feature(name)) continue;
    cpu.remove_child(cpu.find_child_by_attribute("feature", "name", name.c_str()));
    pugi::xml_node feature = cpu.append_child("feature");
    feature.append_attribute("policy") = "disable";
    feature.append_attribute("name") = name.c_str();
  }
  return to_text(document);
}

}  // namespace ferry::qemu
