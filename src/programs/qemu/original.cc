// Reads a running QEMU's hardware back into a description.
#include <fmt/format.h>
#include <sys/socket.h>

#include <regex>
#include <set>

#include "base/files.h"
#include "programs/qemu/adoption.h"
#include "programs/qemu/host.h"
#include "programs/qemu/tap.h"
#include "wire/packet.h"

namespace ferry::qemu {
namespace {

constexpr Duration kPatience = 10s;
constexpr int kFunctionsInASlot = 8;

Json property(Qmp& qmp, const std::string& object, std::string_view name) {
  return qmp.call("qom-get", {{"path", object}, {"property", name}}).value_or(nullptr);
}

std::string text_property(Qmp& qmp, const std::string& object, std::string_view name) {
  return text_at(property(qmp, object, name), "");
}

std::string without_suffix(std::string text, std::string_view suffix) {
  if (text.ends_with(suffix)) text.resize(text.size() - suffix.size());
  return text;
}

std::string first_group(const std::string& text, const std::string& pattern) {
  std::smatch match;
  return std::regex_search(text, match, std::regex(pattern)) ? match[1].str() : "";
}

}  // namespace

Result<Original> Original::connect(const std::filesystem::path& socket) {
  Result<Fd> connection = wire::connect_to_path(socket, SOCK_STREAM | SOCK_NONBLOCK);
  if (!connection) return fail(connection.error());
  ucred peer{};
  socklen_t size = sizeof peer;
  ::getsockopt(connection->get(), SOL_SOCKET, SO_PEERCRED, &peer, &size);
  Qmp qmp(std::move(*connection), kPatience);
  if (!qmp.call("qmp_capabilities")) {
    return fail("no QEMU answers on that socket: is it a QMP socket that nobody else is using?");
  }
  return Original(std::move(qmp), peer.pid);
}

Json Original::ask(std::string_view command, boost::json::object arguments) {
  return qmp_.call(command, std::move(arguments)).value_or(nullptr);
}

std::string Original::absolute(const std::string& path) const {
  if (path.empty()) return path;
  std::error_code ignored;
  const auto folder = std::filesystem::read_symlink(fmt::format("/proc/{}/cwd", pid_), ignored);
  return (folder / path).lexically_normal();
}

Result<wire::VmSpec> Original::describe() {
  const Json vcpus = ask("query-cpus-fast");
  wire::VmSpec spec;
  spec.set_pages(number_at(ask("query-memory-size-summary"), "/base-memory") / kPageBytes);
  spec.set_vcpus(items_at(vcpus, "").size());

  wire::Machine& machine = *spec.mutable_machine();
  machine.set_type(without_suffix(text_property(qmp_, "/machine", "type"), "-machine"));
  machine.set_cpu(
      without_suffix(text_property(qmp_, text_at(vcpus, "/0/qom-path"), "type"), "-x86_64-cpu"));
  machine.set_accelerator(flag_at(ask("query-kvm"), "/enabled") ? wire::KVM : wire::TCG);
  const std::string version = ask_version(qmp_);
  machine.set_min_qemu_version(version.substr(0, version.rfind('.')));
  machine.set_stock_board(true);
  machine.set_kernel(absolute(text_property(qmp_, "/machine", "kernel")));
  machine.set_initrd(absolute(text_property(qmp_, "/machine", "initrd")));
  machine.set_command_line(text_property(qmp_, "/machine", "append"));
  if (const Result<> known = describe_devices(machine); !known) return fail(known.error());
  return spec;
}

Result<> Original::describe_devices(wire::Machine& machine) {
  // The chipset's own slots.
  std::set<int64_t> known_slots{0, machine.type().starts_with("pc-q35") ? 31 : 1};
  // "unattached" holds the chipset, and the devices that QEMU's shorthand options make.
  for (const std::string_view folder : {"peripheral", "peripheral-anon", "unattached"}) {
    const Json entries = ask("qom-list", {{"path", fmt::format("/machine/{}", folder)}});
    for (const Json& entry : items_at(entries, "")) {
      const std::string type = first_group(text_at(entry, "/type"), "^child<(.*)>$");
      const std::string device = fmt::format("/machine/{}/{}", folder, text_at(entry, "/name"));
      if (type != "virtio-blk-pci" && type != "virtio-net-pci" && type != "VGA") {
        if (type.empty() || folder == "unattached") continue;
        return fail(fmt::format("the VM has a {} device, which Ferry can't describe", type));
      }
      const int64_t address = number_at(property(qmp_, device, "addr"), "");
      const auto slot = static_cast<uint32_t>(address / kFunctionsInASlot);
      known_slots.insert(slot);
      Result<> described;
      if (type == "VGA") {
        machine.set_vga_pci_slot(slot);
      } else if (type == "virtio-blk-pci") {
        machine.add_disks()->set_pci_slot(slot);
        described = describe_disk(device, *machine.mutable_disks()->rbegin());
      } else {
        machine.add_nics()->set_pci_slot(slot);
        described = describe_nic(device, *machine.mutable_nics()->rbegin());
      }
      if (!described) return described;
    }
  }
  const Json buses = ask("query-pci");
  for (const Json& device : items_at(buses, "/0/devices")) {
    if (known_slots.contains(number_at(device, "/slot"))) continue;
    return fail(fmt::format("the VM has a device in PCI slot {} ({}), which Ferry can't describe",
                            number_at(device, "/slot"), text_at(device, "/class_info/desc")));
  }
  // QEMU lists them in no particular order.
  std::ranges::sort(*machine.mutable_disks(), {}, &wire::Machine::Disk::pci_slot);
  std::ranges::sort(*machine.mutable_nics(), {}, &wire::Machine::Nic::pci_slot);
  return {};
}

Result<> Original::describe_disk(const std::string& device, wire::Machine::Disk& disk) {
  const Json drives = ask("query-block");
  for (const Json& drive : items_at(drives, "")) {
    if (text_at(drive, "/qdev") != device + "/virtio-backend") continue;
    const std::string format = text_at(drive, "/inserted/drv");
    const std::string file = text_at(drive, "/inserted/file");
    // QEMU puts a prefix on the name of whatever is not a whole local file.
    if ((format != "raw" && format != "qcow2") || !first_group(file, "^([a-z]+):").empty()) break;
    disk.set_path(absolute(file));
    disk.set_format(format == "raw" ? wire::Machine::Disk::RAW : wire::Machine::Disk::QCOW2);
    disk.set_read_only(flag_at(drive, "/inserted/ro"));
    return {};
  }
  return fail(fmt::format("the disk in PCI slot {} is not a raw or qcow2 file", disk.pci_slot()));
}

Result<> Original::describe_nic(const std::string& device, wire::Machine::Nic& nic) {
  nic.set_mac(text_property(qmp_, device, "mac"));
  nic.set_boot_rom(!text_property(qmp_, device, "romfile").empty());
  // Only the human monitor says what is behind a network card.
  const std::string links =
      text_at(ask("human-monitor-command", {{"command-line", "info network"}}), "");
  const size_t start = links.find(" " + text_property(qmp_, device, "netdev") + ": ");
  const std::string backend =
      start == std::string::npos ? "" : links.substr(start, links.find('\n', start) - start);
  std::string tap = first_group(backend, "type=tap,ifname=([^,\\s]+)");
  if (const std::string fd = first_group(backend, "type=tap,fd=([0-9]+)"); !fd.empty()) {
    const std::string details = read_file(fmt::format("/proc/{}/fdinfo/{}", pid_, fd)).value_or("");
    tap = first_group(details, "iff:\\s+(\\S+)");
  }
  nic.set_bridge(Tap::bridge_of(tap));
  if (!nic.bridge().empty()) return {};
  return fail(fmt::format("the NIC in PCI slot {} is not a tap on a bridge", nic.pci_slot()));
}

}  // namespace ferry::qemu
