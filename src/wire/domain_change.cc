#include "wire/domain_change.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <sstream>

#include "wire/machine.h"

namespace ferry::wire {
namespace {

// How a domain is joined to its host. Attributes come first, as some are of elements that go too.
constexpr const char* kHostsAttributes =
    "@*[starts-with(name(), 'xmlns')] | vcpu/@cpuset | vcpu/@placement | devices/disk/@type |"
    "devices/interface/@type | devices/graphics/@*[name()!='type']";
constexpr const char* kHostsElements =
    "blkiotune | cputune | description | memtune | metadata | numatune | resource | title |"
    "devices/graphics/* | devices/*/source | devices/*/log |"
    "devices/disk/*[self::auth or self::backingStore or self::iotune] |"
    "devices/interface/*[self::bandwidth or self::filterref or self::target or self::virtualport "
    "or self::vlan]";

std::string text_of(pugi::xml_node node, unsigned format = pugi::format_raw) {
  std::ostringstream text;
  node.print(text, "  ", format);
  return text.str();
}

pugi::xml_document as_the_guest_sees(pugi::xml_node domain) {
  pugi::xml_document copy;
  const pugi::xml_node seen = copy.append_copy(domain);
  for (const pugi::xpath_node& each : seen.select_nodes(kHostsAttributes)) {
    each.parent().remove_attribute(each.attribute());
  }
  while (const pugi::xpath_node each = seen.select_node(kHostsElements)) {
    each.parent().remove_child(each.node());
  }
  return copy;
}

auto facts_of(pugi::xml_node node) {
  std::map<std::string, std::string> attributes;
  for (const pugi::xml_attribute each : node.attributes()) attributes[each.name()] = each.value();
  return std::tuple(std::string(node.name()), std::string(node.value()), attributes);
}

// The path of the first element in which they differ. Empty if there is none.
std::string find_difference(pugi::xml_node one, pugi::xml_node other) {
  if (facts_of(one) != facts_of(other)) {
    const pugi::xml_node odd = one.empty() ? other : one;
    return (odd.type() == pugi::node_element ? odd : odd.parent()).path();
  }
  for (one = one.first_child(), other = other.first_child(); !one.empty() || !other.empty();
       one = one.next_sibling(), other = other.next_sibling()) {
    if (std::string path = find_difference(one, other); !path.empty()) return path;
  }
  return "";
}

// Which data a disk leads to, and how that is read.
struct Data {
  std::set<std::string> top;
  std::set<std::string> backing;

  bool operator==(const Data&) const = default;
};

// Of each disk, by its target. A destination can prove that a file or a block device of the live
// XML is the source's, so paths may be left out. It must take all the rest on trust.
std::map<std::string, Data> data_of_disks(pugi::xml_node domain, bool with_paths) {
  const std::string names =
      std::string(with_paths ? ".//source[not(@volume)]/@*[name()='file' or name()='dev'] |" : "") +
      (with_paths ? ".//source" : ".//source[not(@file | @dev)]") +
      "/@*[contains(' name pool protocol query volume ', name())] |"
      ".//source/snapshot/@name | .//source/slices/slice/@* |"
      ".//source[not(@name)]/host/@* | .//backingStore/format/@type";
  std::map<std::string, Data> disks;
  for (const pugi::xpath_node& disk : domain.select_nodes("devices/disk")) {
    Data& data = disks[disk.node().child("target").attribute("dev").value()];
    for (const pugi::xpath_node& each : disk.node().select_nodes(names.c_str())) {
      const std::string path = each.parent().path().substr(disk.node().path().size());
      (path.starts_with("/backingStore") ? data.backing : data.top)
          .insert(fmt::format("{} {}={}", path, each.attribute().name(), each.attribute().value()));
    }
  }
  return disks;
}

// Each of the two is a live XML, which its definition follows.
Result<> check_disks(pugi::xml_node offered, pugi::xml_node changed) {
  const auto other_data = [](const std::string& target) {
    return fail(fmt::format("it changed the disk {}, which may now hold other data", target));
  };
  auto now = data_of_disks(changed, false);
  for (const auto& [target, data] : data_of_disks(offered, false)) {
    if (now[target] != data) return other_data(target);
  }
  // Nobody opens a definition's disks until the VM next starts. So each of its sources must follow
  // the live XML's, or else stay as it is. A definition need not list backing files.
  auto live = data_of_disks(offered, true);
  auto new_live = data_of_disks(changed, true);
  auto new_defined = data_of_disks(changed.next_sibling("domain"), true);
  auto named = data_of_disks(offered.next_sibling("domain"), false);
  auto new_named = data_of_disks(changed.next_sibling("domain"), false);
  for (const auto& [target, data] : data_of_disks(offered.next_sibling("domain"), true)) {
    const Data& defined = new_defined[target];
    const bool runs_on_it = live[target].top == data.top;
    if (!runs_on_it && new_named[target].top != named[target].top) return other_data(target);
    const bool keeps_backing =
        runs_on_it && std::ranges::includes(live[target].backing, data.backing)
            ? std::ranges::includes(new_live[target].backing, defined.backing)
            : defined.backing == data.backing;
    if (keeps_backing && (!runs_on_it || new_live[target].top == defined.top)) continue;
    return fail(fmt::format(
        "it gave the disk {} one source in the live XML and another in the definition", target));
  }
  return {};
}

Result<std::string> replacement_for(pugi::xml_node offered, const std::string& changed) {
  if (offered.empty()) return "";
  const Result<pugi::xml_document> document = parse_domain(changed);
  if (!document) return fail(document.error());
  const pugi::xml_node domain = document->child("domain");
  const std::string path = find_difference(as_the_guest_sees(offered), as_the_guest_sees(domain));
  if (path.empty()) return text_of(domain);
  return fail(fmt::format("it changed {}, which the guest could see", path));
}

}  // namespace

DomainXml xml_in_offer(const std::string& offer) {
  const Result<pugi::xml_document> document = parse_domain(offer);
  if (!document) return {};
  const pugi::xml_node live = document->child("domain");
  return {text_of(live, pugi::format_indent),
          text_of(live.next_sibling("domain"), pugi::format_indent)};
}

Result<std::string> change_offer(const std::string& offer, const DomainXml& changed) {
  Result<pugi::xml_document> document = parse_domain(offer);
  if (!document) return fail(document.error());
  pugi::xml_node offered = document->append_child("offered");
  std::string text;
  for (const std::string& xml : {changed.live, changed.definition}) {
    const Result<std::string> part = replacement_for(document->child("domain"), xml);
    if (!part) return part;
    text += *part;
    offered.append_move(document->child("domain"));
  }
  if (text.size() > kMaxLiveDomainBytes) return fail("the domain's XML is too long");
  const Result<pugi::xml_document> both = parse_domain(text);
  if (!both) return fail(both.error());
  if (Result<> same = check_disks(offered.child("domain"), both->child("domain")); !same) {
    return fail(same.error());
  }
  return text + text_of(*document);
}

}  // namespace ferry::wire
