#include "programs/qemu/checks/storage.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <optional>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/files.h"
#include "programs/qemu/checks/local_paths.h"

namespace ferry::qemu {
namespace {

struct Place {
  std::string device;
  uint64_t inode = 0;
};

// A plain stat() would have an NFS client write out the file's dirty pages first.
std::optional<Place> place_of(const std::string& path) {
  struct statx found{};
  if (::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &found) != 0) {
    return std::nullopt;
  }
  return Place{fmt::format("{}:{}", found.stx_dev_major, found.stx_dev_minor), found.stx_ino};
}

}  // namespace

// Hosts that were made from one image have the same devices and inodes, so a local folder's id has
// the kernel's boot in it. A server's inode is the same for all of its clients.
Storage identify_folders(const std::vector<std::string>& folders) {
  const std::string boot = read_file("/proc/sys/kernel/random/boot_id").value_or("");
  Storage all;
  for (const std::string& folder : folders) {
    const std::optional<Place> place = place_of(folder);
    if (!place) continue;
    wire::Census::Storage& one = all.emplace_back();
    one.set_folder((std::filesystem::path(folder) / "").lexically_normal().string());
    one.set_is_local(is_local(folder));
    const std::string identity = fmt::format("{} {} {}", one.folder(), place->inode,
                                             one.is_local() ? boot + place->device : "");
    one.set_id(XXH3_64bits(identity.data(), identity.size()));
  }
  return all;
}

std::vector<uint64_t> storage_of(const std::vector<std::string>& files, const Storage& storage) {
  std::vector<uint64_t> ids;
  for (const std::string& file : files) {
    const wire::Census::Storage* nearest = nullptr;
    for (const wire::Census::Storage& one : storage) {
      if (!file.starts_with(one.folder())) continue;
      if (nearest == nullptr || one.folder().size() > nearest->folder().size()) nearest = &one;
    }
    if (nearest == nullptr || std::ranges::count(ids, nearest->id()) > 0) continue;
    const std::optional<Place> its = place_of(file);
    const std::optional<Place> folders = place_of(nearest->folder());
    if (its && folders && its->device == folders->device) ids.push_back(nearest->id());
  }
  return ids;
}

}  // namespace ferry::qemu
