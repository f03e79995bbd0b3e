#include "programs/qemu/links/domain_xml.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <sstream>

#include "programs/qemu/links/rendezvous.h"
#include "wire/machine.h"

namespace ferry::qemu {
namespace {

constexpr const char* kMarkOfRelease = "domain/metadata/*[name()='ferry:released']";
constexpr const char* kAnyMark =
    "domain/metadata/*[name()='ferry:released' or name()='ferry:enrolled']";

// Of the live domain. A restarted libvirtd adds a label to what it shows.
constexpr const char* kNotInDigest = "currentMemory | seclabel";
constexpr const char* kSetByGuest =
    "clock[@offset='variable']/@adjustment | devices/disk/target/@tray |"
    "devices/channel/target/@state | devices/interface/mac/@currentAddress";

uint64_t digest_without(const Description& description, const std::string& xpath) {
  const auto& [live, definition, devices, outside, facts, offered] = description;
  // Not parse_xml(): a host of 0.4 must get the same, and it drops the comments in <metadata>.
  pugi::xml_document document;
  document.load_string(((offered.empty() ? live + definition : offered) + devices).c_str());
  for (const pugi::xpath_node& each : document.child("domain").select_nodes(xpath.c_str())) {
    if (each.attribute()) each.parent().remove_attribute(each.attribute());
    if (each.node()) each.parent().remove_child(each.node());
  }
  const std::string rest = to_text(document) + description.checkpoints();
  return XXH3_64bits(rest.data(), rest.size());
}

std::string emulator_path() {
  std::error_code ignored;
  return std::filesystem::read_symlink("/proc/self/exe", ignored)
      .replace_filename("ferry-emulator");
}

pugi::xml_node child_of(pugi::xml_node parent, const char* name) {
  return parent.child(name) ? parent.child(name) : parent.prepend_child(name);
}

pugi::xml_attribute attribute_of(pugi::xml_node node, const char* name) {
  return node.attribute(name) ? node.attribute(name) : node.append_attribute(name);
}

void replace_child(pugi::xml_node parent, pugi::xml_node child) {
  if (!child) return;
  const pugi::xml_node old = child_of(parent, child.name());
  parent.insert_copy_after(child, old);
  parent.remove_child(old);
}

void replace_cpu(const pugi::xml_document& document, pugi::xml_node cpu) {
  replace_child(document.child("domain"), cpu);
}

pugi::xml_node same_disk_in(const pugi::xml_document& document, pugi::xml_node disk) {
  const std::string target = select_one(disk, "target/@dev");
  for (const pugi::xpath_node& each : document.select_nodes("domain/devices/disk")) {
    if (select_one(each.node(), "target/@dev") == target) return each.node();
  }
  return {};
}

// Without what only a live XML has, such as a volume's path.
std::vector<std::string> source_of(pugi::xml_node disk) {
  std::vector<std::string> parts;
  for (const char* part :
       {"source[not(@volume)]/@file", "source[not(@volume)]/@dev", "source/@pool", "source/@volume",
        "source/@protocol", "source/@name", "source[not(@name)]/host/@name",
        "source[not(@name)]/host/@port", "source[not(@name)]/host/@socket"}) {
    parts.push_back(select_one(disk, part));
  }
  return parts;
}

}  // namespace

Result<Description> Description::parse(const std::string& text) {
  const Result<pugi::xml_document> document = wire::parse_domain(text);
  if (!document) return fail(document.error());
  const pugi::xml_node live = document->child("domain");
  std::string offered;
  for (const pugi::xml_node each : live.next_sibling("offered")) offered += to_text(each);
  return Description{to_text(live),
                     to_text(live.next_sibling("domain")),
                     to_text(live.next_sibling("block-devices")),
                     to_text(live.next_sibling("libvirt")),
                     to_text(live.next_sibling("source-facts")),
                     offered};
}

std::string Description::checkpoints() const {
  const pugi::xml_document document = parse_xml(outside);
  std::string text;
  for (const pugi::xml_node one : document.child("libvirt").children("domaincheckpoint")) {
    text += to_text(one);
  }
  return text;
}

uint64_t Description::digest() const { return digest_without(*this, kNotInDigest); }

uint64_t Description::digest_of_hosts_part() const {
  return digest_without(*this, std::string(kNotInDigest) + " | " + kSetByGuest);
}

Description Description::with_real_cpu() const {
  const pugi::xml_document document = parse_xml(live);
  replace_cpu(document, parse_xml(facts).select_node("source-facts/cpu").node());
  Description real = *this;
  real.live = to_text(document);
  return real;
}

pugi::xml_document parse_xml(const std::string& text) {
  pugi::xml_document document;
  if (!wire::load_xml(document, text)) document.reset();
  return document;
}

std::string to_text(pugi::xml_node node) {
  std::ostringstream text;
  node.print(text, "", pugi::format_raw);
  return text.str();
}

std::string escaped(const std::string& text) {
  pugi::xml_document document;
  pugi::xml_node words = document.append_child("text").append_child(pugi::node_pcdata);
  words.set_value(text.c_str());
  return to_text(words);
}

std::vector<std::string> select(pugi::xml_node node, const char* xpath) {
  const pugi::xpath_query whole_text("string(.)");
  std::vector<std::string> found;
  for (const pugi::xpath_node& each : node.select_nodes(xpath)) {
    found.push_back(whole_text.evaluate_string(each));
  }
  return found;
}

std::string select_one(pugi::xml_node node, const char* xpath) {
  return pugi::xpath_query(xpath).evaluate_string(node);
}

std::string under_ferry(const std::string& xml) {
  const pugi::xml_document document = parse_xml(xml);
  pugi::xml_node devices = child_of(document.child("domain"), "devices");
  for (const pugi::xpath_node& each :
       document.select_nodes("domain/devices/emulator | domain/seclabel[not(@type='static')] |"
                             "domain/devices//source/seclabel[@model='dac' and @relabel='no']")) {
    each.parent().remove_child(each.node());
  }
  if (const pugi::xpath_node mark = document.select_node(kAnyMark)) {
    mark.parent().remove_child(mark.node());
  }
  // Whenever one copy ended, libvirt would give the disks back to root, while the other used them.
  // With this label it changes no file's owner, and still runs QEMU as the host's user for that.
  pugi::xml_node label = document.child("domain").append_child("seclabel");
  label.append_attribute("type") = "none";
  label.append_attribute("model") = "dac";
  devices.prepend_child("emulator").text() = emulator_path().c_str();
  // libvirt would otherwise delete a TPM's state with a copy that ends, even if it is the last.
  for (const pugi::xpath_node& tpm : devices.select_nodes("tpm/backend[@type='emulator']")) {
    tpm.node().remove_attribute("persistent_state");
    tpm.node().append_attribute("persistent_state") = "yes";
  }
  for (const pugi::xpath_node& driver : devices.select_nodes("disk/driver[@cache='default']")) {
    driver.node().remove_attribute("cache");
  }
  for (const pugi::xpath_node& disk : devices.select_nodes("disk[not(readonly | driver/@cache)]")) {
    child_of(disk.node(), "driver").append_attribute("cache") = "none";
  }
  return to_text(document);
}

std::string without_ferry(const std::string& xml) {
  const pugi::xml_document document = parse_xml(xml);
  child_of(child_of(document.child("domain"), "devices"), "emulator").text() = kStockEmulator;
  return to_text(document);
}

bool is_released(const std::string& xml) {
  return static_cast<bool>(parse_xml(xml).select_node(kMarkOfRelease));
}

std::string as_it_runs(const std::string& live, const std::string& local) {
  const pugi::xml_document document = parse_xml(live);
  const pugi::xml_document found = parse_xml(local);
  replace_cpu(document, found.select_node("domain/cpu[@mode='custom']").node());
  for (const pugi::xpath_node& chain :
       found.select_nodes("domain/devices/disk/backingStore[source]")) {
    const std::string target = select_one(chain.node(), "../target/@dev");
    for (const pugi::xpath_node& each : document.select_nodes("domain/devices/disk")) {
      pugi::xml_node disk = each.node();
      if (select_one(disk, "target/@dev") != target) continue;
      disk.remove_child("backingStore");
      pugi::xml_node layer = disk.append_copy(chain.node());
      for (; layer; layer = layer.child("backingStore")) layer.remove_attribute("index");
    }
  }
  return to_text(document);
}

std::string first_definition(const std::string& live, const std::string& asked) {
  const pugi::xml_document document = parse_xml(asked);
  const pugi::xml_document started = parse_xml(live);
  const pugi::xml_node domain = document.child("domain");
  for (const char* name : {"uuid", "genid"}) {
    replace_child(domain, started.child("domain").child(name));
  }
  pugi::xml_node twin = started.select_node("domain/devices/interface").node();
  for (const pugi::xml_node card : domain.child("devices").children("interface")) {
    if (const pugi::xml_attribute address = twin.child("mac").attribute("address")) {
      attribute_of(child_of(card, "mac"), "address") = address.value();
    }
    if (card.child("virtualport")) replace_child(card, twin.child("virtualport"));
    twin = twin.next_sibling("interface");
  }
  return to_text(document);
}

std::string with_changed_disks(const std::string& definition, const std::string& earlier,
                               const std::string& live) {
  const pugi::xml_document document = parse_xml(definition);
  const pugi::xml_document before = parse_xml(earlier);
  const pugi::xml_document after = parse_xml(live);
  bool has_changed = false;
  for (const pugi::xpath_node& each :
       document.select_nodes("domain/devices/disk[@device='disk' or not(@device)]")) {
    pugi::xml_node disk = each.node();
    const pugi::xml_node top = same_disk_in(after, disk);
    if (!top || source_of(top) == source_of(disk) ||
        source_of(same_disk_in(before, disk)) != source_of(disk)) {
      continue;
    }
    attribute_of(disk, "type") = top.attribute("type").value();
    attribute_of(child_of(disk, "driver"), "type") = select_one(top, "driver/@type").c_str();
    for (const char* name : {"auth", "source", "backingStore", "encryption"}) {
      disk.remove_child(name);
      disk.append_copy(top.child(name));
    }
    has_changed = true;
  }
  return has_changed ? to_text(document) : definition;
}

std::vector<std::string> uefi_variables_of(const std::string& xml) {
  const pugi::xml_document document = parse_xml(xml);
  std::vector<std::string> files;
  for (const pugi::xpath_node& os :
       document.select_nodes("domain/os[nvram or loader/@type='pflash' or @firmware='efi']"
                             "[not(loader/@stateless='yes' or nvram/@type='network')]")) {
    const std::filesystem::path named =
        select_one(os.node(), "concat(nvram/source/@file, nvram/source/@dev, nvram[not(source)])");
    files.push_back(named.empty() ? "/var/lib/libvirt/qemu/nvram/" +
                                        select_one(os.node(), "../name") + "_VARS.fd"
                                  : named.lexically_normal().string());
  }
  return files;
}

std::string tpm_folder_of(const std::string& xml) {
  const std::string uuid = select_one(parse_xml(xml), "domain[devices/tpm]/uuid");
  return uuid.empty() ? "" : "/var/lib/libvirt/swtpm/" + uuid;
}

std::string tpm_file_of(const std::string& xml) {
  const std::string folder = tpm_folder_of(xml);
  if (folder.empty()) return "";
  const bool is_old = select_one(parse_xml(xml), "domain/devices/tpm/backend/@version") == "1.2";
  return folder + (is_old ? "/tpm1.2/tpm-00.permall" : "/tpm2/tpm2-00.permall");
}

bool has_erasable_tpm(const std::string& xml) {
  constexpr const char* kErasable = "//tpm/backend[@type='emulator' and not(@persistent_state)]";
  return static_cast<bool>(parse_xml(xml).select_node(kErasable));
}

bool is_under_ferry(const std::string& xml) {
  return select_one(parse_xml(xml), "domain/devices/emulator") == emulator_path();
}

}  // namespace ferry::qemu
