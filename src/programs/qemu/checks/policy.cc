#include "programs/qemu/checks/policy.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <filesystem>

#include "programs/qemu/disks/host_cache.h"
#include "programs/qemu/links/domain_xml.h"
#include "wire/machine.h"

namespace ferry::qemu {
namespace {

namespace fs = std::filesystem;

struct Refusal {
  const char* xpath;
  const char* reason;
  bool only_hinders_moves = false;
};

// No setting of a host allows these.
constexpr auto kRefusals = std::to_array<Refusal>({
    {"memoryBacking/locked", "its memory is locked"},
    {"devices/memory[not(@model='dimm')]", "it has a memory device that is not a plain DIMM"},
    {"devices/hostdev | devices/interface[@type='hostdev' or @type='vdpa']",
     "it has a passed-through device"},
    {"devices/filesystem | devices/shmem | devices/*[@type='vhostuser'] |"
     "devices/video/driver[@name='vhostuser']",
     "it shares memory or files with another process"},
    {"devices/tpm[not(backend/@type='emulator')]", "it has a TPM that libvirt does not emulate"},
    {"devices/tpm/backend[@type='emulator']/source", "it names its TPM's files: let libvirt do so"},
    {"cpu[@migratable='off']", "its CPU has migratable='off'", true},
    // A waiting copy's QEMU tries to repair an image that has just grown, and aborts.
    {"devices/disk[not(readonly)]/driver[@type='qed']", "a writable disk is QED: use qcow2 or raw",
     true},
    {"devices/disk/transient", "a disk is transient, and so local", true},
    {"devices/disk/mirror", "a disk is being copied"},
    {".//script | .//downscript", "it names a script"},
    {"seclabel[@type='static']", "it sets its own security label"},
});

constexpr auto kSections = std::to_array<std::string_view>({"blkiotune",
                                                            "clock",
                                                            "cpu",
                                                            "cputune",
                                                            "currentMemory",
                                                            "defaultiothread",
                                                            "description",
                                                            "devices",
                                                            "features",
                                                            "genid",
                                                            "iothreadids",
                                                            "iothreads",
                                                            "maxMemory",
                                                            "memory",
                                                            "memoryBacking",
                                                            "memtune",
                                                            "name",
                                                            "numatune",
                                                            "on_crash",
                                                            "on_lockfailure",
                                                            "on_poweroff",
                                                            "on_reboot",
                                                            "os",
                                                            "perf",
                                                            "pm",
                                                            "resource",
                                                            "seclabel",
                                                            "sysinfo",
                                                            "title",
                                                            "uuid",
                                                            "vcpu",
                                                            "vcpus"});

// ELEMENT allows every type of it, and ELEMENT:TYPE only one. A host can add to these.
constexpr auto kDevices = std::to_array<std::string_view>({"audio:none",
                                                           "audio:spice",
                                                           "channel:pty",
                                                           "channel:spicevmc",
                                                           "channel:unix",
                                                           "console:file",
                                                           "console:pty",
                                                           "controller",
                                                           "disk:block",
                                                           "disk:file",
                                                           "emulator",
                                                           "graphics:spice",
                                                           "graphics:vnc",
                                                           "hub",
                                                           "input:keyboard",
                                                           "input:mouse",
                                                           "input:tablet",
                                                           "interface:bridge",
                                                           "memballoon",
                                                           "memory",
                                                           "panic",
                                                           "redirdev:spicevmc",
                                                           "rng",
                                                           "serial:file",
                                                           "serial:null",
                                                           "serial:pty",
                                                           "sound",
                                                           "tpm",
                                                           "video",
                                                           "watchdog"});

// Every place where those sections and devices name a file, and any other attribute that looks like
// a path.
constexpr const char* kFiles =
    ".//@path | .//@file | .//@dir | .//@socket | .//@template | devices/disk//source/@dev |"
    ".//@*[starts-with(., '/') and name()!='passwd'] |"
    "os/kernel | os/initrd | os/dtb | os/loader | os/nvram | os/acpi/table | devices/rng/backend";

bool has(const auto& list, const std::string& item) { return std::ranges::count(list, item) > 0; }

bool lies_under(const fs::path& path, const fs::path& folder) {
  return path.native().starts_with((folder / "").native());
}

// We read XML without namespaces, and libvirt with them.
bool uses_a_namespace(pugi::xml_node element) {
  const auto is_foreign = [](const auto& named) {
    return std::string_view(named.name()).starts_with("xmlns") || std::strchr(named.name(), ':');
  };
  return is_foreign(element) || std::ranges::any_of(element.attributes(), is_foreign);
}

// The type that libvirt gives to a device that names none.
const char* default_type_of(const std::string& element) {
  constexpr auto kPorts =
      std::to_array<std::string_view>({"channel", "console", "parallel", "serial"});
  if (element == "disk") return "file";
  return has(kPorts, element) ? "pty" : "";
}

std::vector<std::string> unusual_devices(pugi::xml_node domain) {
  std::vector<std::string> kinds;
  for (const pugi::xpath_node& device : domain.select_nodes("devices/*")) {
    const std::string element = device.node().name();
    const std::string type = device.node().attribute("type").as_string(default_type_of(element));
    const std::string kind = type.empty() ? element : fmt::format("{}:{}", element, type);
    if (!has(kDevices, element) && !has(kDevices, kind)) kinds.push_back(kind);
  }
  return kinds;
}

// Firmware, the domain's own UEFI variables, and sources of randomness.
bool is_allowed_everywhere(const std::string& domain, const fs::path& path) {
  return lies_under(path, "/usr/share") || path == "/dev/urandom" || path == "/dev/random" ||
         path == fmt::format("/var/lib/libvirt/qemu/nvram/{}_VARS.fd", domain);
}

// libvirt keeps <metadata> for others, and never reads it.
pugi::xml_node without_metadata(const pugi::xml_document& document) {
  document.child("domain").remove_child("metadata");
  return document.child("domain");
}

// Returns whether it had any. What they hold goes to QEMU as it is, so no check of it would be
// sound.
bool remove_qemu_sections(pugi::xml_node domain) {
  constexpr std::string_view kNamespace = "http://libvirt.org/schemas/domain/qemu/1.0";
  if (domain.attribute("xmlns:qemu").value() != kNamespace) return false;
  bool any = false;
  for (const char* name :
       {"qemu:capabilities", "qemu:commandline", "qemu:deprecation", "qemu:override"}) {
    while (domain.remove_child(name)) any = true;
  }
  return any;
}

void check_devices(pugi::xml_node domain, const HostSettings& host,
                   std::vector<std::string>& reasons) {
  for (const std::string& kind : unusual_devices(domain)) {
    if (has(host.devices, kind)) continue;
    reasons.push_back(fmt::format("'{}' is not in the host's vm-devices", kind));
  }
  for (const std::string& bridge : select(domain, "devices/interface/source/@bridge")) {
    if (has(host.bridges, bridge)) continue;
    reasons.push_back(fmt::format("the bridge '{}' is not in the host's vm-bridges", bridge));
  }
}

std::vector<std::string> find_reasons(const std::string& xml, const HostSettings& host,
                                      bool is_to_move) {
  const pugi::xml_document document = parse_xml(xml);
  const pugi::xml_node domain = without_metadata(document);

  std::vector<std::string> reasons;
  if (remove_qemu_sections(domain) && !host.accepts(HostSettings::kQemuNamespace)) {
    reasons.emplace_back(
        "it has elements of QEMU's XML namespace, such as qemu:commandline, and the host's "
        "vm-risks "
        "lacks 'qemu-namespace'");
  }
  for (const auto& [xpath, reason, only_hinders_moves] : kRefusals) {
    if ((is_to_move || !only_hinders_moves) && domain.select_node(xpath))
      reasons.emplace_back(reason);
  }
  if (is_to_move && has_unfit_cache(xml)) reasons.emplace_back(kUnfitCache);
  if (domain.find_node(uses_a_namespace)) {
    reasons.emplace_back("it has elements from another XML namespace, such as qemu:commandline");
  }
  for (const pugi::xpath_node& section : domain.select_nodes("*")) {
    if (has(kSections, section.node().name())) continue;
    reasons.push_back(fmt::format("<{}> is not supported", section.node().name()));
  }
  check_devices(domain, host, reasons);
  for (const std::string& path : select(domain, kFiles)) {
    if (path.empty() || allows_file(host, select_one(domain, "name"), path)) continue;
    reasons.push_back(path + " is not a file under the host's vm-folders");
  }
  return reasons;
}

// Whether each ".." starts from one of the host's folders, from within one or from above one.
// Elsewhere any user might later put a link in its way.
bool climbs_only_by_folders(const HostSettings& host, const fs::path& file) {
  fs::path walked;
  for (const fs::path& step : file) {
    const auto is_related = [here = walked.lexically_normal()](const fs::path& folder) {
      return lies_under(here, folder) || lies_under(folder / "", here);
    };
    if (step == ".." && std::ranges::none_of(host.folders, is_related)) return false;
    walked /= step;
  }
  return true;
}

}  // namespace

std::vector<std::string> find_obstacles(const std::string& xml, const HostSettings& host) {
  return find_reasons(xml, host, /*is_to_move=*/true);
}

std::vector<std::string> find_forbidden(const std::string& xml, const HostSettings& host) {
  return find_reasons(xml, host, /*is_to_move=*/false);
}

// The host's policy covers the definition too, since the domain's next start would use it.
std::vector<std::string> find_obstacles(const Description& description, const HostSettings& host) {
  std::vector<std::string> reasons = find_obstacles(under_ferry(description.live), host);
  if (reasons.empty() && !description.definition.empty()) {
    reasons = find_forbidden(under_ferry(description.definition), host);
    for (std::string& reason : reasons) reason += " (in its definition)";
  }
  return reasons;
}

// libvirt itself makes paths with "..", from the relative name of a backing file. After a link,
// that leads elsewhere than it seems to, so both the `path` that it seems to be and its `target`
// count.
bool allows_file(const HostSettings& host, const std::string& domain, const std::string& file) {
  const fs::path path = fs::path(file).lexically_normal();
  const bool climbs = std::ranges::count(fs::path(file), "..") > 0;
  if (!climbs && is_allowed_everywhere(domain, path)) return true;
  std::error_code ignored;
  if (climbs && !(climbs_only_by_folders(host, file) && fs::exists(file, ignored))) return false;
  if (fs::is_fifo(file, ignored)) return false;  // QEMU would wait at it for ever
  const fs::path target = fs::weakly_canonical(file, ignored);
  // udev names each block device by a link, which leads out of its folder.
  const bool is_device = lies_under(path, "/dev") && fs::is_block_file(path, ignored) &&
                         fs::weakly_canonical(path, ignored) == target;
  if (fs::is_symlink(target, ignored))
    return false;  // it dangles, and QEMU might create its target
  return std::ranges::any_of(host.folders, [&](const std::string& folder) {
    const fs::path real_folder = fs::canonical(folder, ignored);
    return lies_under(path, folder) &&
           (is_device || (!real_folder.empty() && lies_under(target, real_folder)));
  });
}

void add_policy_needs(const std::string& xml, wire::Machine& machine) {
  const pugi::xml_document document = parse_xml(under_ferry(xml));
  const pugi::xml_node domain = without_metadata(document);
  // The destination checks what does not fit here.
  const auto add = [&](std::string_view kind, const std::string& name) {
    if (has(machine.needs(), wire::feature(kind, name))) return;
    machine.add_needs(wire::feature(kind, name));
    if (machine.ByteSizeLong() > wire::kMaxMachineBytes) machine.mutable_needs()->RemoveLast();
  };
  if (remove_qemu_sections(domain)) add(kRisk, HostSettings::kQemuNamespace);
  for (const std::string& kind : unusual_devices(domain)) add(wire::kDevice, kind);
  for (const std::string& file : select(domain, kFiles)) {
    const fs::path path = fs::path(file).lexically_normal();
    if (path.empty() || is_allowed_everywhere(select_one(domain, "name"), path)) continue;
    add(wire::kFolder, path.parent_path() / "");
  }
}

}  // namespace ferry::qemu
