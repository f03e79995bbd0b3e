#include "programs/qemu/disks/host_cache.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <unistd.h>

#include "base/fd.h"

namespace ferry::qemu {
namespace {

constexpr const char* kNamedCaches =
    "domain/devices/disk[not(readonly)]/driver/@cache[.='writeback' or .='writethrough']";

// An empty drive has no source. A disk that names no mode is cached.
std::string cached_disks(std::string_view condition) {
  return fmt::format(
      "domain/devices/disk[not(readonly | driver[@cache='none' or @cache='directsync'])]"
      "[source[@file | @dev | @name | @volume | @protocol] | driver/@cache][{}]",
      condition);
}

}  // namespace

// The hosts of a shareable disk's other VMs would keep their caches.
bool has_unfit_cache(const std::string& live_xml) {
  const std::string unfit =
      cached_disks("driver/@cache='unsafe' or shareable or not(source[@file or @protocol='nbd'])");
  return static_cast<bool>(parse_xml(live_xml).select_node(unfit.c_str()));
}

bool may_share_cached_files(int64_t file_system) {
  return file_system == NFS_SUPER_MAGIC || file_system == FUSE_SUPER_MAGIC;
}

bool names_host_cache(const std::string& live_xml) {
  return static_cast<bool>(parse_xml(live_xml).select_node(kNamedCaches));
}

std::string without_host_cache(const std::string& live_xml) {
  const pugi::xml_document document = parse_xml(live_xml);
  for (const pugi::xpath_node& mode : document.select_nodes(kNamedCaches)) {
    const std::string_view name = mode.attribute().value();
    mode.attribute() = name == "writeback" ? "none" : "directsync";
  }
  return to_text(document);
}

std::vector<std::string> cached_files_of(const std::string& live_xml) {
  return select(parse_xml(live_xml), (cached_disks("source") + "/source/@file").c_str());
}

// A backing file may have been the VM's disk when it was last here.
std::vector<std::string> files_to_forget(const Description& description) {
  if (cached_files_of(description.live).empty() &&
      cached_files_of(description.definition).empty()) {
    return {};
  }
  return select(parse_xml(description.live), "domain/devices/disk[not(readonly)]//source/@file");
}

Result<> flush_host_cache(const std::vector<std::string>& files) {
  for (const std::string& path : files) {
    const Fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file || ::fdatasync(file.get()) != 0) return fail_with_errno("can't flush " + path);
  }
  return {};
}

void drop_host_cache(const std::vector<std::string>& files) {
  for (const std::string& path : files) {
    const Fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (file) ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  }
}

}  // namespace ferry::qemu
