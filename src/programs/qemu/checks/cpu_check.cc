#include "programs/qemu/checks/cpu_check.h"

#include <fmt/format.h>

#include "programs/qemu/links/domain_xml.h"

namespace ferry::qemu {
namespace {

constexpr const char* kFullCheck = "domain/cpu/@check[.='full']";

// The features that have that policy only in `got`.
std::vector<std::string> find_changed(const char* policy, const pugi::xml_document& offered,
                                      const pugi::xml_document& got) {
  const std::string xpath = fmt::format(
      "domain/cpu/feature[@policy='{}' and @name!='ht' and @name!='cmp_legacy']/@name", policy);
  std::vector<std::string> names = select(got, xpath.c_str());
  for (const std::string& name : select(offered, xpath.c_str())) std::erase(names, name);
  return names;
}

}  // namespace

std::string without_full_check(const std::string& xml) {
  const pugi::xml_document document = parse_xml(xml);
  document.select_node(kFullCheck).attribute().set_value("none");
  return to_text(document);
}

Result<> check_same_cpu(const std::string& offered, const std::string& got) {
  const pugi::xml_document before = parse_xml(offered);
  if (!before.select_node(kFullCheck)) return {};  // the offer does not say what the VM has
  const pugi::xml_document after = parse_xml(got);
  std::vector<std::string> reasons;
  for (const auto& [policy, word] :
       {std::pair("disable", "missing"), std::pair("require", "extra")}) {
    const std::vector<std::string> names = find_changed(policy, before, after);
    if (names.empty()) continue;
    reasons.push_back(fmt::format("{} features: {}", word, fmt::join(names, ",")));
  }
  if (reasons.empty()) return {};
  return fail(fmt::format("its CPU would differ here: {}", fmt::join(reasons, "; ")));
}

}  // namespace ferry::qemu
