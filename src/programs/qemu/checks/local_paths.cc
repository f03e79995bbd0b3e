#include "programs/qemu/checks/local_paths.h"

#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/statfs.h>

#include <algorithm>
#include <array>
#include <filesystem>

#include "programs/qemu/links/domain_xml.h"
#include "programs/qemu/links/libvirt.h"

namespace ferry::qemu {
namespace {

namespace fs = std::filesystem;

constexpr int64_t kZfsMagic = 0x2fc12fc1;
constexpr auto kLocalFileSystems =
    std::to_array<int64_t>({BTRFS_SUPER_MAGIC, EXT4_SUPER_MAGIC, OVERLAYFS_SUPER_MAGIC, TMPFS_MAGIC,
                            XFS_SUPER_MAGIC, kZfsMagic});

Result<> add_path(virConnect* connection, pugi::xml_node source) {
  const std::unique_ptr<virStoragePool, int (*)(virStoragePool*)> pool(
      ::virStoragePoolLookupByName(connection, source.attribute("pool").value()),
      ::virStoragePoolFree);
  if (!pool) return libvirt::check(-1);
  const std::unique_ptr<virStorageVol, int (*)(virStorageVol*)> volume(
      ::virStorageVolLookupByName(pool.get(), source.attribute("volume").value()),
      ::virStorageVolFree);
  if (!volume) return libvirt::check(-1);
  const Result<std::string> path = libvirt::take(::virStorageVolGetPath(volume.get()));
  if (!path) return fail(path.error());
  source.remove_attribute("dev");
  source.remove_attribute("file");
  // QEMU reaches the others over the network, by their names.
  if (path->starts_with('/') && source.attribute("mode").value() != std::string_view("direct")) {
    source.append_attribute(path->starts_with("/dev/") ? "dev" : "file") = path->c_str();
  }
  return {};
}

template <typename IsAtRisk>
std::vector<std::string> find_sockets(const std::string& domain_xml, IsAtRisk is_at_risk) {
  std::vector<std::string> reasons;
  for (const std::string& path :
       select(parse_xml(domain_xml), "domain/devices/*[@type='unix']/source[@mode='bind']/@path")) {
    if (path.starts_with("/var/lib/libvirt/qemu/") || path.starts_with("/run/libvirt/")) continue;
    if (!is_at_risk(fs::path(path))) continue;
    reasons.push_back(fmt::format(
        "a move would remove its socket {}, if the hosts share that folder: let libvirt choose the "
        "path",
        path));
  }
  return reasons;
}

}  // namespace

bool is_local(const fs::path& folder) {
  struct statfs system{};
  return ::statfs(folder.c_str(), &system) == 0 &&
         std::ranges::count(kLocalFileSystems, system.f_type) > 0;
}

Result<std::string> with_volume_paths(const HostSettings& host, const std::string& domain_xml) {
  const pugi::xml_document document = parse_xml(domain_xml);
  const auto sources = document.select_nodes("domain/devices//*[@type='volume']/source[@volume]");
  if (sources.empty()) return domain_xml;
  const Result<libvirt::Connection> connection = libvirt::connect(host.libvirt);
  if (!connection) return fail(connection.error());
  for (const pugi::xpath_node& source : sources) {
    if (Result<> found = add_path(connection->get(), source.node()); !found) {
      return fail(found.error());
    }
  }
  return to_text(document);
}

std::vector<std::string> find_shared_sockets(const std::string& domain_xml) {
  return find_sockets(domain_xml,
                      [](const fs::path& path) { return !is_local(path.parent_path()); });
}

std::vector<std::string> find_taken_sockets(const std::string& domain_xml) {
  return find_sockets(domain_xml, [](const fs::path& path) {
    std::error_code unknown;
    return fs::exists(path, unknown) || unknown;
  });
}

Result<> check_tpm_state_is_local(const std::string& domain_xml) {
  const fs::path state = tpm_folder_of(domain_xml);
  if (std::error_code unknown;
      !state.has_filename() || !fs::exists(state, unknown) || is_local(state))
    return {};
  return fail(fmt::format(
      "a failed move would erase its TPM's state, if the hosts share {}: keep that on a local disk",
      state.parent_path().string()));
}

}  // namespace ferry::qemu
